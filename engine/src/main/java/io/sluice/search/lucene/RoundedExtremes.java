package io.sluice.search.lucene;

import io.sluice.search.syntax.Scalars;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The extremes of the whole types stand for no value, and a client that reads every number as a double, as JavaScript does, sends them
 * back rounded. Another index may hold just that rounded number. So such a value is shown as text that no client's double turns into, and
 * every other form of the number means the extreme.
 */
final class RoundedExtremes {
    private record Extreme(Number exact, Double rounded, String textOfRounded) {
        Extreme(Number exact) {
            this(
                    exact,
                    exact.doubleValue(),
                    Scalars.decimal(exact.doubleValue()).toPlainString() + ".0");
        }

        boolean roundsTo(Number number) {
            return number.doubleValue() == rounded && Scalars.compare(number, rounded) == 0;
        }
    }

    private static final List<Extreme> EXTREMES = List.of(
            new Extreme(Long.MIN_VALUE),
            new Extreme(Long.MAX_VALUE),
            new Extreme(BigInteger.ONE.shiftLeft(Long.SIZE).subtract(BigInteger.ONE)));

    private RoundedExtremes() {}

    /** A sort value as a client is to send it back. */
    static @Nullable Object shown(@Nullable Object value) {
        if (!(value instanceof Number number)) return value;
        for (Extreme extreme : EXTREMES) {
            if (extreme.roundsTo(number)) return extreme.textOfRounded();
        }
        return value;
    }

    /** What a client means by a number that it wrote with that text. */
    static Number meant(Number number, String text) {
        for (Extreme extreme : EXTREMES) {
            if (extreme.roundsTo(number) && !text.equals(extreme.textOfRounded())) return extreme.exact();
        }
        return number;
    }
}
