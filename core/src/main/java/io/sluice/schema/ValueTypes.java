package io.sluice.schema;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet.Field;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.json.Json;
import java.io.IOException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@link ValueType} of each Java type that a record component may have. */
final class ValueTypes {
    private ValueTypes() {}

    static ValueType of(AnnotatedType declared) {
        EncodedBy encodedBy = declared.getAnnotation(EncodedBy.class);
        if (encodedBy != null) return encodedBy(encodedBy.value());
        if (declared instanceof AnnotatedParameterizedType generic) return collection(generic);
        Class<?> type = (Class<?>) declared.getType();
        int bias = declared.isAnnotationPresent(PlusOne.class) ? 1 : 0;
        String number = bias == 0 ? "number" : "number + 1";
        if (declared.isAnnotationPresent(Fixed64.class))
            return new Numeric("int64", true, value -> (Long) value, bits -> bits);
        if (type == long.class || type == Long.class)
            return new Numeric(number, false, value -> (Long) value + bias, bits -> bits - bias);
        if (type == int.class || type == Integer.class)
            return new Numeric(number, false, value -> count((Integer) value + bias), bits -> count(bits) - bias);
        if (type == boolean.class || type == Boolean.class)
            return new Numeric("flag", false, value -> (Boolean) value ? 1 : 0, bits -> bits != 0);
        if (type == double.class || type == Double.class)
            return new Numeric(
                    "double", true, value -> Double.doubleToLongBits((Double) value), Double::longBitsToDouble);
        if (type == Duration.class)
            return new Numeric("milliseconds", false, value -> ((Duration) value).toMillis(), Duration::ofMillis);
        if (type.isEnum()) return choice(type.getEnumConstants());
        if (type == byte[].class) return new Bytes("bytes", new byte[0], (value, _) -> (byte[]) value, bytes -> bytes);
        if (declared.isAnnotationPresent(JsonText.class))
            return new Bytes("json", "", (value, out) -> out.jsonBytes((String) value), ValueTypes::text);
        if (type == String.class)
            return new Bytes("string", "", (value, out) -> out.utf8((String) value), ValueTypes::text);
        if (type == ObjectNode.class)
            return new Bytes("json", Json.object(), (value, out) -> out.jsonBytes(value.toString()), ValueTypes::tree);
        ValueType handWritten = handWritten(type);
        return handWritten != null ? handWritten : Records.typeOf(type);
    }

    private static int count(long value) {
        if (value < 0 || value > Integer.MAX_VALUE) throw new CorruptDataException("count out of range: " + value);
        return (int) value;
    }

    private static String text(byte[] utf8) {
        return new String(utf8, StandardCharsets.UTF_8);
    }

    private static ObjectNode tree(byte[] json) {
        try {
            if (Json.MAPPER.readTree(text(json)) instanceof ObjectNode object) return object;
        } catch (IOException e) {
            throw new CorruptDataException("a field's JSON is not readable: " + Json.complaint(e));
        }
        throw new CorruptDataException("a field's JSON is not an object");
    }

    private static ValueType choice(Object[] constants) {
        String name = Arrays.stream(constants)
                .map(constant -> ((Enum<?>) constant).name())
                .collect(Collectors.joining(" | ", "enum(", ")"));
        return new Numeric(name, false, value -> ((Enum<?>) value).ordinal(), bits -> {
            if (count(bits) >= constants.length) throw new CorruptDataException("unknown choice " + bits);
            return constants[(int) bits];
        });
    }

    private static ValueType collection(AnnotatedParameterizedType generic) {
        var type = ((ParameterizedType) generic.getType()).getRawType();
        AnnotatedType[] arguments = generic.getAnnotatedActualTypeArguments();
        ValueType first = of(arguments[0]);
        if (type == Optional.class) return new Maybe(first);
        if (type == List.class) return new Repeated(first, Collections::unmodifiableList);
        if (type == Set.class)
            return new Repeated(first, items -> Collections.unmodifiableSet(new LinkedHashSet<>(items)));
        if (type == SortedSet.class)
            return new Repeated(first, items -> Collections.unmodifiableSortedSet(new TreeSet<>(items)));
        if (type != Map.class && type != SortedMap.class)
            throw new IllegalArgumentException("a schema cannot have a " + type);
        return new Repeated(new Pair(first, of(arguments[1])), pairs -> {
            Map<Object, Object> map = new LinkedHashMap<>();
            for (Object pair : pairs) map.put(((Map.Entry<?, ?>) pair).getKey(), ((Map.Entry<?, ?>) pair).getValue());
            return type == Map.class
                    ? Collections.unmodifiableMap(map)
                    : Collections.unmodifiableSortedMap(new TreeMap<>(map));
        });
    }

    @SuppressWarnings("unchecked")
    private static ValueType encodedBy(Class<? extends Codec<?>> type) {
        var codec = (Codec<Object>) Reflection.construct(Reflection.constructor(type));
        return new HandWritten(type.getSimpleName(), codec::read, (value, out) -> {
            codec.write(value, out);
            return out;
        });
    }

