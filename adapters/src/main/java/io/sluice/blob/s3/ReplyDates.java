package io.sluice.blob.s3;

import io.sluice.runtime.StoreClock;
import java.time.Instant;
import org.apache.hc.client5.http.utils.DateUtils;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpResponse;

/** Passes on the store's time, which is the {@code Date} of its replies. Thread-safe. */
final class ReplyDates {
    private volatile @Nullable StoreClock clock;

    /** It changes once a second, so most replies need no parsing. */
    private volatile String last = "";

    void tell(StoreClock listener) {
        clock = listener;
    }

    void onReply(SdkHttpResponse reply, long tookMillis) {
        StoreClock listener = clock;
        if (listener == null) return;
        String text = reply.firstMatchingHeader("Date").orElse(last);
        if (text.equals(last)) return;
        Instant date = DateUtils.parseStandardDate(text);
        if (date != null) listener.onReply(date.toEpochMilli(), tookMillis);
        // Only now, so that no reply with this date is passed on before the clock knows of it.
        last = text;
    }
}
