package io.sluice.rest;

import io.sluice.error.SluiceException;
import io.sluice.http.Gzip;
import io.sluice.memory.MemoryClaim;
import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Collects one request's body within the node's budget, and decodes it. One thread at a time may use it. */
final class RequestBody {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final int BLOCK_BYTES = 16 << 10;
    private static final long MAX_BYTES = 100L << 20;

    /** A larger body is not parsed on the event loop. */
    private static final int INLINE_BYTES = 16 << 10;

    /** A body exists twice: in chunks and joined, and later joined and cut into documents. */
    private static final int COPIES = 2;

    /** Documents stay bytes. Any other body is parsed into a tree, which is many times larger. */
    private static final int DOCUMENTS_TO_TREE = 8;

    private static final Pattern PATTERN_OPTION = Pattern.compile("\"(?:in|ex)clude\"\\s*+:\\s*+\"");
    private static final Pattern ESCAPED_LETTER = Pattern.compile("\\\\u00[67]");
    private static final Pattern JSON_TYPE = Pattern.compile(
            "application/(vnd\\.(opensearch|elasticsearch)\\+)?(json|x-ndjson)\\s*(;.*)?", Pattern.CASE_INSENSITIVE);

    private final MemoryClaim memory;
    private final long maxBytes;
    private final boolean gzipped;
    private final List<Buffer> blocks = new ArrayList<>(2);
    private int size;
    private long claimedSize;

    RequestBody(MemoryClaim memory, long budgetBytes, boolean documents, @Nullable String encoding) {
        this.memory = memory;
        this.maxBytes = largestBytes(budgetBytes) / (documents ? 1 : DOCUMENTS_TO_TREE);
        gzipped = "gzip".equalsIgnoreCase(encoding);
        if (encoding != null && !gzipped && !encoding.equalsIgnoreCase("identity")) {
            throw new SluiceException(
                    415,
                    "illegal_argument_exception",
                    "Content-Encoding [" + encoding + "] is not supported. Use gzip.");
        }
    }

    /** A tenth of the heap, which is as much as fits the room for requests that are arriving. */
    static long largestBytes(long budgetBytes) {
        return Math.min(MAX_BYTES, budgetBytes / 15 * 4);
    }

    /** Refusing the types that a form can send also keeps other sites' pages from posting through a user's browser. */
    static void checkType(@Nullable String type) {
        if ("application/json".equals(type)
                || (type != null && JSON_TYPE.matcher(type).matches())) return;
        throw new SluiceException(
                406,
                "illegal_argument_exception",
                "Content-Type header " + (type == null ? "is missing" : "[" + type + "] is not supported")
                        + ". Use application/json or application/x-ndjson.");
    }

    /** Throws what a body of that size would now, but takes nothing: a slow client must not hold room for what it has not sent. */
    void checkRoom(long declaredBytes) {
        if (declaredBytes <= INLINE_BYTES) return;
        growTo(declaredBytes);
        memory.release(COPIES * claimedSize);
        claimedSize = 0;
    }

    private void growTo(long bytes) {
        if (bytes <= claimedSize) return;
        if (bytes > maxBytes) {
            throw new SluiceException(
                    413,
                    "content_too_long_exception",
                    "the request body is over this endpoint's limit of " + maxBytes
                            + " bytes, counted after decompression");
        }
        memory.add(COPIES * (bytes - claimedSize));
        claimedSize = bytes;
    }

    void append(Buffer chunk) {
        growTo((long) size + chunk.length());
        size += chunk.length();
        // A body sent a byte at a time must not cost an object for each byte.
        if (!blocks.isEmpty() && blocks.getLast().length() < 1024)
            blocks.getLast().appendBuffer(chunk);
        else blocks.add(chunk);
    }

    int size() {
        return size;
    }

    /** Whether decoding and parsing it would keep an event loop for too long. */
    boolean needsWorker() {
        return size > (gzipped ? 0 : INLINE_BYTES);
    }

    /** Whether it may have an aggregation's {@code include} or {@code exclude} as a pattern. Parsing compiles those, which can take a second. */
    boolean mayHavePatterns() {
        StringBuilder joined = new StringBuilder(size);
        blocks.forEach(block -> joined.append(block.toString(StandardCharsets.ISO_8859_1)));
        // Clients' encoders leave small letters as they are, so few bodies leave the loop for this.
        if (joined.indexOf("\\") >= 0 && ESCAPED_LETTER.matcher(joined).find()) return true;
        return joined.indexOf("clude\"") >= 0 && PATTERN_OPTION.matcher(joined).find();
    }

    byte[] decode() {
        byte[] bytes = drain();
        if (gzipped && bytes.length > 0) bytes = inflate(bytes);
        int mark = BYTE_ORDER_MARK.length;
        boolean marked = bytes.length >= mark && Arrays.equals(bytes, 0, mark, BYTE_ORDER_MARK, 0, mark);
        return marked ? Arrays.copyOfRange(bytes, mark, bytes.length) : bytes;
    }

    void discard() {
        blocks.clear();
    }

    private byte[] inflate(byte[] compressed) {
        try (InputStream in = Gzip.inflating(new ByteArrayInputStream(compressed))) {
            for (byte[] block = in.readNBytes(BLOCK_BYTES); block.length > 0; block = in.readNBytes(BLOCK_BYTES)) {
                append(Buffer.buffer(block));
            }
        } catch (EOFException e) {
            throw SluiceException.illegalArgument("the request body is not valid gzip: its end is missing");
        } catch (IOException e) {
            throw SluiceException.illegalArgument("the request body is not valid gzip: " + e.getMessage());
        }
        return drain();
    }

    private byte[] drain() {
        byte[] bytes = new byte[size];
        int position = 0;
        for (Buffer block : blocks) {
            block.getBytes(bytes, position);
            position += block.length();
        }
        blocks.clear();
        size = 0;
        return bytes;
    }
}
