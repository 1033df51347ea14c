package io.sluice.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Map;
import java.util.function.Function;

/** A tree of valid JSON whose numbers keep their text. No number type holds them all: an exponent may not even fit an int. */
public final class ExactTree {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    /** An answer may hold a document of any depth, and a name twice. */
    private static final JsonFactory LENIENT = new JsonFactory();

    private ExactTree() {}

    public static JsonNode of(byte[] json) {
        return of(json, text -> NODES.rawValueNode(new RawValue(text)));
    }

    /** For reading values as a field does, which is from their text. */
    public static JsonNode withDecimalsAsText(byte[] json) {
        return of(json, NODES::textNode);
    }

    private static JsonNode of(byte[] json, Function<String, JsonNode> decimals) {
        try (JsonParser parser = LENIENT.createParser(json)) {
            parser.nextToken();
            return read(parser, decimals);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Whether two values differ only in spacing, escapes, the order of keys, and the spelling of equal decimals. It builds no
     * tree of an array or an object, which can take fifty times their text.
     */
    public static boolean saySame(RawJson one, RawJson other) {
        if (one.sameBytes(other)) return true;
        if (one.isArray() || other.isArray())
            return one.isArray() && other.isArray() && one.elementsMatch(other, ExactTree::saySame);
        if (one.isObject() || other.isObject())
            return one.isObject() && other.isObject() && saySame(one.members(), other.members());
        return one.tree().equals(other.tree())
                && of(one.toBytes()).equals((a, b) -> a.equals(b) || areOneNumber(a, b) ? 0 : 1, of(other.toBytes()));
    }

    private static boolean saySame(Map<String, RawJson> one, Map<String, RawJson> other) {
        if (one.size() != other.size()) return false;
        for (Map.Entry<String, RawJson> member : one.entrySet()) {
            RawJson value = other.get(member.getKey());
            if (value == null || !saySame(member.getValue(), value)) return false;
        }
        return true;
    }

    private static boolean areOneNumber(JsonNode a, JsonNode b) {
        try {
            return a instanceof POJONode first
                    && b instanceof POJONode second
                    && decimal(first).compareTo(decimal(second)) == 0;
        } catch (NumberFormatException hugeExponent) {
            return false;
        }
    }

    private static BigDecimal decimal(POJONode number) {
        return new BigDecimal(((RawValue) number.getPojo()).rawValue().toString());
    }

    private static JsonNode read(JsonParser parser, Function<String, JsonNode> decimals) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                ObjectNode object = NODES.objectNode();
                while (parser.nextValue() != JsonToken.END_OBJECT)
                    object.set(parser.currentName(), read(parser, decimals));
                yield object;
            }
            case START_ARRAY -> {
                ArrayNode array = NODES.arrayNode();
                while (parser.nextToken() != JsonToken.END_ARRAY) array.add(read(parser, decimals));
                yield array;
            }
            case VALUE_NUMBER_FLOAT -> decimals.apply(parser.getText());
            case VALUE_NUMBER_INT ->
                parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                        ? NODES.numberNode(parser.getBigIntegerValue())
                        : NODES.numberNode(parser.getLongValue());
            case VALUE_STRING -> NODES.textNode(parser.getText());
            case VALUE_NULL -> NODES.nullNode();
            default -> NODES.booleanNode(parser.getBooleanValue());
        };
    }
}
