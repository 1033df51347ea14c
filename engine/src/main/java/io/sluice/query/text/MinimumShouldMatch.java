package io.sluice.query.text;

import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** How many optional clauses must match: {@code 2}, {@code -1}, {@code 75%}, or steps such as {@code 2<-25% 9<-3}. */
public final class MinimumShouldMatch {
    private static final int MAX_LENGTH = 200;

    private MinimumShouldMatch() {}

    public static Query apply(Query query, @Nullable String rule) {
        if (rule == null) return query;
        if (query instanceof Readings readings)
            return readings.withEach(reading -> apply(reading, rule), canBeMet(readings.usual, rule));
        if (!(query instanceof BooleanQuery bool)) return query;
        int required = required(bool.getClauses(BooleanClause.Occur.SHOULD).size(), rule);
        if (required <= 0) return query;
        return new BooleanQuery.Builder()
                .add(bool.clauses())
                .setMinimumNumberShouldMatch(required)
                .build();
    }

    /** The text as it is indexed is a phrase, to which no minimum applies. It counts for all the words, and for no more. */
    static boolean canBeMet(Query query, String rule) {
        if (!(query instanceof BooleanQuery words)) return true;
        int optional = words.getClauses(BooleanClause.Occur.SHOULD).size();
        return required(optional, rule) <= optional;
    }

    /** How many of so many optional clauses the rule asks for, which may be more than there are. */
    public static int required(int optional, String rule) {
        if (rule.length() > MAX_LENGTH) throw new IllegalArgumentException("[minimum_should_match] is too long");
        try {
            if (!rule.contains("<")) return amount(optional, rule.trim());
            int required = optional;
            for (String step : rule.trim().replaceAll("\\s*<\\s*", "<").split("\\s+", -1)) {
                int less = Math.max(step.indexOf('<'), 0);
                if (optional <= Integer.parseInt(step.substring(0, less))) break;
                required = amount(optional, step.substring(less + 1));
            }
            return required;
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("invalid [minimum_should_match]: [" + rule + "]", e);
        }
    }

    /** A negative amount says how many may be missing. */
    private static int amount(int optional, String text) {
        long given = Integer.parseInt(text.endsWith("%") ? text.substring(0, text.length() - 1) : text);
        long count = text.endsWith("%") ? optional * given / 100 : given;
        return Math.clamp(given < 0 ? optional + count : count, 0, Integer.MAX_VALUE);
    }
}
