package io.sluice.blob;

import io.sluice.blob.Attempt.Try;
import org.jspecify.annotations.Nullable;

/** Holds a try that ran out of time until the next is sent. If the store is only slow, the first answers sooner than the second can. */
final class TimedOutTry<T> implements AutoCloseable {
    private @Nullable Try<T> sent;

    void keep(@Nullable Try<T> unanswered) {
        sent = unanswered;
    }

    @Nullable
    Try<T> take() {
        Try<T> taken = sent;
        sent = null;
        return taken;
    }

    @Override
    public void close() {
        if (sent != null) sent.answer().cancel(true);
    }
}
