package io.sluice.blob.s3;

import java.time.Instant;
import java.util.function.LongConsumer;
import org.apache.hc.client5.http.utils.DateUtils;
import software.amazon.awssdk.http.SdkHttpResponse;

/** Passes on the store's time, which is the {@code Date} of its replies. Thread-safe. */
final class ReplyDates {
    private volatile LongConsumer listener = _ -> {};

    /** It changes once a second, so most replies need no parsing. */
    private volatile String last = "";

    void tell(LongConsumer next) {
        listener = next;
        last = "";
    }

    void onReply(SdkHttpResponse reply) {
        String text = reply.firstMatchingHeader("Date").orElse(last);
        if (text.equals(last)) return;
        last = text;
        Instant date = DateUtils.parseStandardDate(text);
        if (date != null) listener.accept(date.toEpochMilli());
    }
}
