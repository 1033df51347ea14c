package io.sluice.script.runtime;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Conversions of a {@code def}. Those named {@code as} only widen, and those named {@code to} are a script's explicit casts. */
public final class Casts {
    private Casts() {}

    public static boolean asBoolean(@Nullable Object value) {
        if (value instanceof Boolean flag) return flag;
        throw refusal(value, "boolean");
    }

    public static byte asByte(@Nullable Object value) {
        if (value instanceof Byte number) return number;
        throw refusal(value, "byte");
    }

    public static short asShort(@Nullable Object value) {
        if (value instanceof Short number) return number;
        if (value instanceof Byte number) return number;
        throw refusal(value, "short");
    }

    public static char asChar(@Nullable Object value) {
        if (value instanceof Character character) return character;
        throw refusal(value, "char");
    }

    public static int asInt(@Nullable Object value) {
        return value instanceof Integer number ? number : small(value, "int");
    }

    public static long asLong(@Nullable Object value) {
        if (value instanceof Long number) return number;
        return value instanceof Integer number ? number : rareLong(value);
    }

    private static long rareLong(@Nullable Object value) {
        return value instanceof BigInteger big ? fitted(big, Long.SIZE, "long") : small(value, "long");
    }

    public static float asFloat(@Nullable Object value) {
        if (value instanceof Float number) return number;
        if (value instanceof Long || value instanceof BigInteger) return ((Number) value).floatValue();
        return (float) (value instanceof Integer number ? number : small(value, "float"));
    }

    public static double asDouble(@Nullable Object value) {
        if (value instanceof Double number) return number;
        if (value instanceof Long number) return number.doubleValue();
        if (value instanceof Integer number) return number;
        return value instanceof Number number ? number.doubleValue() : small(value, "double");
    }

    private static int small(@Nullable Object value, String wanted) {
        if (value instanceof Short number) return number;
        if (value instanceof Byte number) return number;
        if (value instanceof Character character) return character;
        if (value instanceof BigInteger big) return (int) fitted(big, Integer.SIZE, wanted);
        throw refusal(value, wanted);
    }

    /** Painless would drop the high bits in silence. */
    private static long fitted(BigInteger big, int bits, String wanted) {
        if (big.bitLength() < bits) return big.longValue();
        throw new ArithmeticException(
                "[" + big + "] is too large for [" + wanted + "]. Use its doubleValue() or longValue()");
    }

    public static boolean toBoolean(@Nullable Object value) {
        return asBoolean(value);
    }

    public static byte toByte(@Nullable Object value) {
        return (byte) toInt(value);
    }

    public static short toShort(@Nullable Object value) {
        return (short) toInt(value);
    }

    public static char toChar(@Nullable Object value) {
        if (!(value instanceof String text)) return (char) toInt(value);
        if (text.length() == 1) return text.charAt(0);
        throw new ClassCastException("cannot cast a String of " + text.length() + " characters to char");
    }

    public static int toInt(@Nullable Object value) {
        return value instanceof Number number && !(value instanceof BigInteger) ? number.intValue() : asInt(value);
    }

    public static long toLong(@Nullable Object value) {
        return value instanceof Number number && !(value instanceof BigInteger) ? number.longValue() : asLong(value);
    }

    public static float toFloat(@Nullable Object value) {
        return value instanceof Number number ? number.floatValue() : asFloat(value);
    }

    public static double toDouble(@Nullable Object value) {
        return value instanceof Number number ? number.doubleValue() : asDouble(value);
    }

    public static @Nullable String toText(@Nullable Object value) {
        return value instanceof Character character ? character.toString() : (String) value;
    }

    /** For a class that may have a {@link StandIn}. */
    public static boolean isInstance(@Nullable Object value, Class<?> type) {
        return value instanceof StandIn own ? type.isAssignableFrom(own.standsFor()) : type.isInstance(value);
    }

    public static @Nullable Object requireInstance(@Nullable Object value, Class<?> type) {
        if (value == null || isInstance(value, type)) return value;
        throw refusal(value, type.getSimpleName());
    }

    /** As in OpenSearch, {@code x += y} leaves a number with the type that it had. */
    public static @Nullable Object toTypeOf(@Nullable Object result, @Nullable Object old) {
        if (old == null || result == null || result.getClass() == old.getClass()) return result;
        return switch (old) {
            case Integer _ -> toInt(result);
            case Long _ -> toLong(result);
            case Float _ -> toFloat(result);
            case Double _ -> toDouble(result);
            case Short _ -> toShort(result);
            case Byte _ -> toByte(result);
            case Character _ -> toChar(result);
            default -> throw refusal(result, nameOf(old));
        };
    }

    static RuntimeException refusal(@Nullable Object value, String wanted) {
        return value == null
                ? new NullPointerException("cannot use null as [" + wanted + "]")
                : new ClassCastException("cannot implicitly cast def [" + nameOf(value) + "] to " + wanted);
    }

    public static String nameOf(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case List<?> _ -> "List";
            case Map<?, ?> _ -> "Map";
            default -> value.getClass().getSimpleName();
        };
    }
}
