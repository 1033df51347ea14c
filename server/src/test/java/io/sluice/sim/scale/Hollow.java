package io.sluice.sim.scale;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.blob.BlobStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * Objects whose index files are holes. One is stored as a series of runs, each a hole's length and the real bytes after it, so
 * the parts of an upload can be joined end to end like any others.
 */
final class Hollow {
    private static final byte[] ZEROS = new byte[16 << 20];

    private long skipped;

    /** Stands for that many bytes of an index file, in an upload of this process. */
    InputStream hole(long length) {
        return new InputStream() {
            @Override
            public int read() {
                skipped += length;
                return -1;
            }

            @Override
            public int read(byte[] into, int offset, int count) {
                return read();
            }
        };
    }

    byte[] encode(BlobStore.Body body) throws IOException {
        Encoder runs = new Encoder();
        byte[] buffer = new byte[1_024];
        try (InputStream content = body.open()) {
            for (int count = 0; count >= 0; ) {
                skipped = 0;
                count = content.read(buffer);
                runs.number(skipped).bytes(Arrays.copyOf(buffer, Math.max(0, count)));
            }
        }
        return runs.toBytes();
    }

    /** Gives the sink a range of the object, with zeros for its holes. */
    static void expand(byte[] encoded, long from, long to, BlobStore.Sink sink) throws IOException {
        long start = 0;
        for (Decoder runs = new Decoder(encoded); start < to; ) {
            long holeEnd = start + runs.number();
            for (long at = Math.max(from, start); at < Math.min(to, holeEnd); at += ZEROS.length)
                sink.accept(ZEROS, 0, (int) Math.min(ZEROS.length, Math.min(to, holeEnd) - at));
            byte[] real = runs.bytes();
            start = holeEnd + real.length;
            long first = Math.max(from, holeEnd);
            if (first < Math.min(to, start))
                sink.accept(real, (int) (first - holeEnd), (int) (Math.min(to, start) - first));
        }
    }
}
