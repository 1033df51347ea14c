package io.sluice.index.codec;

import io.sluice.binary.Crc32c;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.apache.lucene.store.FilterIndexOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;

/**
 * The CRC-32C of all that comes before it in a segment's file. With the few bytes after it, it gives that of the whole, which a manifest
 * has. So a restart can tell which file it has found without reading it.
 */
public final class BodyChecksum {
    private static final int BUFFER_BYTES = 64 << 10;

    private BodyChecksum() {}

    /** Whether the file was written with that checksum, in the form in which every read is checked. It may have been damaged since. */
    public static boolean wasWrittenWith(IndexInput file, int crc32c) throws IOException {
        long start = Contents.startIn(file) - Integer.BYTES;
        if (start < 0) return false;
        file.seek(start);
        int body = file.readInt();
        file.seek(start);
        CRC32C rest = new CRC32C();
        byte[] buffer = new byte[BUFFER_BYTES];
        for (long left = file.length() - start; left > 0; left -= buffer.length) {
            int count = (int) Math.min(left, buffer.length);
            file.readBytes(buffer, 0, count);
            rest.update(buffer, 0, count);
        }
        return Crc32c.join(body, (int) rest.getValue(), file.length() - start) == crc32c;
    }

    static final class Output extends FilterIndexOutput {
        private final CRC32C checksum = new CRC32C();

        Output(IndexOutput out) {
            super(out.toString(), out.getName(), out);
        }

        @Override
        public void writeByte(byte value) throws IOException {
            checksum.update(value);
            out.writeByte(value);
        }

        @Override
        public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
            checksum.update(bytes, offset, length);
            out.writeBytes(bytes, offset, length);
        }

        /** Call it just before the {@link Contents}. */
        void endBody() throws IOException {
            writeInt((int) checksum.getValue());
        }
    }
}
