package io.sluice.query.limit;

import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Tells a request of the memory and time that its work takes, and lets it pause or stop that work. Twenty characters can take megabytes or
 * hours, so the size of a request says nothing about them. They are taken deep inside parsers and Lucene, so the listener belongs to the
 * calling thread. Every job of the search threads has one, and so have the threads that help it.
 */
public final class RequestWork {
    private static final ScopedValue<LongConsumer> LISTENER = ScopedValue.newInstance();
    private static final int TERMS_BETWEEN_CHECKS = 16;

    private RequestWork() {}

    /** Does the work, and tells the listener of each further amount of memory that it takes, or of none. The listener may throw. */
    public static <T, E extends Exception> T reportingTo(LongConsumer listener, ScopedValue.CallableOp<T, E> work)
            throws E {
        return ScopedValue.where(LISTENER, listener).call(work);
    }

    /** Lets the listener stop the work, before a step that takes long and keeps nothing. */
    public static void checkIn() {
        claim(0);
    }

    /** For work that other threads may go on with. */
    public static LongConsumer listener() {
        return LISTENER.orElse(_ -> {});
    }

    /** A pattern may be tried on every term of a segment before any document is collected. */
    public static TermsEnum checkingIn(TermsEnum matches) {
        return new FilterLeafReader.FilterTermsEnum(matches) {
            private int terms;

            @Override
            public @Nullable BytesRef next() throws IOException {
                if (terms++ % TERMS_BETWEEN_CHECKS == 0) checkIn();
                return super.next();
            }
        };
    }

    /** For memory that stays taken until the request ends. */
    public static void claim(long bytes) {
        listener().accept(bytes);
    }
}
