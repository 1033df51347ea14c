package io.sluice.binary;

import io.sluice.error.SluiceException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes the binary encoding of stored objects and node messages; {@link Decoder} reads it. */
public final class Encoder {
    /**
     * Comes before the version of a message from format 6 on. Earlier messages have no version, and none starts like this: as a number
     * it is a zero padded to eight bytes.
     */
    static final long MESSAGE_MARK = 0x8080_8080_8080_8000L;

    private static final Pattern HALF_A_PAIR = Pattern.compile("\\p{Cs}");

    /** Fixed, since the level may rise halfway through an object. */
    private final int format;

    /** Up to this length the buffer doubles. A full one then joins {@link #filled}, or a bulk would be copied three times as it grew. */
    private static final int PIECE_BYTES = 32 << 10;

    private byte[] buffer = new byte[64];

    /** What comes before the buffer. */
    private List<ByteBuffer> filled = List.of();

    private int filledBytes;
    private int size;
    private boolean exact;

    /** Whether the reader will know the version. */
    private boolean versioned;

    /** One that writes in the version of the cluster's feature level, and does not tell the reader which that is. */
    public Encoder() {
        this.format = Formats.written();
    }

    /** For a caller that tells the reader the version, as an envelope does. */
    public Encoder(int format) {
        this.format = format;
        this.versioned = true;
    }

    /** One for a message that may have tagged fields. {@link Decoder#message} reads it. */
    public static Encoder message() {
        Encoder out = new Encoder(Formats.written());
        return out.hasTaggedFields() ? out.fixedLong(MESSAGE_MARK).format() : out;
    }

    /** One for the content of a tagged field of what this one writes. */
    public Encoder forField() {
        Encoder out = new Encoder(Math.max(format, Formats.FIRST_TAGGED));
        out.exact = exact;
        return out;
    }

    /** From here on it throws a 400 for text that UTF-8 cannot hold, where it would otherwise write a question mark. */
    public Encoder exact() {
        exact = true;
        return this;
    }

    /** Seven bits a byte, lowest first. A negative value takes ten bytes. */
    public Encoder number(long value) {
        reserve(10);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            buffer[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        buffer[size++] = (byte) rest;
        return this;
    }

    /** Starts a stored record with the version of the cluster's feature level. */
    public Encoder format() {
        versioned = true;
        return number(format);
    }

    public int version() {
        return format;
    }

    /** Whether each record ends with its tagged fields. */
    public boolean hasTaggedFields() {
        return versioned && format >= Formats.FIRST_TAGGED;
    }

    /** Four bytes, highest first. */
    public Encoder fixedInt(int value) {
        reserve(Integer.BYTES);
        for (int shift = 24; shift >= 0; shift -= 8) buffer[size++] = (byte) (value >>> shift);
        return this;
    }

    public Encoder fixedLong(long value) {
        return fixedInt((int) (value >>> 32)).fixedInt((int) value);
    }

    public Encoder flag(boolean value) {
        return number(value ? 1 : 0);
    }

    public Encoder bytes(byte[] value) {
        return number(value.length).raw(value, 0, value.length);
    }

    /** Bytes with no length before them. */
    public Encoder raw(byte[] value, int offset, int length) {
        reserve(length);
        System.arraycopy(value, offset, buffer, size, length);
        size += length;
        return this;
    }

    public Encoder string(String value) {
        return bytes(utf8(value));
    }

    /** The bytes that {@link #string} writes after their length. */
    public byte[] utf8(String value) {
        if (exact && !StandardCharsets.UTF_8.newEncoder().canEncode(value)) {
            throw SluiceException.illegalArgument(
                    "a text with an unpaired surrogate, such as \\ud83d alone, cannot be stored."
                            + " In a pattern, write the whole character, as in \\x{1F600}");
        }
        return value.getBytes(StandardCharsets.UTF_8);
    }

    /** JSON text, which can hold half a surrogate pair as an escape. An {@link #exact} encoder refuses it all the same. */
    public Encoder json(String text) {
        return bytes(jsonBytes(text));
    }

    /** The bytes that {@link #json} writes after their length. */
    public byte[] jsonBytes(String text) {
        if (exact) return utf8(text);
        return utf8(HALF_A_PAIR
                .matcher(text)
                .replaceAll(half ->
                        "\\\\u" + HexFormat.of().toHexDigits(half.group().charAt(0))));
    }

    public <T> Encoder optional(@Nullable T value, BiConsumer<T, Encoder> writer) {
        flag(value != null);
        if (value != null) writer.accept(value, this);
        return this;
    }

    public Encoder optionalString(@Nullable String value) {
        return optional(value, (text, out) -> out.string(text));
    }

    public <T> Encoder list(Collection<T> values, BiConsumer<T, Encoder> writer) {
        number(values.size());
        for (T value : values) writer.accept(value, this);
        return this;
    }

    public Encoder strings(Collection<String> values) {
        return list(values, (text, out) -> out.string(text));
    }

    public byte[] toBytes() {
        if (filled.isEmpty()) return Arrays.copyOf(buffer, size);
        ByteBuffer all = ByteBuffer.allocate(Math.addExact(filledBytes, size));
        for (ByteBuffer piece : filled) all.put(piece.rewind());
        return all.put(buffer, 0, size).array();
    }

    private void reserve(int more) {
        if (buffer.length - size < more) makeRoom(more);
    }

    private void makeRoom(int more) {
        if (more <= PIECE_BYTES - size) {
            buffer = Arrays.copyOf(buffer, Math.clamp(2L * buffer.length, size + more, PIECE_BYTES));
            return;
        }
        if (filled.isEmpty()) filled = new ArrayList<>();
        filled.add(ByteBuffer.wrap(buffer, 0, size));
        filledBytes = Math.addExact(filledBytes, size);
        buffer = new byte[Math.max(more, PIECE_BYTES)];
        size = 0;
    }
}
