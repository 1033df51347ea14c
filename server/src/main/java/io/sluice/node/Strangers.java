package io.sluice.node;

import io.sluice.cluster.Registration;
import io.sluice.format.Roll;
import io.sluice.roll.StoredRoll.Found;
import io.sluice.runtime.Fibers;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Looks up a caller that this node does not know. The cluster's uuid would not do, since a copy of the bucket has the same. */
final class Strangers {
    private final RollCall call;
    private final Fibers fibers;
    private @Nullable CompletableFuture<Found> lastRead;
    private long readAtMillis;

    Strangers(RollCall call) {
        this.call = call;
        this.fibers = call.fibers();
    }

    /** Any thread may ask. A caller that is turned away comes back several times a second, so reads are shared. */
    synchronized CompletableFuture<Boolean> isOnRoll(Registration process) {
        if (lastRead == null || (lastRead.isDone() && fibers.millis() - readAtMillis >= RollCall.READ_MILLIS)) {
            readAtMillis = fibers.millis();
            lastRead = fibers.supply(call::read);
        }
        return lastRead.handle((found, failure) -> {
            Roll roll = failure == null ? found.roll() : null;
            return roll != null && roll.sharesProcess(Map.of(process.name(), process.incarnation()));
        });
    }
}
