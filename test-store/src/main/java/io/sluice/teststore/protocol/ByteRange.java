package io.sluice.teststore.protocol;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The part of an object that a GET asks for. */
public record ByteRange(long offset, long length) {
    private static final Pattern SHAPE = Pattern.compile("bytes=(?:(\\d{1,19})-(\\d{0,19})|-(\\d{1,19}))");

    /** Empty means the whole object, which is also how S3 answers a header that it cannot parse. */
    public static Optional<ByteRange> parse(@Nullable String header, long objectLength) {
        Matcher range = SHAPE.matcher(String.valueOf(header));
        if (!range.matches()) return Optional.empty();
        boolean suffix = range.group(3) != null;
        long first = suffix ? Math.max(0, objectLength - number(range.group(3))) : number(range.group(1));
        long last = suffix || range.group(2).isEmpty() ? Long.MAX_VALUE : number(range.group(2));
        if (last < first) return Optional.empty();
        if (first >= objectLength) throw new S3Error(416, "InvalidRange", "The requested range is not satisfiable.");
        return Optional.of(new ByteRange(first, Math.min(last, objectLength - 1) - first + 1));
    }

    public String toContentRange(long objectLength) {
        return "bytes " + offset + "-" + (offset + length - 1) + "/" + objectLength;
    }

    private static long number(String digits) {
        return S3Request.number("a range's bound", digits, 0, Long.MAX_VALUE);
    }
}
