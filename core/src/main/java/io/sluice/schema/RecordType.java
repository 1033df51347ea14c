package io.sluice.schema;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.binary.UnknownFieldException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record: its fixed part, and then its tagged fields as a length and a Protocol Buffers message. */
final class RecordType implements ValueType {
    private static final byte[] NO_FIELDS = {};

    private final String name;
    private final Constructor<?> constructor;

    /** Its number among the variants of a sealed interface, which is written first. */
    private final @Nullable Tag variant;

    private final List<Component> fixed = new ArrayList<>();
    private final List<Component> tagged = new ArrayList<>();
    private final List<Component> appended;
    private @Nullable Method unknownAccessor;
    private int unknownIndex = -1;

    /** No format before 6 has this record, so it has tagged fields whatever surrounds it. */
    private final boolean onlyTagged;

    private final @Nullable Object empty;

    RecordType(Class<?> type) {
        name = Reflection.nameOf(type);
        variant = type.getAnnotation(Tag.class);
        RecordComponent[] declared = type.getRecordComponents();
        constructor = Reflection.constructor(
                type, Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
        for (int index = 0; index < declared.length; index++) {
            if (declared[index].getType() == UnknownFields.class) {
                unknownAccessor = Reflection.method(type, declared[index].getName());
                unknownIndex = index;
                continue;
            }
            Component component = Component.of(index, declared[index]);
            (component.number() == 0 ? fixed : tagged).add(component);
        }
        if (tagged.stream()
                        .map(it -> it.number() % Component.CRITICAL)
                        .distinct()
                        .count()
                < tagged.size()) throw new IllegalArgumentException(name + " uses a tag twice");
        appended = tagged.stream().filter(Component::appended).toList();
        onlyTagged = declared.length > 0 && fixed.isEmpty() && appended.isEmpty();
        empty = makeEmpty();
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public @Nullable Object empty() {
        return empty;
    }

    @Override
    public List<ValueType> parts() {
        return components().map(Component::type).toList();
    }

    @Override
    public void write(Object record, Encoder out) {
        writeFixed(record, out);
        if (onlyTagged || out.hasTaggedFields()) out.bytes(taggedFields(record, out));
        else writeWithoutTags(record, out);
    }

    @Override
    public Object read(Decoder in) {
        return readAfterVariant(requireVariant(in));
    }

    /** For a caller that has read the variant's number. */
    Object readAfterVariant(Decoder in) {
        @Nullable Object[] values = readFixed(in);
        if (onlyTagged || in.hasTaggedFields()) return withTaggedFields(values, in.bytes(), in);
        for (Component component : tagged) {
            boolean present = component.appended() && in.remaining() > 0;
            values[component.index()] = present ? component.type().read(in) : component.whenAbsent();
        }
        return Reflection.construct(constructor, values);
    }

    /** The field has a length already, so a record with no fixed part is an ordinary embedded message. */
    @Override
    public void addValue(Object record, Field.Builder field, Encoder parent) {
        Encoder out = parent.forField();
        writeFixed(record, out);
        byte[] fields = taggedFields(record, out);
        field.addLengthDelimited(
                ByteString.copyFrom(out.raw(fields, 0, fields.length).toBytes()));
    }

    @Override
    public List<Object> values(Field field, Decoder parent) {
        return field.getLengthDelimitedList().stream()
                .map(bytes -> requireVariant(parent.forField(bytes.toByteArray())))
                .map(in -> withTaggedFields(readFixed(in), in.rest(), in))
                .toList();
    }

    private void writeFixed(Object record, Encoder out) {
        if (variant != null) out.number(variant.value());
        for (Component component : fixed) component.writeFixed(record, out);
    }

    private Decoder requireVariant(Decoder in) {
        if (variant != null && in.count() != variant.value())
            throw new CorruptDataException("a " + name + " was expected");
        return in;
    }

    private byte[] taggedFields(Object record, Encoder out) {
        UnknownFields unknown =
                unknownAccessor == null ? UnknownFields.NONE : (UnknownFields) Reflection.call(unknownAccessor, record);
        UnknownFieldSet.Builder fields = unknown.equals(UnknownFields.NONE) ? null : unknown.fields().toBuilder();
        for (Component component : tagged) {
            if (!component.isSetIn(record)) continue;
            Field.Builder field = Field.newBuilder();
            component.type().writeField(Objects.requireNonNull(component.valueIn(record), name), field, out);
            if (fields == null) fields = UnknownFieldSet.newBuilder();
            fields.addField(component.number(), field.build());
        }
        return fields == null ? NO_FIELDS : fields.build().toByteArray();
    }

    private void writeWithoutTags(Object record, Encoder out) {
        for (Component component : tagged) {
            if (component.appended() || !component.isSetIn(record)) continue;
            if (out.version() >= Formats.FIRST_TAGGED)
                throw new IllegalStateException(component.name() + " needs an encoder that has written its version");
            if (component.isCritical()) throw Formats.needsLevel(Formats.TAGGED_LEVEL, component.name());
        }
        int count = appended.size();
        while (count > 0 && !appended.get(count - 1).isSetIn(record)) count--;
        for (Component component : appended.subList(0, count)) component.writeBare(record, out);
    }

    private @Nullable Object[] readFixed(Decoder in) {
        @Nullable Object[] values = newValues();
        for (Component component : fixed) values[component.index()] = component.readFixed(in);
        return values;
    }

    private Object withTaggedFields(@Nullable Object[] values, byte[] bytes, Decoder in) {
        UnknownFieldSet fields = bytes.length == 0 ? UnknownFields.NONE.fields() : parse(bytes);
        for (Component component : tagged) {
            if (!fields.hasField(component.number())) {
                values[component.index()] = component.whenAbsent();
                continue;
            }
            Object value = component.type().readField(fields.getField(component.number()), in);
            if (value == null) throw new CorruptDataException("the field " + component.name() + " has the wrong type");
            values[component.index()] = value;
        }
        if (bytes.length > 0) keepUnknown(fields, values, in.isStored());
        return Reflection.construct(constructor, values);
    }

    private void keepUnknown(UnknownFieldSet fields, @Nullable Object[] values, boolean stored) {
        UnknownFieldSet.Builder unknown = UnknownFieldSet.newBuilder();
        fields.asMap().forEach((number, field) -> {
            if (tagged.stream().anyMatch(component -> component.number() == number)) return;
            if (number >= Component.CRITICAL || (stored && unknownIndex < 0))
                throw new UnknownFieldException("a " + name + " has the field " + number);
            unknown.addField(number, field);
        });
        if (unknownIndex >= 0) values[unknownIndex] = new UnknownFields(unknown.build());
    }

    private UnknownFieldSet parse(byte[] bytes) {
        try {
            return UnknownFieldSet.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new CorruptDataException("the tagged fields of a " + name + " are not readable: " + e.getMessage());
        }
    }

    private @Nullable Object makeEmpty() {
        if (!components().allMatch(Component::mayBeAbsent)) return null;
        @Nullable Object[] values = newValues();
        components().forEach(component -> values[component.index()] = component.whenAbsent());
        try {
            return Reflection.construct(constructor, values);
        } catch (RuntimeException _) {
            // The constructor refuses the defaults, so a field of this type is always written.
            return null;
        }
    }

    private @Nullable Object[] newValues() {
        @Nullable Object[] values = new Object[constructor.getParameterCount()];
        if (unknownIndex >= 0) values[unknownIndex] = UnknownFields.NONE;
        return values;
    }

    private Stream<Component> components() {
        return Stream.concat(fixed.stream(), tagged.stream());
    }

    /** The schema, as docs/internals/schemas.md has it. */
    @Override
    public String toString() {
        return components()
                .map(component -> "  " + component + "\n")
                .collect(Collectors.joining("", name + (unknownIndex < 0 ? "\n" : ", keeps unknown fields\n"), ""));
    }
}
