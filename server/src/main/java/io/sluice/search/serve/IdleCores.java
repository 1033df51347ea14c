package io.sluice.search.serve;

import io.sluice.search.count.Helpers;
import java.util.function.BooleanSupplier;

/**
 * Lends the costly lane's threads to searches that can use more than one. Searches of both lanes together then take no more cores
 * than costly ones alone may, so the rest stay free for a routed search or for replication. A helper leaves after its present step
 * once any search waits, or those cores are needed.
 */
record IdleCores(Lane cheap, Lane costly, int cores) implements Helpers {
    @Override
    public boolean lend(BooleanSupplier step) {
        if (!hasRoomFor(1)) return false;
        return !costly.submit(
                        _ -> {
                            boolean more = true;
                            while (more && hasRoomFor(0)) more = step.getAsBoolean();
                            return more;
                        },
                        () -> {})
                .isCompletedExceptionally();
    }

    private boolean hasRoomFor(int threads) {
        return cheap.queued() + costly.queued() == 0 && cheap.running() + costly.running() + threads <= cores;
    }
}
