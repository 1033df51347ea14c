package io.sluice.region;

import io.sluice.runtime.Fibers;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs calls one at a time. All who ask for the usual one before it has begun share it. For fibers only. */
final class Turns<T> {
    private final Fibers fibers;
    private final Supplier<T> usual;
    private CompletableFuture<?> last = CompletableFuture.completedFuture(true);
    private @Nullable CompletableFuture<T> waiting;

    Turns(Fibers fibers, Supplier<T> usual) {
        this.fibers = fibers;
        this.usual = usual;
    }

    /** The outcome of a usual call that begins after this. */
    CompletableFuture<T> share() {
        if (waiting == null)
            waiting = take(() -> {
                waiting = null;
                return usual.get();
            });
        return waiting;
    }

    CompletableFuture<T> take(Supplier<T> call) {
        CompletableFuture<?> before = last;
        CompletableFuture<T> own = fibers.supply(() -> {
            fibers.waitFor(before, Fibers.FOREVER);
            return call.get();
        });
        last = own;
        return own;
    }
}
