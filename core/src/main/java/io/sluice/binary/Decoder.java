package io.sluice.binary;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Encoder} wrote. Bad input throws {@link CorruptDataException} before it can claim memory. */
public final class Decoder {
    private final byte[] buffer;
    private final int end;
    private int position;
    private int format = Formats.OLDEST_WRITTEN;
    private boolean stored;

    public Decoder(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public Decoder(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.position = offset;
        this.end = offset + length;
    }

    /** Reads what {@link Encoder#message} began, at whichever feature level. */
    public static Decoder message(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        if (bytes.length > Long.BYTES && ByteBuffer.wrap(bytes).getLong() == Encoder.MESSAGE_MARK) {
            in.skip(Long.BYTES);
            in.format = Formats.requireReadable(in.number(), "message");
        }
        return in;
    }

    /** One for the content of a tagged field of what this one reads. */
    public Decoder forField(byte[] content) {
        Decoder in = new Decoder(content);
        in.format = Math.max(format, Formats.FIRST_TAGGED);
        in.stored = stored;
        return in;
    }

    /** Says that what is read may be changed and stored again, so no field of it may be skipped. */
    public Decoder asStored() {
        stored = true;
        return this;
    }

    public boolean isStored() {
        return stored;
    }

    /** Whether each record ends with its tagged fields. */
    public boolean hasTaggedFields() {
        return format >= Formats.FIRST_TAGGED;
    }

    public long number() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = buffer[advance(1)];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) return value;
        }
        throw new CorruptDataException("a number is longer than ten bytes");
    }

    /** A number that must be a non-negative int. */
    public int count() {
        long value = number();
        if (value < 0 || value > Integer.MAX_VALUE) throw new CorruptDataException("count out of range: " + value);
        return (int) value;
    }

    /** Reads the version with which a stored record starts, as {@link Encoder#format} wrote it. */
    public Decoder readFormat(String what) {
        return inFormat(number(), what);
    }

    /** Takes the version from elsewhere, such as an envelope. It refuses one that this release does not read. */
    public Decoder inFormat(long version, String what) {
        format = Formats.requireReadable(version, what);
        return asStored();
    }

    /** The version of what is being read. A message that does not name one has that of feature level 2. */
    public int format() {
        return format;
    }

    /** Reads the number with which a record starts, for one that has only ever had one form. */
    public void requireFormat(int known, String what) {
        long found = number();
        if (found == known) return;
        throw new CorruptDataException("the " + what + " has format version " + found
                + ", and this release reads version " + known + ". If a newer release wrote it, upgrade this node.");
    }

    public int fixedInt() {
        return ByteBuffer.wrap(buffer).getInt(advance(Integer.BYTES));
    }

    public long fixedLong() {
        return ByteBuffer.wrap(buffer).getLong(advance(Long.BYTES));
    }

    public boolean flag() {
        return number() != 0;
    }

    /** Reads the next number only if it is zero, and says whether it was. */
    public boolean skipIfZero() {
        if (remaining() == 0 || buffer[position] != 0) return false;
        position++;
        return true;
    }

    /** One of {@code values}, written as its position. */
    public <T> T choice(T[] values) {
        int index = count();
        if (index >= values.length) throw new CorruptDataException("unknown choice " + index);
        return values[index];
    }

    public byte[] bytes() {
        return take(count());
    }

    /** All that is left. */
    public byte[] rest() {
        return take(remaining());
    }

    private byte[] take(int length) {
        int start = advance(length);
        return Arrays.copyOfRange(buffer, start, start + length);
    }

    public String string() {
        int length = count();
        return new String(buffer, advance(length), length, StandardCharsets.UTF_8);
    }

    public <T> @Nullable T optional(Function<Decoder, T> reader) {
        return flag() ? reader.apply(this) : null;
    }

    public @Nullable String optionalString() {
        return optional(Decoder::string);
    }

    public <T> List<T> list(Function<Decoder, T> reader) {
        int size = count();
        if (size > remaining()) throw new CorruptDataException(size + " items cannot fit in " + remaining() + " bytes");
        List<T> values = new ArrayList<>(size);
        for (int i = 0; i < size; i++) values.add(reader.apply(this));
        return values;
    }

    public List<String> strings() {
        return list(Decoder::string);
    }

    public void skip(int length) {
        advance(length);
    }

    public int remaining() {
        return end - position;
    }

    private int advance(int length) {
        if (length > remaining())
            throw new CorruptDataException("the data ends " + (length - remaining()) + " bytes early");
        position += length;
        return position - length;
    }
}
