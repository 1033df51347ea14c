package io.sluice.schema;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/**
 * Writes and reads records, and sealed interfaces of records, by their declarations. Bad input throws {@link
 * io.sluice.binary.CorruptDataException}, and a declaration that is no valid schema throws {@link IllegalArgumentException}. Any thread may
 * call it.
 */
public final class Records {
    private static final ClassValue<ValueType> TYPES = new ClassValue<>() {
        @Override
        protected ValueType computeValue(Class<?> type) {
            return type.isRecord() ? new RecordType(type) : new VariantType(type);
        }
    };

    private Records() {}

    /** A message in the format of the cluster's feature level. It says which that is, so the receiver need not know the level. */
    public static byte[] toBytes(Record value) {
        return write(value, Encoder.message()).toBytes();
    }

    /** For a variant of a sealed interface, which {@code type} names. */
    public static <T> byte[] toBytes(T value, Class<T> type) {
        Encoder out = Encoder.message();
        TYPES.get(type).write(value, out);
        return out.toBytes();
    }

    /** Skips unknown fields, unless they are critical or the record keeps them. */
    public static <T> T fromBytes(byte[] message, Class<T> type) {
        return read(Decoder.message(message), type);
    }

    /** For bytes that may be changed and stored again. It refuses unknown fields, unless the record keeps them. */
    public static <T> T fromStoredBytes(byte[] content, Class<T> type) {
        return read(Decoder.message(content).asStored(), type);
    }

    /** Tagged fields need an encoder that has written its version, such as {@link Encoder#message} or that of an envelope. */
    public static Encoder write(Record value, Encoder out) {
        TYPES.get(value.getClass()).write(value, out);
        return out;
    }

    public static <T> T read(Decoder in, Class<T> type) {
        return type.cast(TYPES.get(type).read(in));
    }

    static ValueType typeOf(Class<?> type) {
        return TYPES.get(type);
    }
}
