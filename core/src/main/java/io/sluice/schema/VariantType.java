package io.sluice.schema;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.UnknownFieldException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A sealed interface of records. A value is its variant's {@link Tag}, and then the record. A reader refuses an unknown variant. */
final class VariantType implements ValueType {
    private final String name;
    private final SortedMap<Integer, RecordType> variants = new TreeMap<>();

    VariantType(Class<?> type) {
        if (!type.isSealed()) throw new IllegalArgumentException("a schema cannot have a " + type);
        name = Reflection.nameOf(type);
        for (Class<?> variant : type.getPermittedSubclasses()) {
            Tag tag = variant.getAnnotation(Tag.class);
            if (tag == null || variants.put(tag.value(), (RecordType) Records.typeOf(variant)) != null)
                throw new IllegalArgumentException(variant + " needs a tag of its own");
        }
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public List<ValueType> parts() {
        return List.copyOf(variants.values());
    }

    @Override
    public void write(Object value, Encoder out) {
        Records.typeOf(value.getClass()).write(value, out);
    }

    @Override
    public Object read(Decoder in) {
        int tag = in.count();
        RecordType variant = variants.get(tag);
        if (variant == null) throw new UnknownFieldException("a " + name + " is of the kind " + tag);
        return variant.readAfterVariant(in);
    }

    /** The schema, as docs/internals/schemas.md has it. */
    @Override
    public String toString() {
        return variants.entrySet().stream()
                .map(variant ->
                        "  " + variant.getKey() + ": " + variant.getValue().name() + "\n")
                .collect(Collectors.joining("", name + " is one of\n", ""));
    }
}
