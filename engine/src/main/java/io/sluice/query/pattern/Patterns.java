package io.sluice.query.pattern;

import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedIndexName;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.query.limit.Automatons;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;

/** Queries that match many terms of a text or keyword field. */
public final class Patterns {
    /** Each is compiled to an automaton, whose cost grows faster than its length. */
    private static final int MAX_BYTES = 999;

    private static final int WORK_LIMIT = Operations.DEFAULT_DETERMINIZE_WORK_LIMIT;
    private static final Pattern WILDCARD_PART = Pattern.compile("\\\\.?|[*?]|([^\\\\*?]+)", Pattern.DOTALL);

    private Patterns() {}

    public static Query prefix(MappedField field, String prefix) {
        if (field instanceof MappedIndexName index) return index.matching(List.of(prefix + "*"));
        MappedTerms terms = terms(field, "prefix");
        return new PrefixQuery(term(terms, prefix), terms.rewriteMethod()) {
            @Override
            protected TermsEnum getTermsEnum(Terms all, AttributeSource attributes) throws IOException {
                return RequestWork.checkingIn(super.getTermsEnum(all, attributes));
            }
        };
    }

    public static Query wildcard(MappedField field, String pattern, boolean ignoreCase) {
        if (field instanceof MappedIndexName index)
            return index.matching(List.of(ignoreCase ? pattern.toLowerCase(Locale.ROOT) : pattern));
        MappedTerms terms = terms(field, "wildcard");
        String normalized = mapLiterals(pattern, literal -> terms.term(literal).utf8ToString());
        Term term = limited(new Term(field.name(), normalized));
        Automatons.spend((double) WILDCARD_PART
                .matcher(normalized)
                .results()
                .filter(part -> part.group().equals("*"))
                .count());
        if (!ignoreCase) return matching(term, WildcardQuery.toAutomaton(term, WORK_LIMIT), terms);
        List<Automaton> parts = new ArrayList<>(List.of(Automata.makeEmptyString()));
        WILDCARD_PART
                .matcher(normalized)
                .results()
                .forEach(part -> parts.add(
                        switch (part.group()) {
                            case "*" -> Automata.makeAnyString();
                            case "?" -> Automata.makeAnyChar();
                            // With nothing left to escape, it stands for itself.
                            case "\\" -> Automata.makeChar('\\');
                            default ->
                                Automata.makeCaseInsensitiveString(
                                        part.group().substring(part.group(1) == null ? 1 : 0));
                        }));
        return matching(term, Operations.determinize(Operations.concatenate(parts), WORK_LIMIT), terms);
    }

    private static Query matching(Term pattern, Automaton automaton, MappedTerms terms) {
        return new AutomatonQuery(pattern, automaton, false, terms.rewriteMethod()) {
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

    /** Changes the plain text between a pattern's wildcards. */
    public static String mapLiterals(String pattern, UnaryOperator<String> change) {
        return WILDCARD_PART
                .matcher(pattern)
                .replaceAll(part ->
                        Matcher.quoteReplacement(part.group(1) == null ? part.group() : change.apply(part.group())));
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
        if (term.bytes().length > MAX_BYTES)
            throw new IllegalArgumentException("a pattern may have at most " + MAX_BYTES + " bytes");
        return term;
    }
}
