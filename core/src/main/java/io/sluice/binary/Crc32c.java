package io.sluice.binary;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32C;

/** Arithmetic on CRC-32C checksums, which spares reading bytes a second time. */
public final class Crc32c {
    /** Polynomials have x⁰ in the highest bit, as in CRC-32C itself. */
    private static final int POLYNOMIAL = 0x82F63B78;

    private static final int ONE = 1 << 31;
    private static final int BUFFER_BYTES = 64 << 10;

    private Crc32c() {}

    public static int of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    public static int of(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /** Reads the stream to its end, and closes it. */
    public static int of(InputStream stream) throws IOException {
        try (stream) {
            CRC32C checksum = new CRC32C();
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int count; (count = stream.read(buffer)) >= 0; ) checksum.update(buffer, 0, count);
            return (int) checksum.getValue();
        }
    }

    /** The checksum of two texts end to end. */
    public static int join(int first, int second, long secondLength) {
        int shifted = first;
        int factor = ONE >>> Byte.SIZE;
        for (long left = secondLength; left > 0 && shifted != 0; left >>= 1) {
            if ((left & 1) != 0) shifted = multiply(shifted, factor);
            factor = multiply(factor, factor);
        }
        return shifted ^ second;
    }

    private static int multiply(int a, int b) {
        int product = 0;
        int term = b;
        for (int bit = ONE; bit != 0; bit >>>= 1) {
            if ((a & bit) != 0) product ^= term;
            term = (term & 1) == 0 ? term >>> 1 : (term >>> 1) ^ POLYNOMIAL;
        }
        return product;
    }
}