    /** Null unless the type has {@code static readFrom(Decoder)} and {@code writeTo(Encoder)}. */
    private static @Nullable ValueType handWritten(Class<?> type) {
        Method reader = Reflection.method(type, "readFrom", Decoder.class);
        Method writer = Reflection.method(type, "writeTo", Encoder.class);
        if (reader == null || writer == null) return null;
        return new HandWritten(
                Reflection.nameOf(type),
                in -> Reflection.call(reader, null, in),
                (value, out) -> Reflection.call(writer, value, out));
    }

    private record HandWritten(String name, Function<Decoder, Object> reader, BiFunction<Object, Encoder, ?> writer)
            implements ValueType {
        @Override
        public void write(Object value, Encoder out) {
            var _ = writer.apply(value, out);
        }

        @Override
        public Object read(Decoder in) {
            return reader.apply(in);
        }
    }

    /** What fits in 64 bits, written as eight bytes if it is {@code fixed} and else as a varint. */
    private record Numeric(String name, boolean fixed, ToLongFunction<Object> toBits, LongFunction<Object> fromBits)
            implements ValueType {
        @Override
        public Object empty() {
            return fromBits.apply(0);
        }

        @Override
        public void write(Object value, Encoder out) {
            if (fixed) out.fixedLong(toBits.applyAsLong(value));
            else out.number(toBits.applyAsLong(value));
        }

        @Override
        public Object read(Decoder in) {
            return fromBits.apply(fixed ? in.fixedLong() : in.number());
        }

        @Override
        public void addValue(Object value, Field.Builder field, Encoder parent) {
            if (fixed) field.addFixed64(toBits.applyAsLong(value));
            else field.addVarint(toBits.applyAsLong(value));
        }

        @Override
        public List<Object> values(Field field, Decoder parent) {
            return (fixed ? field.getFixed64List() : field.getVarintList())
                    .stream().map(fromBits::apply).toList();
        }
    }

    /** What is written as a length and that many bytes. */
    private record Bytes(
            String name, Object empty, BiFunction<Object, Encoder, byte[]> toBytes, Function<byte[], Object> fromBytes)
            implements ValueType {
        @Override
        public void write(Object value, Encoder out) {
            out.bytes(toBytes.apply(value, out));
        }

        @Override
        public Object read(Decoder in) {
            return fromBytes.apply(in.bytes());
        }

        @Override
        public void addValue(Object value, Field.Builder field, Encoder parent) {
            field.addLengthDelimited(ByteString.copyFrom(toBytes.apply(value, parent)));
        }

        @Override
        public List<Object> values(Field field, Decoder parent) {
            return field.getLengthDelimitedList().stream()
                    .map(bytes -> fromBytes.apply(bytes.toByteArray()))
                    .toList();
        }
    }

    /** An {@link Optional}, for the places that cannot hold a null. */
    private record Maybe(ValueType content) implements ValueType {
        @Override
        public String name() {
            return "optional " + content.name();
        }

        @Override
        public Object empty() {
            return Optional.empty();
        }

        @Override
        public List<ValueType> parts() {
            return List.of(content);
        }

        @Override
        public void write(Object value, Encoder out) {
            out.optional(((Optional<?>) value).orElse(null), content::write);
        }

        @Override
        public Object read(Decoder in) {
            return Optional.ofNullable(in.optional(content::read));
        }
    }

    /** An entry of a map. */
    private record Pair(ValueType key, ValueType value) implements ValueType {
        @Override
        public String name() {
            return "(" + key.name() + ", " + value.name() + ")";
        }

        @Override
        public List<ValueType> parts() {
            return List.of(key, value);
        }

        @Override
        public void write(Object pair, Encoder out) {
            key.write(((Map.Entry<?, ?>) pair).getKey(), out);
            value.write(((Map.Entry<?, ?>) pair).getValue(), out);
        }

        @Override
        public Object read(Decoder in) {
            return Map.entry(key.read(in), value.read(in));
        }
    }

    /** A collection or a map: a count and the items in a fixed part, and a repeated field among the tagged ones. */
    private record Repeated(ValueType item, Function<List<Object>, Object> collector) implements ValueType {
        @Override
        public String name() {
            return "list of " + item.name();
        }

        @Override
        public Object empty() {
            return collector.apply(List.of());
        }

        @Override
        public List<ValueType> parts() {
            return List.of(item);
        }

        @Override
        public void write(Object value, Encoder out) {
            out.list(items(value), item::write);
        }

        @Override
        public Object read(Decoder in) {
            return collector.apply(in.list(item::read));
        }

        @Override
        public void writeField(Object value, Field.Builder field, Encoder parent) {
            for (Object each : items(value)) item.addValue(each, field, parent);
        }

        @Override
        public @Nullable Object readField(Field field, Decoder parent) {
            List<Object> items = item.values(field, parent);
            return items.isEmpty() ? null : collector.apply(items);
        }

        private static Collection<?> items(Object value) {
            return value instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) value;
        }
    }
}
