package io.sluice.teststore.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/** A request's body: unframed, paced, and checked against the length and checksums that the client declared. */
public final class Payload {
    public static final String CRC32_HEADER = "x-amz-checksum-crc32";
    static final String SHA256_HEADER = "x-amz-content-sha256";

    private static final long MAX_BYTES = 5L << 30;
    private static final int MAX_XML_BYTES = 4 << 20;
    /** MD5 costs a core for each 600 MB/s, so a longer body gets an ETag made of CRCs. */
    private static final long MAX_MD5_BYTES = 4 << 20;

    public interface Receiver {
        void accept(ByteBuffer bytes) throws IOException;
    }

    /** As on S3, equal bodies get equal ETags. */
    public record Digest(long length, String etag, String crc32) {}

    private final S3Exchange exchange;
    private final long length;
    private final boolean framed;
    private long flipAt = -1;
    private boolean checked = true;
    private final Map<String, String> trailers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    public Payload(S3Exchange exchange) {
        this.exchange = exchange;
        framed = String.valueOf(exchange.header(SHA256_HEADER)).startsWith("STREAMING-");
        String declared = exchange.header(framed ? "x-amz-decoded-content-length" : "Content-Length");
        if (declared == null) throw new S3Error(411, "MissingContentLength", "The body's length must be given.");
        length = S3Request.number("the body's length", declared, 0, Long.MAX_VALUE);
        if (length > MAX_BYTES) throw new S3Error(400, "EntityTooLarge", "One request may carry 5 GiB at most.");
    }

    /** Damages the body as if in transit, that far into it. */
    public void flipABit(double fraction) {
        flipAt = (long) (length * fraction);
    }

    public void ignoreChecksums() {
        checked = false;
    }

    public Xml readXml() throws IOException {
        if (length > MAX_XML_BYTES)
            throw new S3Error(400, "MaxMessageLengthExceeded", "An XML body may be 4 MiB at most.");
        ByteBuffer document = ByteBuffer.allocate((int) length);
        copy(document::put, TransferPacer.unlimited());
        return Xml.parse(document.array());
    }

    /** Reads an object or part, whose checksum headers describe this very body. */
    public Digest readData(Receiver receiver, TransferPacer pacer) throws IOException {
        Checksum crc32 = new CRC32();
        Checksum crc32c = new CRC32C();
        String md5 = copy(
                bytes -> {
                    crc32.update(bytes.duplicate());
                    crc32c.update(bytes.duplicate());
                    receiver.accept(bytes);
                },
                pacer);
        verify(CRC32_HEADER, base64(crc32));
        verify("x-amz-checksum-crc32c", base64(crc32c));
        String etag = md5 != null ? md5 : "%08x%08x%016x".formatted(crc32.getValue(), crc32c.getValue(), length);
        return new Digest(length, '"' + etag + '"', base64(crc32));
    }

    public static MessageDigest digest(String algorithm) {
        try {
            return MessageDigest.getInstance(algorithm);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns the body's MD5 in hex, if it was worth computing. */
    private @Nullable String copy(Receiver receiver, TransferPacer pacer) throws IOException {
        String declaredSha256 = String.valueOf(exchange.header(SHA256_HEADER));
        MessageDigest sha256 = declaredSha256.length() == 64 ? digest("SHA-256") : null;
        MessageDigest md5 = length <= MAX_MD5_BYTES || exchange.header("Content-MD5") != null ? digest("MD5") : null;
        InputStream in = framed ? new AwsChunkedStream(exchange.body(), trailers::put) : exchange.body();
        byte[] buffer = new byte[0];
        for (long left = length; left > 0; ) {
            int size = (int) Math.min(left, pacer.chunkBytes());
            if (buffer.length < size) buffer = new byte[size];
            if (in.readNBytes(buffer, 0, size) < size) throw wrongLength();
            long flipHere = flipAt - (length - left);
            if (flipHere >= 0 && flipHere < size) buffer[(int) flipHere] ^= 1;
            if (md5 != null) md5.update(buffer, 0, size);
            if (sha256 != null) sha256.update(buffer, 0, size);
            receiver.accept(ByteBuffer.wrap(buffer, 0, size));
            pacer.pass(size);
            left -= size;
        }
        if (in.read() >= 0) throw wrongLength();
        if (sha256 != null) verify(SHA256_HEADER, HexFormat.of().formatHex(sha256.digest()));
        if (md5 == null) return null;
        byte[] hash = md5.digest();
        verify("Content-MD5", Base64.getEncoder().encodeToString(hash));
        return HexFormat.of().formatHex(hash);
    }

    private void verify(String header, String actual) {
        String declared = trailers.getOrDefault(header, exchange.header(header));
        if (checked && declared != null && !declared.equals(actual))
            throw new S3Error(400, "BadDigest", "The body does not match its " + header + ".");
    }

    private S3Error wrongLength() {
        return new S3Error(400, "IncompleteBody", "The body is not the declared " + length + " bytes long.");
    }

    private static String base64(Checksum checksum) {
        return Base64.getEncoder()
                .encodeToString(
                        ByteBuffer.allocate(4).putInt((int) checksum.getValue()).array());
    }
}
