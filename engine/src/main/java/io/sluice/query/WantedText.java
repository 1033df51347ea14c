package io.sluice.query;

import io.sluice.query.limit.Automatons;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.phrase.PhrasePrefixQuery;
import io.sluice.query.phrase.PhraseSpans;
import io.sluice.query.text.UntangledPhraseQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/** The words, phrases and patterns that a query looks for, in query types that Lucene's highlighter knows. */
public final class WantedText extends QueryVisitor {
    private final Set<Query> parts = new LinkedHashSet<>();

    private final Map<Query, Integer> fieldsByFuzzyWord = new HashMap<>();
    private final boolean anyField;
    private final int fieldsAtOnce;
    private long fuzzyBytes;

    private WantedText(boolean anyField, int fieldsAtOnce) {
        this.anyField = anyField;
        this.fieldsAtOnce = fieldsAtOnce;
    }

    /**
     * Matches any of them.
     *
     * @param anyField whether the highlighter takes no notice of which field a word was looked for in
     * @param fieldsAtOnce for how many fields it looks in one text
     */
    public static Query of(Query query, boolean anyField, int fieldsAtOnce) {
        WantedText wanted = new WantedText(anyField, fieldsAtOnce);
        query.visit(wanted);
        return new DisjunctionMaxQuery(wanted.parts, 0);
    }

    /** Those of its phrases that say what to mark only once they have seen a document. */
    public static List<UntangledPhraseQuery> untangledPhrasesOf(Query query) {
        List<UntangledPhraseQuery> phrases = new ArrayList<>();
        query.visit(new QueryVisitor() {
            @Override
            public void visitLeaf(Query leaf) {
                if (leaf instanceof UntangledPhraseQuery phrase) phrases.add(phrase);
            }
        });
        return phrases;
    }

    /** Is equal for one fuzzy word in any field. */
    public static Query regardlessOfField(Query pattern) {
        return pattern instanceof FuzzyQuery fuzzy
                ? new FuzzyQuery(
                        new Term("", fuzzy.getTerm().bytes()),
                        fuzzy.getMaxEdits(),
                        fuzzy.getPrefixLength(),
                        1,
                        fuzzy.getTranspositions())
                : pattern;
    }

    private static boolean isPhrase(Query query) {
        return query instanceof PhraseQuery || query instanceof MultiPhraseQuery || query instanceof SpanQuery;
    }

    @Override
    public QueryVisitor getSubVisitor(Occur occur, Query parent) {
        if (isPhrase(parent)) parts.add(parent instanceof PhraseQuery phrase ? PhraseSpans.ifStacked(phrase) : parent);
        return occur == Occur.MUST_NOT || isPhrase(parent) ? EMPTY_VISITOR : this;
    }

    @Override
    public void consumeTerms(Query query, Term... terms) {
        if (isPhrase(query)) parts.add(query);
        else for (Term term : terms) parts.add(new TermQuery(term));
    }

    @Override
    public void consumeTermsMatching(Query query, String field, Supplier<ByteRunAutomaton> automaton) {
        // A search builds the automata of its fuzzy words one at a time, but a highlighter keeps all those of a text.
        if (!parts.add(query) || !(query instanceof FuzzyQuery)) return;
        int fields = fieldsByFuzzyWord.merge(regardlessOfField(query), 1, Integer::sum);
        if (anyField && fields > 1) parts.remove(query);
        if (fields > fieldsAtOnce) return;
        long bytes = automaton.get().ramBytesUsed();
        RequestWork.claim(bytes);
        fuzzyBytes += bytes;
        if (fuzzyBytes > Automatons.MAX_BYTES)
            throw QueryScope.failure("its fuzzy words are too many or too long to highlight");
    }

    @Override
    public void visitLeaf(Query query) {
        if (query instanceof PhrasePrefixQuery phrase) parts.add(phrase.unexpanded());
    }
}
