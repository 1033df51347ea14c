package io.sluice.binary;

import io.sluice.error.SluiceException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes the binary encoding of stored objects and node messages; {@link Decoder} reads it. */
public final class Encoder {
    private static final Pattern HALF_A_PAIR = Pattern.compile("\\p{Cs}");

    /** Fixed, since the level may rise halfway through an object. */
    private final int format;

    private byte[] buffer = new byte[256];
    private int size;
    private boolean exact;

    /** One that writes the version of the cluster's feature level. */
    public Encoder() {
        this(Formats.written());
    }

    public Encoder(int format) {
        this.format = format;
    }

    /** One that throws a 400 for text that UTF-8 cannot hold, where others write a question mark. */
    public static Encoder exact() {
        Encoder out = new Encoder();
        out.exact = true;
        return out;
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
        return number(format);
    }

    /** Whether it may write the fields of feature level 2. */
    public boolean atLevelTwo() {
        return format >= Formats.OF_LEVEL_TWO;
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
        if (exact && !StandardCharsets.UTF_8.newEncoder().canEncode(value)) {
            throw SluiceException.illegalArgument(
                    "a text with an unpaired surrogate, such as \\ud83d alone, cannot be stored."
                            + " In a pattern, write the whole character, as in \\x{1F600}");
        }
        return bytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** JSON text, which can hold half a surrogate pair as an escape. An {@link #exact} encoder refuses it all the same. */
    public Encoder json(String text) {
        if (exact) return string(text);
        return string(HALF_A_PAIR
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
        return Arrays.copyOf(buffer, size);
    }

    private void reserve(int more) {
        if (buffer.length - size < more) buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, more), size * 2));
    }
}
