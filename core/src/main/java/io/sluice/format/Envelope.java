package io.sluice.format;

import com.github.luben.zstd.Zstd;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.schema.Records;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The frame of every stored object: "SL", a letter for its kind, its format version, the body, and a CRC-32C. */
public enum Envelope {
    CATALOG('C'),
    DEFINITION('D'),
    OWNER('O'),
    HEAD('H'),
    LOG('L'),
    MANIFEST('M'),
    BUNDLE('B'),
    SNAPSHOT('S'),
    PINS('P'),
    BORROWED('R'),
    HISTORY('Y'),
    JOB('J'),
    JOB_PART('K'),
    ROLL('V'),
    LOG_LENGTHS('W'),
    ATTACHMENT('A');

    private static final int HEADER_BYTES = 4;
    private static final int PACKING_LEVEL = 1;

    private final char letter;

    Envelope(char letter) {
        this.letter = letter;
    }

    public byte[] encode(Record body) {
        return wrap(out -> Records.write(body, out));
    }

    public <T> T decode(byte[] bytes, Class<T> type) {
        return Records.read(unwrap(bytes), type);
    }

    public byte[] wrap(Consumer<Encoder> body) {
        return wrap(Formats.written(), body);
    }

    public byte[] wrap(int format, Consumer<Encoder> body) {
        Encoder out = new Encoder(format).fixedInt(magic() << 8 | format);
        body.accept(out);
        byte[] bytes = out.fixedInt(0).toBytes();
        int end = bytes.length - Integer.BYTES;
        ByteBuffer.wrap(bytes).putInt(end, checksum(bytes, end));
        return bytes;
    }

    public Decoder unwrap(byte[] bytes) {
        int end = bytes.length - Integer.BYTES;
        Decoder in = open(bytes, end);
        if (ByteBuffer.wrap(bytes).getInt(end) != checksum(bytes, end))
            throw new CorruptDataException("the " + kind() + " fails its checksum");
        Formats.learnOfVersion(in.format());
        return in;
    }

    /** For a body that is one compressed frame. */
    public byte[] wrapPacked(byte[] content) {
        return wrap(out -> out.number(content.length).bytes(Zstd.compress(content, PACKING_LEVEL)));
    }

    public byte[] unwrapPacked(byte[] bytes) {
        Decoder in = unwrap(bytes);
        return Frames.unpack(in.count(), in.bytes(), "the contents of a " + kind());
    }

    /** What {@link #unwrapPacked} will make of it. */
    public int unpackedLength(byte[] bytes) {
        return unwrap(bytes).count();
    }

    /** The format version of an object of any kind that starts with these bytes, unchecked, or 0 if it has no such frame. */
    public static int formatOf(byte[] start) {
        boolean isFramed = start.length >= HEADER_BYTES && start[0] == 'S' && start[1] == 'L';
        return isFramed ? Byte.toUnsignedInt(start[HEADER_BYTES - 1]) : 0;
    }

    /** Reads the start of an object, which cannot be checked. */
    Decoder peek(byte[] start) {
        return open(start, start.length);
    }

    private Decoder open(byte[] bytes, int end) {
        if (end < HEADER_BYTES || ByteBuffer.wrap(bytes).getInt(0) >>> 8 != magic()) {
            throw new CorruptDataException("the object is not a Sluice " + kind());
        }
        return new Decoder(bytes, HEADER_BYTES, end - HEADER_BYTES)
                .inFormat(Byte.toUnsignedInt(bytes[HEADER_BYTES - 1]), kind());
    }

    private String kind() {
        return name().toLowerCase(Locale.ROOT);
    }

    private int magic() {
        return 'S' << 16 | 'L' << 8 | letter;
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
