package io.sluice.transport;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Decides whether the processes at the two ends of a new connection belong together. The connection carries no call until both
 * have agreed. Any thread may call it, and no call blocks.
 */
public interface Vetting {
    /** For processes that have no bucket. */
    Vetting NONE = new Vetting() {
        @Override
        public CompletableFuture<Void> vet(Function<byte[], CompletableFuture<byte[]>> ask) {
            return ask.apply(new byte[0]).thenAccept(_ -> {});
        }

        @Override
        public CompletableFuture<Answer> answer(byte[] question) {
            return CompletableFuture.completedFuture(new Answer(new byte[0], true));
        }
    };

    /** The calling end, which asks one question at a time until it is admitted. It fails with an {@link UnreachableException}. */
    CompletableFuture<Void> vet(Function<byte[], CompletableFuture<byte[]>> ask);

    /** The called end. */
    CompletableFuture<Answer> answer(byte[] question);

    /** {@code admits} is whether the called end takes calls from now on. */
    record Answer(byte[] reply, boolean admits) {}
}
