package io.sluice.script.runtime;

import static io.sluice.script.runtime.Casts.asDouble;
import static io.sluice.script.runtime.Casts.asFloat;
import static io.sluice.script.runtime.Casts.asInt;
import static io.sluice.script.runtime.Casts.asLong;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * The operators for a {@code def}. Two numbers are widened as in Java. As in Painless an {@code unsigned_long}, which is a
 * {@link BigInteger}, counts as an int. But it never loses bits: it is compared exactly, and arithmetic fails if it does not fit.
 */
public final class Arithmetic {
    private static final int INT = 0;
    private static final int LONG = 1;
    private static final int FLOAT = 2;
    private static final int DOUBLE = 3;
    private static final int NO_NUMBER = 4;

    /** Only in comparisons. */
    private static final int BIG = 5;

    private Arithmetic() {}

    private static int width(@Nullable Object value) {
        if (value instanceof Integer) return INT;
        if (value instanceof Double) return DOUBLE;
        if (value instanceof Long) return LONG;
        return rareWidth(value);
    }

    private static int rareWidth(@Nullable Object value) {
        if (value instanceof Float) return FLOAT;
        return value instanceof Short
                        || value instanceof Byte
                        || value instanceof Character
                        || value instanceof BigInteger
                ? INT
                : NO_NUMBER;
    }

    private static int width(@Nullable Object a, @Nullable Object b) {
        return Math.max(width(a), width(b));
    }

    private static int comparedWidth(@Nullable Object a, @Nullable Object b) {
        int width = width(a, b);
        return width <= LONG && (a instanceof BigInteger || b instanceof BigInteger) ? BIG : width;
    }

    private static BigInteger asBig(@Nullable Object whole) {
        return whole instanceof BigInteger big ? big : BigInteger.valueOf(asLong(whole));
    }

    public static Object add(@Nullable Object a, @Nullable Object b, Run run) {
        return switch (width(a, b)) {
            case INT -> asInt(a) + asInt(b);
            case LONG -> asLong(a) + asLong(b);
            case FLOAT -> asFloat(a) + asFloat(b);
            case DOUBLE -> asDouble(a) + asDouble(b);
            default -> join(a, b, run);
        };
    }

    private static String join(@Nullable Object a, @Nullable Object b, Run run) {
        if (a instanceof String || b instanceof String) return Texts.join(a, b, run);
        throw refusal("+", a, b);
    }

    public static Object subtract(@Nullable Object a, @Nullable Object b) {
        return switch (width(a, b)) {
            case INT -> asInt(a) - asInt(b);
            case LONG -> asLong(a) - asLong(b);
            case FLOAT -> asFloat(a) - asFloat(b);
            case DOUBLE -> asDouble(a) - asDouble(b);
            default -> throw refusal("-", a, b);
        };
    }

    public static Object multiply(@Nullable Object a, @Nullable Object b) {
        return switch (width(a, b)) {
            case INT -> asInt(a) * asInt(b);
            case LONG -> asLong(a) * asLong(b);
            case FLOAT -> asFloat(a) * asFloat(b);
            case DOUBLE -> asDouble(a) * asDouble(b);
            default -> throw refusal("*", a, b);
        };
    }

    public static Object divide(@Nullable Object a, @Nullable Object b) {
        return switch (width(a, b)) {
            case INT -> asInt(a) / asInt(b);
            case LONG -> asLong(a) / asLong(b);
            case FLOAT -> asFloat(a) / asFloat(b);
            case DOUBLE -> asDouble(a) / asDouble(b);
            default -> throw refusal("/", a, b);
        };
    }

    public static Object remainder(@Nullable Object a, @Nullable Object b) {
        return switch (width(a, b)) {
            case INT -> asInt(a) % asInt(b);
            case LONG -> asLong(a) % asLong(b);
            case FLOAT -> asFloat(a) % asFloat(b);
            case DOUBLE -> asDouble(a) % asDouble(b);
            default -> throw refusal("%", a, b);
        };
    }

    public static Object and(@Nullable Object a, @Nullable Object b) {
        return switch (width(a, b)) {
            case INT -> asInt(a) & asInt(b);
            case LONG -> asLong(a) & asLong(b);
            default -> Boolean.logicalAnd(Casts.asBoolean(a), Casts.asBoolean(b));
        };
    }

