package io.sluice.teststore.protocol;

import io.sluice.binary.BulkInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.function.BiConsumer;

/** Removes {@code aws-chunked} framing: "SIZE[;signature]" lines before each chunk, and trailers after the last. */
final class AwsChunkedStream extends BulkInputStream {
    private static final int MAX_LINE_BYTES = 1024;
    private static final int MAX_TRAILERS = 16;

    private final InputStream framed;
    private final BiConsumer<String, String> onTrailer;
    private long leftInChunk;
    private boolean ended;

    AwsChunkedStream(InputStream framed, BiConsumer<String, String> onTrailer) {
        this.framed = framed;
        this.onTrailer = onTrailer;
    }

    @Override
    protected int readSome(byte[] into, int offset, int length) throws IOException {
        if (leftInChunk == 0 && !ended) startChunk();
        if (ended) return -1;
        int count = framed.read(into, offset, (int) Math.min(length, leftInChunk));
        if (count < 0) throw malformed("it ends inside a chunk");
        leftInChunk -= count;
        if (leftInChunk == 0 && !line().isEmpty()) throw malformed("a chunk is longer than its size");
        return count;
    }

    private void startChunk() throws IOException {
        String size = line().split(";", 2)[0];
        if (size.isEmpty() || size.length() > 12 || !size.chars().allMatch(HexFormat::isHexDigit))
            throw malformed("a chunk has no size");
        leftInChunk = Long.parseLong(size, 16);
        if (leftInChunk > 0) return;
        ended = true;
        for (int i = 0; i < MAX_TRAILERS; i++) {
            String[] trailer = line().split(":", 2);
            if (trailer.length < 2) return;
            onTrailer.accept(trailer[0], trailer[1].strip());
        }
        throw malformed("it has too many trailers");
    }

    private String line() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = framed.read(); next >= 0 && next != '\n'; next = framed.read()) {
            if (line.length() == MAX_LINE_BYTES) throw malformed("a line is too long");
            line.append((char) next);
        }
        return line.toString().strip();
    }

    private static S3Error malformed(String why) {
        return new S3Error(400, "IncompleteBody", "The aws-chunked body is malformed: " + why + ".");
    }
}
