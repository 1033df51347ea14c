package io.sluice.query.pattern;

import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.RegexpNormalizer;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.query.limit.Automatons;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.Locale;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.RegexpQuery;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;

/** Lucene's regular expressions. They run as automata, in time that no term can stretch, so only building one needs a limit. */
public final class Regexps {
    private static final int MAX_LENGTH = 1_000;

    /** Lucene writes every counted repeat out before it checks any limit. */
    private static final int MAX_PARTS = 1_000;

    /** Lucene's parser calls itself at each one. */
    private static final int MAX_GROUPS = 256;

    private Regexps() {}

    /**
     * Matches the terms that the whole pattern describes.
     *
     * @param analyzer a query string's, which normalizes the pattern before the field's own normalizer does
     * @param workLimit for making its automaton deterministic. More than Lucene's default is never allowed
     */
    public static Query compile(
            MappedField field,
            String pattern,
            @Nullable Analyzer analyzer,
            int syntax,
            boolean ignoreCase,
            int workLimit) {
        MappedTerms terms = Patterns.terms(field, "regexp");
        requireShort(pattern);
        return PatternTarget.search(terms, analyzer, target -> compile(target, pattern, syntax, ignoreCase, workLimit));
    }

    private static Query compile(PatternTarget target, String pattern, int syntax, boolean ignoreCase, int workLimit) {
        String normalized = pattern;
        for (Analyzer each : target.normalizers())
            normalized = RegexpNormalizer.normalize(each, target.field(), normalized);
        int matching = ignoreCase ? RegExp.CASE_INSENSITIVE : 0;
        parse(normalized, syntax);
        return new RegexpQuery(
                new Term(target.field(), normalized),
                syntax,
                matching,
                RegexpQuery.DEFAULT_PROVIDER,
                Math.min(workLimit, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT),
                target.method()) {
            @Override
            protected TermsEnum getTermsEnum(Terms all, AttributeSource attributes) throws IOException {
                return RequestWork.checkingIn(super.getTermsEnum(all, attributes));
            }
        };
    }

    /** One that is malformed, or too large to be made into an automaton, is an {@link IllegalArgumentException}. */
    public static RegExp parse(String pattern, int syntax) {
        requireShort(pattern);
        if (pattern.chars().filter(character -> character == '(').count() > MAX_GROUPS)
            throw new IllegalArgumentException("the pattern opens more than " + MAX_GROUPS + " parentheses");
        RegExp parsed = new RegExp(pattern, syntax);
        if (parts(parsed) > MAX_PARTS)
            throw new IllegalArgumentException(
                    "with its repetitions written out the pattern is longer than " + MAX_PARTS + " characters");
        Automatons.spend(optionalParts(parsed));
        return parsed;
    }

    private static void requireShort(String pattern) {
        if (pattern.length() > MAX_LENGTH)
            throw new IllegalArgumentException("the pattern is longer than " + MAX_LENGTH + " characters");
    }

    /** The operators that {@code flags} turn on. OpenSearch's Java builders send their bits in {@code flags_value}. */
    @SuppressWarnings("deprecation")
    public static int syntax(JsonOptions options) {
        int named = 0;
        for (String flag : options.text("flags", "ALL").toUpperCase(Locale.ROOT).split("\\|", -1)) {
            named |= switch (flag.strip()) {
                case "ALL", "" -> RegExp.ALL;
                case "NONE" -> RegExp.NONE;
                case "ANYSTRING" -> RegExp.ANYSTRING;
                case "COMPLEMENT" -> RegExp.DEPRECATED_COMPLEMENT;
                case "EMPTY" -> RegExp.EMPTY;
                case "INTERSECTION" -> RegExp.INTERSECTION;
                case "INTERVAL" -> RegExp.INTERVAL;
                default -> throw options.invalid("flags", "must name known flags");
            };
        }
        return options.integer("flags_value", named, 0, Integer.MAX_VALUE)
                & (RegExp.ALL | RegExp.DEPRECATED_COMPLEMENT);
    }

    /** About how many states its automaton has before it is made deterministic. */
    @SuppressWarnings("deprecation")
    private static double parts(RegExp pattern) {
        return switch (pattern.kind) {
            case REGEXP_UNION, REGEXP_CONCATENATION -> parts(pattern.exp1) + parts(pattern.exp2);
            case REGEXP_INTERSECTION -> (parts(pattern.exp1) + 1) * (parts(pattern.exp2) + 1);
            case REGEXP_OPTIONAL, REGEXP_REPEAT, REGEXP_COMPLEMENT -> parts(pattern.exp1);
            // It is made deterministic on the spot, which can double the states for each part.
            case REGEXP_DEPRECATED_COMPLEMENT ->
                pattern.exp1.kind == RegExp.Kind.REGEXP_STRING
                        ? parts(pattern.exp1) + 2
                        : Math.min(Math.pow(2, parts(pattern.exp1)), MAX_PARTS / 4.0) + parts(pattern.exp1);
            case REGEXP_REPEAT_MIN -> parts(pattern.exp1) * (pattern.min + 1.0);
            case REGEXP_REPEAT_MINMAX -> parts(pattern.exp1) * Math.max(1, pattern.max);
            case REGEXP_STRING -> Math.max(1, pattern.s.length());
            case REGEXP_INTERVAL -> 30.0 + pattern.digits;
            default -> 1;
        };
    }

    /** How many of its parts, once they are written out, can be skipped or repeated. */
    private static double optionalParts(@Nullable RegExp pattern) {
        if (pattern == null) return 0;
        double inside = optionalParts(pattern.exp1) + optionalParts(pattern.exp2);
        return switch (pattern.kind) {
            case REGEXP_OPTIONAL, REGEXP_REPEAT, REGEXP_ANYSTRING -> inside + 1;
            case REGEXP_REPEAT_MIN -> inside * (pattern.min + 1.0) + 1;
            case REGEXP_REPEAT_MINMAX -> inside * pattern.max + (pattern.min < pattern.max ? 1 : 0);
            case REGEXP_STRING -> pattern.s.isEmpty() ? 1 : 0;
            default -> inside;
        };
    }
}