    public static Object or(@Nullable Object a, @Nullable Object b) {
        return switch (width(a, b)) {
            case INT -> asInt(a) | asInt(b);
            case LONG -> asLong(a) | asLong(b);
            default -> Boolean.logicalOr(Casts.asBoolean(a), Casts.asBoolean(b));
        };
    }

    public static Object xor(@Nullable Object a, @Nullable Object b) {
        return switch (width(a, b)) {
            case INT -> asInt(a) ^ asInt(b);
            case LONG -> asLong(a) ^ asLong(b);
            default -> Casts.asBoolean(a) ^ Casts.asBoolean(b);
        };
    }

    public static boolean less(@Nullable Object a, @Nullable Object b) {
        return switch (comparedWidth(a, b)) {
            case INT -> asInt(a) < asInt(b);
            case LONG -> asLong(a) < asLong(b);
            case FLOAT -> asFloat(a) < asFloat(b);
            case DOUBLE -> asDouble(a) < asDouble(b);
            case BIG -> asBig(a).compareTo(asBig(b)) < 0;
            default -> throw refusal("<", a, b);
        };
    }

    public static boolean lessOrEqual(@Nullable Object a, @Nullable Object b) {
        return switch (comparedWidth(a, b)) {
            case INT -> asInt(a) <= asInt(b);
            case LONG -> asLong(a) <= asLong(b);
            case FLOAT -> asFloat(a) <= asFloat(b);
            case DOUBLE -> asDouble(a) <= asDouble(b);
            case BIG -> asBig(a).compareTo(asBig(b)) <= 0;
            default -> throw refusal("<=", a, b);
        };
    }

    public static boolean greater(@Nullable Object a, @Nullable Object b) {
        return switch (comparedWidth(a, b)) {
            case INT -> asInt(a) > asInt(b);
            case LONG -> asLong(a) > asLong(b);
            case FLOAT -> asFloat(a) > asFloat(b);
            case DOUBLE -> asDouble(a) > asDouble(b);
            case BIG -> asBig(a).compareTo(asBig(b)) > 0;
            default -> throw refusal(">", a, b);
        };
    }

    public static boolean greaterOrEqual(@Nullable Object a, @Nullable Object b) {
        return switch (comparedWidth(a, b)) {
            case INT -> asInt(a) >= asInt(b);
            case LONG -> asLong(a) >= asLong(b);
            case FLOAT -> asFloat(a) >= asFloat(b);
            case DOUBLE -> asDouble(a) >= asDouble(b);
            case BIG -> asBig(a).compareTo(asBig(b)) >= 0;
            default -> throw refusal(">=", a, b);
        };
    }

    public static boolean equal(@Nullable Object a, @Nullable Object b, Run run) {
        return switch (comparedWidth(a, b)) {
            case INT -> asInt(a) == asInt(b);
            case LONG -> asLong(a) == asLong(b);
            case FLOAT -> asFloat(a) == asFloat(b);
            case DOUBLE -> asDouble(a) == asDouble(b);
            case BIG -> asBig(a).compareTo(asBig(b)) == 0;
            default -> ScriptValues.same(a, b, run);
        };
    }

    public static Object shiftLeft(@Nullable Object a, @Nullable Object b) {
        if (a instanceof Long whole) return whole << (int) asLong(b);
        return asInt(a) << (int) asLong(b);
    }

    public static Object shiftRight(@Nullable Object a, @Nullable Object b) {
        if (a instanceof Long whole) return whole >> (int) asLong(b);
        return asInt(a) >> (int) asLong(b);
    }

    public static Object shiftUnsigned(@Nullable Object a, @Nullable Object b) {
        if (a instanceof Long whole) return whole >>> (int) asLong(b);
        return asInt(a) >>> (int) asLong(b);
    }

    private static RuntimeException refusal(String operator, @Nullable Object a, @Nullable Object b) {
        String reason = "Cannot apply [" + operator + "] operation to types [" + Casts.nameOf(a) + "] and ["
                + Casts.nameOf(b) + "].";
        return a == null || b == null ? new NullPointerException(reason) : new ClassCastException(reason);
    }
}
