package io.sluice.query.pattern;

import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far a fuzzy term may stray. Terms shorter than {@code oneEditFrom} must match exactly.
 *
 * @param prefixLength how many leading characters must match exactly
 */
public record Fuzziness(
        int oneEditFrom, int twoEditsFrom, int prefixLength, int maxExpansions, boolean transpositions) {
    private static final Pattern AUTO = Pattern.compile("(?i)auto(?::(\\d{1,4}),(\\d{1,4}))?");

    /** Reads the options under the names that the query type has for them. The distance starts as AUTO. */
    public static Fuzziness read(
            JsonOptions options, String prefixLength, String maxExpansions, String transpositions) {
        return new Fuzziness(
                3,
                6,
                options.integer(prefixLength, 0, 0, Integer.MAX_VALUE),
                options.integer(maxExpansions, 50, 1, Integer.MAX_VALUE),
                options.flag(transpositions, true));
    }

    public Fuzziness withDistance(String distance) {
        Matcher auto = AUTO.matcher(distance);
        if (auto.matches()) {
            return auto.group(1) == null
                    ? from(3, 6)
                    : from(Integer.parseInt(auto.group(1)), Integer.parseInt(auto.group(2)));
        }
        if (!distance.matches("\\d{1,9}(\\.\\d*)?"))
            throw SluiceException.illegalArgument("invalid [fuzziness]: [" + distance + "]");
        double edits = Double.parseDouble(distance);
        return from(edits >= 1 ? 0 : Integer.MAX_VALUE, edits >= 2 ? 0 : Integer.MAX_VALUE);
    }

    public int edits(String term) {
        int length = term.codePointCount(0, term.length());
        if (length < oneEditFrom) return 0;
        return length < twoEditsFrom ? 1 : 2;
    }

    private Fuzziness from(int oneEdit, int twoEdits) {
        return new Fuzziness(oneEdit, twoEdits, prefixLength, maxExpansions, transpositions);
    }
}
