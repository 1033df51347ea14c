package io.sluice.search.insight;

import io.sluice.search.message.SearchBody;
import java.nio.charset.StandardCharsets;

/** Users' text, made fit for a report. */
public final class Excerpts {
    private static final int MAX_BODY_BYTES = 2_000;

    private Excerpts() {}

    /** The start of the body. */
    public static String of(SearchBody body) {
        byte[] bytes = body.bytes();
        String start = new String(bytes, 0, Math.min(bytes.length, MAX_BODY_BYTES), StandardCharsets.UTF_8);
        return bytes.length > MAX_BODY_BYTES ? start + "..." : start;
    }

    /** With a space for whatever could end a line, or command a terminal. */
    public static String onOneLine(String text) {
        return text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", " ");
    }
}
