package io.sluice.http;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Reads gzip to its very end. The JDK's own reader takes a damaged header after a member for the end, and drops the rest. Only
 * padding, which tapes and scripts add, may follow a member.
 */
public final class Gzip extends InputStream {
    private final InputStream compressed;
    private InputStream member;

    private Gzip(InputStream compressed) throws IOException {
        this.compressed = compressed;
        this.member = new GzipCompressorInputStream(compressed);
    }

    public static InputStream inflating(InputStream compressed) throws IOException {
        // The library leaves a stream just after a member only if it can go back in it.
        return new Gzip(compressed.markSupported() ? compressed : new BufferedInputStream(compressed));
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        int count = member.read(into, offset, length);
        while (count < 0 && skipPadding()) {
            member = new GzipCompressorInputStream(compressed);
            count = member.read(into, offset, length);
        }
        return count;
    }

    /** Returns whether anything else follows. */
    private boolean skipPadding() throws IOException {
        int next;
        do {
            compressed.mark(1);
            next = compressed.read();
        } while (next == 0 || next == '\r' || next == '\n');
        if (next < 0) return false;
        compressed.reset();
        return true;
    }

    @Override
    public void close() throws IOException {
        member.close();
    }
}
