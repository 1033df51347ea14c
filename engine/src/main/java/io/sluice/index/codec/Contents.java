package io.sluice.index.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;

/**
 * The end of a segment's file: where its parts are, and those that only describe the others. They are read once, and are
 * compressed since they repeat themselves for every field and would be a quarter of a flush.
 *
 * @param parts by their names without the segment's
 */
record Contents(Map<String, Part> parts, byte[] unpacked) {
    private static final Set<String> DESCRIPTIONS = Set.of("si", "fnm", "dvm", "kdm", "nvm", "tmd", "psm");
    private static final int LEVEL = 1;
    /** Only a mapping from before names were limited can pass it. Opening a segment takes a few times as much. */
    private static final long MAX_BYTES =
            Math.max(64 << 20, Runtime.getRuntime().maxMemory() / 16);
    /** The two lengths, their checksum, and Lucene's footer. */
    private static final int AFTER_BYTES = 3 * Integer.BYTES + CodecUtil.footerLength();

    /** @param start in {@link #unpacked} if it is a description, and otherwise in the file */
    record Part(boolean isDescription, long start, long length) {}

    static boolean isDescription(String part) {
        return DESCRIPTIONS.contains(String.valueOf(IndexFileNames.getExtension(part)));
    }

    /** Where in the file they start, or -1 if it does not end as a segment's does. */
    static long startIn(IndexInput in) throws IOException {
        long end = in.length() - AFTER_BYTES;
        if (end < 0) return -1;
        in.seek(end);
        int packedLength = in.readInt();
        int length = in.readInt();
        return in.readInt() == checkOf(packedLength, length) && packedLength >= 0 ? end - packedLength : -1;
    }

    static Contents readFrom(IndexInput in) throws IOException {
        long end = in.length() - AFTER_BYTES;
        in.seek(end);
        int packedLength = in.readInt();
        int length = in.readInt();
        if (in.readInt() != checkOf(packedLength, length))
            throw new CorruptIndexException("the end of the file is damaged", in);
        if (length > MAX_BYTES) {
            throw new IOException("the names of the segment's fields take " + (length >> 20)
                    + " MB, which is too much for this node's heap. Give it a larger one, or delete the index");
        }
        byte[] packed = new byte[packedLength];
        in.seek(end - packedLength);
        in.readBytes(packed, 0, packedLength);
        try {
            return parse(Zstd.decompress(packed, length));
        } catch (ZstdException e) {
            throw new CorruptIndexException("the table of contents is damaged", in, e);
        }
    }

    /** The lengths are used before the frame's own checksum can be. */
    private static int checkOf(int packedLength, int length) {
        return ~packedLength ^ Integer.rotateLeft(length, 16);
    }

    private static Contents parse(byte[] unpacked) throws IOException {
        Map<String, Part> parts = new HashMap<>();
        for (ByteArrayDataInput in = new ByteArrayDataInput(unpacked); !in.eof(); ) {
            String name = in.readString();
            long length = in.readVLong();
            long start = in.readVLong();
            parts.put(name, new Part(start == 0, start == 0 ? in.getPosition() : start, length));
            if (start == 0) in.skipBytes(length);
        }
        return new Contents(parts, unpacked);
    }

    static final class Builder {
        private final ByteBuffersDataOutput table = new ByteBuffersDataOutput();

        /** Returns where to write the part, which must be done before the next is placed. */
        DataOutput placeFor(String part, long length, IndexOutput file) throws IOException {
            boolean isDescription = isDescription(part);
            table.writeString(IndexFileNames.stripSegmentName(part));
            table.writeVLong(length);
            table.writeVLong(isDescription ? 0 : file.alignFilePointer(Long.BYTES));
            return isDescription ? table : file;
        }

        void writeTo(IndexOutput file) throws IOException {
            byte[] plain = table.toArrayCopy();
            try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
                byte[] packed = zstd.setLevel(LEVEL).setChecksum(true).compress(plain);
                file.writeBytes(packed, packed.length);
                file.writeInt(packed.length);
                file.writeInt(plain.length);
                file.writeInt(checkOf(packed.length, plain.length));
            }
        }
    }
}
