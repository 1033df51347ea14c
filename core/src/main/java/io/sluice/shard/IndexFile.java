package io.sluice.shard;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;
import java.util.regex.Pattern;

/** An immutable file of one shard. Its name is never used for other bytes, in any term. The checksum is CRC-32C. */
public record IndexFile(String name, long length, int checksum) {
    private static final Pattern NAME = Pattern.compile("\\w[\\w.-]{0,199}");

    public IndexFile {
        if (!NAME.matcher(name).matches()) throw new CorruptDataException("not an index file name: " + name);
        if (length < 0) throw new CorruptDataException(name + " has a negative length");
    }

    public static long totalLength(List<IndexFile> files) {
        return files.stream().mapToLong(IndexFile::length).sum();
    }

    public static IndexFile readFrom(Decoder in) {
        return new IndexFile(in.string(), in.number(), in.fixedInt());
    }

    public void writeTo(Encoder out) {
        out.string(name).number(length).fixedInt(checksum);
    }
}
