package io.sluice.capacity;

import io.sluice.error.Failures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Steps between futures that also carry a cancellation back, which those of {@link CompletableFuture} do not. */
public final class Cancellable {
    private Cancellable() {}

    /** Like {@code thenApply}. Cancelling the result cancels the source. */
    public static <T, R> CompletableFuture<R> map(CompletableFuture<T> source, Function<T, R> step) {
        CompletableFuture<R> result = source.thenApply(step);
        cancelWhenDone(result, source);
        return result;
    }

    /** Like {@code thenCompose}. Cancelling the result cancels whichever of the two futures is under way. */
    public static <T, R> CompletableFuture<R> then(
            CompletableFuture<T> source, Function<T, CompletableFuture<R>> step) {
        return compose(source, step, CompletableFuture::failedFuture);
    }

    /** Like {@code exceptionallyCompose}, and cancelled as {@link #then} is. The fallback is given the cause itself. */
    public static <T> CompletableFuture<T> recover(
            CompletableFuture<T> source, Function<Throwable, CompletableFuture<T>> fallback) {
        return compose(source, CompletableFuture::completedFuture, fallback);
    }

    private static <T, R> CompletableFuture<R> compose(
            CompletableFuture<T> source,
            Function<T, CompletableFuture<R>> step,
            Function<Throwable, CompletableFuture<R>> fallback) {
        if (source.state() == Future.State.SUCCESS) return now(source.resultNow(), step);
        CompletableFuture<R> result = new CompletableFuture<>();
        cancelWhenDone(result, source);
        forward(
                source.handle((value, failure) ->
                                failure == null ? step.apply(value) : fallback.apply(Failures.unwrap(failure)))
                        .thenCompose(next -> {
                            cancelWhenDone(result, next);
                            return next;
                        }),
                result);
        return result;
    }

    /** Most steps of a search follow one that was done at once. */
    private static <T, R> CompletableFuture<R> now(T value, Function<T, CompletableFuture<R>> step) {
        try {
            return step.apply(value);
        } catch (RuntimeException | Error e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Completes the target as the source completes. */
    public static <T> void forward(CompletableFuture<T> source, CompletableFuture<T> target) {
        source.whenComplete((value, failure) -> {
            if (failure == null) target.complete(value);
            else target.completeExceptionally(Failures.unwrap(failure));
        });
    }

    /** Cancels the work once its owner is done, however that came about. */
    public static void cancelWhenDone(CompletableFuture<?> owner, CompletableFuture<?> work) {
        if (!work.isDone()) owner.whenComplete((_, _) -> work.cancel(false));
    }
}
