package io.sluice.query.pattern;

import io.sluice.mapping.analysis.WildcardNormalizer;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedIndexName;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.mapping.field.MappedText;
import io.sluice.query.limit.Automatons;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.jspecify.annotations.Nullable;

/** Queries that match many terms of a text or keyword field. */
public final class Patterns {
    /** Each is compiled to an automaton, whose cost grows faster than its length. */
    private static final int MAX_BYTES = 999;

    /** A normalizer may shorten a pattern, but it need not go through one of any length. */
    private static final int MAX_LENGTH_AS_WRITTEN = 64_000;

    private static final Pattern ESCAPED = Pattern.compile("\\\\(.)", Pattern.DOTALL);
    private static final int WORK_LIMIT = Operations.DEFAULT_DETERMINIZE_WORK_LIMIT;
    private static final Pattern WILDCARD_PART = Pattern.compile("\\\\.?|[*?]|([^\\\\*?]+)", Pattern.DOTALL);

    private Patterns() {}

    public static Query prefix(MappedField field, String prefix) {
        return prefix(field, prefix, null);
    }

    /** The analyzer is a query string's, which normalizes the text before the field's own normalizer does. */
    public static Query prefix(MappedField field, String prefix, @Nullable Analyzer analyzer) {
        if (field instanceof MappedIndexName index) return index.matching(List.of(prefix + "*"));
        MappedTerms terms = terms(field, "prefix");
        return PatternTarget.search(terms, analyzer, target -> startingWith(prefix, terms, target));
    }

    private static Query startingWith(String prefix, MappedTerms field, PatternTarget target) {
        List<String> patterns = normalized(target, escape(prefix) + "*");
        if (patterns.size() > 1) return anyOf(patterns, false, target);
        String start = patterns.getFirst().substring(0, patterns.getFirst().length() - 1);
        Term term = limited(new Term(target.field(), ESCAPED.matcher(start).replaceAll("$1")));
        Term indexed = field instanceof MappedText words && words.indexed() ? words.prefixTerm(term.text()) : null;
        if (indexed != null) return new ConstantScoreQuery(new TermQuery(indexed));
        return new PrefixQuery(term, target.method()) {
            @Override
            protected TermsEnum getTermsEnum(Terms all, AttributeSource attributes) throws IOException {
                return RequestWork.checkingIn(super.getTermsEnum(all, attributes));
            }
        };
    }

    /** As {@link #prefix}, it goes to the subfield of prefixes if there is one, since only that has those of several words. */
    public static Query prefixIgnoringCase(MappedField field, String prefix) {
        Query ofWords = wildcard(field, escape(prefix) + "*", null, true);
        if (!(field instanceof MappedText words && words.indexed())) return ofWords;
        Term indexed = words.prefixTerm(prefix);
        if (indexed == null || !prefix.contains(" ")) return ofWords;
        Term pattern = new Term(indexed.field(), escape(prefix));
        return matching(pattern, automatonOf(pattern, true), words.rewriteMethod());
    }

    /** The analyzer is as for a prefix. */
    public static Query wildcard(MappedField field, String pattern, @Nullable Analyzer analyzer, boolean ignoreCase) {
        if (field instanceof MappedIndexName index)
            return index.matching(List.of(ignoreCase ? pattern.toLowerCase(Locale.ROOT) : pattern));
        return PatternTarget.search(
                terms(field, "wildcard"), analyzer, target -> anyOf(normalized(target, pattern), ignoreCase, target));
    }

    private static List<String> normalized(PatternTarget target, String pattern) {
        if (pattern.length() > MAX_LENGTH_AS_WRITTEN) throw tooLong();
        List<String> patterns = List.of(pattern);
        for (Analyzer each : target.normalizers())
            patterns = patterns.stream()
                    .flatMap(one -> WildcardNormalizer.normalize(each, target.field(), one).stream())
                    .distinct()
                    .toList();
        return patterns;
    }

    private static Query anyOf(List<String> patterns, boolean ignoreCase, PatternTarget target) {
        List<Automaton> each = patterns.stream()
                .map(pattern -> automatonOf(limited(new Term(target.field(), pattern)), ignoreCase))
                .toList();
        return matching(
                new Term(target.field(), String.join("|", patterns)),
                each.size() == 1 ? each.getFirst() : Operations.determinize(Operations.union(each), WORK_LIMIT),
                target.method());
    }

    private static Automaton automatonOf(Term pattern, boolean ignoreCase) {
        Automatons.spend((double) WILDCARD_PART
                .matcher(pattern.text())
                .results()
                .filter(part -> part.group().equals("*"))
                .count());
        Function<String, Automaton> text = ignoreCase ? Automata::makeCaseInsensitiveString : Automata::makeString;
        // Lucene's own automaton for the empty pattern would not match the empty term.
        List<Automaton> parts = new ArrayList<>(List.of(Automata.makeEmptyString()));
        WILDCARD_PART
                .matcher(pattern.text())
                .results()
                .forEach(part -> parts.add(
                        switch (part.group()) {
                            case "*" -> Automata.makeAnyString();
                            case "?" -> Automata.makeAnyChar();
                            // With nothing left to escape, it stands for itself.
                            case "\\" -> Automata.makeChar('\\');
                            default -> text.apply(part.group().substring(part.group(1) == null ? 1 : 0));
                        }));
        return Operations.determinize(Operations.concatenate(parts), WORK_LIMIT);
    }

    private static Query matching(Term pattern, Automaton automaton, MultiTermQuery.RewriteMethod method) {
        return new AutomatonQuery(pattern, automaton, false, method) {
            @Override
            protected TermsEnum getTermsEnum(Terms all, AttributeSource attributes) throws IOException {
                return RequestWork.checkingIn(super.getTermsEnum(all, attributes));
            }

            @Override
            public String toString(String field) {
                return (getField().equals(field) ? "" : getField() + ":") + pattern.text();
            }
        };
    }

    public static Query fuzzy(MappedField field, String value, Fuzziness fuzziness) {
        if (!(field instanceof MappedTerms terms) || !terms.indexed()) {
            throw new IllegalArgumentException(
                    "Can only use fuzzy queries on indexed keyword and text fields, not on " + field);
        }
        return new FuzzyQuery(
                term(terms, value),
                fuzziness.edits(value),
                fuzziness.prefixLength(),
                fuzziness.maxExpansions(),
                fuzziness.transpositions(),
                new FuzzyRewrite(fuzziness.maxExpansions()));
    }

    /** The wildcard pattern that matches exactly this text. */
    public static String escape(String text) {
        return text.replaceAll("[\\\\*?]", "\\\\$0");
    }

    static MappedTerms terms(MappedField field, String type) {
        if (field instanceof MappedTerms terms) return terms;
        throw new IllegalArgumentException(
                "Can only use " + type + " queries on keyword and text fields, not on " + field);
    }

    private static Term term(MappedTerms field, String value) {
        return limited(new Term(field.name(), field.term(value)));
    }

    private static Term limited(Term term) {
        if (term.bytes().length > MAX_BYTES) throw tooLong();
        return term;
    }

    private static IllegalArgumentException tooLong() {
        return new IllegalArgumentException("a pattern may have at most " + MAX_BYTES + " bytes");
    }
}
