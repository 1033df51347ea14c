package io.sluice.search.syntax;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sort values and bucket keys: null, {@link Long}, {@link BigInteger} (above every long), {@link Float}, {@link Double} or {@link String}. They compare as
 * Lucene compares them within a shard, and numbers of different types compare as the decimals that a client is shown. So a float's 9.99 equals a
 * double's, and a sort value that comes back as text still has its exact place.
 */
public final class Scalars {
    private enum Tag {
        NULL,
        LONG,
        FLOAT,
        DOUBLE,
        STRING,
        BIG
    }

    private static final Tag[] TAGS = Tag.values();

    private Scalars() {}

    public static int compare(Object left, Object right) {
        if (left instanceof Long a && right instanceof Long b) return Long.compare(a, b);
        if (left instanceof Float a && right instanceof Float b) return Float.compare(a, b);
        if (left instanceof Double a && right instanceof Double b) return Double.compare(a, b);
        if (left instanceof Number a && right instanceof Number b) {
            double nearest = nearestDouble(a);
            int order = Double.compare(nearest, nearestDouble(b));
            return order != 0 || !Double.isFinite(nearest) ? order : decimal(a).compareTo(decimal(b));
        }
        if (left instanceof String a && right instanceof String b) return compareCodePoints(a, b);
        throw mixedTypes();
    }

    /** The double that is nearest to the number's text. */
    public static double nearestDouble(Number number) {
        return number instanceof Float ? Double.parseDouble(number.toString()) : number.doubleValue();
    }

    /** A finite number's text. */
    public static BigDecimal decimal(Number number) {
        return new BigDecimal(number.toString());
    }

    /** The same object for all numbers that compare as equal. */
    public static Object canonical(Number number) {
        Double nearest = nearestDouble(number);
        if (nearest.isInfinite() || nearest != Math.rint(nearest) || nearest.equals(-0.0)) return nearest;
        BigInteger whole = decimal(number).toBigInteger();
        if (whole.bitLength() < Long.SIZE) return whole.longValue();
        return whole.signum() > 0 && whole.bitLength() == Long.SIZE ? whole : nearest;
    }

    /** Scores that overflow are all equal, so the order of their hits would mean nothing. */
    public static float finiteScore(float score) {
        if (!Float.isInfinite(score)) return score;
        throw SluiceException.illegalArgument(
                "a score is over " + Float.MAX_VALUE + ". Use smaller boosts and weights");
    }

    public static SluiceException mixedTypes() {
        return SluiceException.illegalArgument(
                "cannot sort or group by a field that is a keyword in one index and a number in another");
    }

    /** The order of UTF-8 bytes, which {@link String#compareTo} breaks above the surrogates. */
    private static int compareCodePoints(String left, String right) {
        for (int i = 0; i < Math.min(left.length(), right.length()); i++) {
            if (left.charAt(i) != right.charAt(i)) return Integer.compare(left.codePointAt(i), right.codePointAt(i));
        }
        return Integer.compare(left.length(), right.length());
    }

    /** A key that equals the same number from a whole-number field. As in a query, -0.0 is not that 0. */
    public static Object key(double value) {
        if (Double.compare(value, (double) (long) value) == 0 && Math.abs(value) < 0x1p53) return (long) value;
        return value;
    }

    public static void write(@Nullable Object value, Encoder out) {
        switch (value) {
            case null -> out.number(Tag.NULL.ordinal());
            case Long number -> out.number(Tag.LONG.ordinal()).number(number);
            case BigInteger number -> out.number(Tag.BIG.ordinal()).fixedLong(number.longValue());
            case Float number -> out.number(Tag.FLOAT.ordinal()).fixedInt(Float.floatToIntBits(number));
            case Double number -> writeDouble(number, out.number(Tag.DOUBLE.ordinal()));
            default -> out.number(Tag.STRING.ordinal()).string((String) value);
        }
    }

    public static @Nullable Object read(Decoder in) {
        return switch (in.choice(TAGS)) {
            case NULL -> null;
            case LONG -> in.number();
            case FLOAT -> Float.intBitsToFloat(in.fixedInt());
            case DOUBLE -> readDouble(in);
            case STRING -> in.string();
            case BIG -> new BigInteger(Long.toUnsignedString(in.fixedLong()));
        };
    }

    public static void writeDouble(double value, Encoder out) {
        out.fixedLong(Double.doubleToLongBits(value));
    }

    public static double readDouble(Decoder in) {
        return Double.longBitsToDouble(in.fixedLong());
    }

    public static void render(@Nullable Object value, JsonGenerator json) throws IOException {
        switch (value) {
            case null -> json.writeNull();
            case Long number -> json.writeNumber(number);
            case BigInteger number -> json.writeNumber(number);
            case Float number -> json.writeNumber(number);
            case Double number -> json.writeNumber(number);
            default -> json.writeString((String) value);
        }
    }
}
