package io.sluice.schema;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One component of a record, as its annotations describe it.
 *
 * @param index its place among the constructor's parameters
 * @param number its field number on the wire, or 0 in the fixed part
 * @param since the first format version that has it
 */
record Component(
        int index, Method accessor, ValueType type, boolean nullable, int number, boolean appended, int since) {
    /** Added to the tag of a critical field, so that a reader can tell one without knowing it. */
    static final int CRITICAL = 1000;

    static Component of(int index, RecordComponent declared) {
        Tag tag = declared.getAnnotation(Tag.class);
        if (tag != null && (tag.value() < 1 || tag.value() >= CRITICAL))
            throw new IllegalArgumentException("the tag of " + declared + " must be from 1 to " + (CRITICAL - 1));
        Since since = declared.getAnnotation(Since.class);
        Method accessor = declared.getAccessor();
        accessor.setAccessible(true);
        return new Component(
                index,
                accessor,
                ValueTypes.of(declared.getAnnotatedType()),
                declared.getAnnotatedType().isAnnotationPresent(Nullable.class),
                tag == null ? 0 : tag.value() + (tag.critical() ? CRITICAL : 0),
                declared.isAnnotationPresent(Appended.class),
                since == null ? 0 : since.value());
    }

    boolean isCritical() {
        return number >= CRITICAL;
    }

    @Nullable
    Object valueIn(Object record) {
        return Reflection.call(accessor, record);
    }

    /** Whether the record's value differs from what an absent field reads as. */
    boolean isSetIn(Object record) {
        Object value = valueIn(record);
        return nullable ? value != null : !Objects.deepEquals(value, type.empty());
    }

    boolean mayBeAbsent() {
        return nullable || type.empty() != null;
    }

    @Nullable
    Object whenAbsent() {
        if (!mayBeAbsent()) throw new CorruptDataException("the field " + name() + " is missing");
        return nullable ? null : type.empty();
    }

    void writeFixed(Object record, Encoder out) {
        if (out.version() < since) return;
        if (nullable) out.optional(valueIn(record), type::write);
        else writeBare(record, out);
    }

    /** With no flag, so the value must not be null. */
    void writeBare(Object record, Encoder out) {
        type.write(Objects.requireNonNull(valueIn(record), accessor::toString), out);
    }

    @Nullable
    Object readFixed(Decoder in) {
        if (in.format() < since) return whenAbsent();
        return nullable ? in.optional(type::read) : type.read(in);
    }

    String name() {
        return Reflection.nameOf(accessor.getDeclaringClass()) + "." + accessor.getName();
    }

    /** Its line of the schema. */
    @Override
    public String toString() {
        return (number == 0 ? "" : number + ": ")
                + (nullable ? "optional " : "") + type.name() + " " + accessor.getName()
                + (since > 0 ? ", from format " + since : "")
                + (appended ? ", appended before format 6" : "");
    }
}
