package io.sluice.schema;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet.Field;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How values that are not null are written: in a fixed part as a {@link Codec} does, and in a tagged field as Protocol Buffers do. */
interface ValueType extends Codec<Object> {
    /** As docs/internals/schemas.md spells it. */
    String name();

    /** What an absent field reads as, or null if such a field must be present. */
    default @Nullable Object empty() {
        return null;
    }

    /** The types that {@link #name} mentions. */
    default List<ValueType> parts() {
        return List.of();
    }

    /** Adds one occurrence to a tagged field. */
    default void addValue(Object value, Field.Builder field, Encoder parent) {
        Encoder out = parent.forField();
        write(value, out);
        field.addLengthDelimited(ByteString.copyFrom(out.toBytes()));
    }

    /** Reads each occurrence that has this type's wire type. */
    default List<Object> values(Field field, Decoder parent) {
        return field.getLengthDelimitedList().stream()
                .map(bytes -> read(parent.forField(bytes.toByteArray())))
                .toList();
    }

    default void writeField(Object value, Field.Builder field, Encoder parent) {
        addValue(value, field, parent);
    }

    /** Null if the field has no occurrence of this type's wire type. */
    default @Nullable Object readField(Field field, Decoder parent) {
        List<Object> values = values(field, parent);
        return values.isEmpty() ? null : values.getLast();
    }
}
