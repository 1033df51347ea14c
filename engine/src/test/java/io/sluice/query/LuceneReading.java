package io.sluice.query;

import io.sluice.mapping.analysis.Trait;
import io.sluice.query.clause.Queries;
import io.sluice.query.phrase.PhrasePrefixQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.QueryBuilder;
import org.apache.lucene.util.graph.GraphTokenStreamFiniteStrings;

/** Lucene's query builder as OpenSearch sets it up, which runs an exact phrase over a graph as ordered spans. */
final class LuceneReading extends QueryBuilder {
    private static final int EXPANSIONS = 50;

    private final List<String> fields;
    private boolean fuzzy;
    private boolean unfinished;

    /** Each term is looked up in all the fields. */
    LuceneReading(Analyzer analyzer, boolean synonymPhrases, String... fields) {
        super(analyzer);
        this.fields = List.of(fields);
        setEnableGraphQueries(!Trait.SHINGLED.isOf(analyzer));
        setAutoGenerateMultiTermSynonymsPhraseQuery(synonymPhrases);
    }

    /** Allows one edit in each word that has no synonym and is in no phrase. */
    LuceneReading fuzzy() {
        fuzzy = true;
        return this;
    }

    /** With {@code analyze_wildcard}, OpenSearch sees positions and no graph. */
    Query starred(String text, Occur operator) {
        String field = fields.getFirst();
        var positions = new TreeMap<Integer, List<Term>>();
        try (TokenStream tokens = analyzer.tokenStream(field, text)) {
            var term = tokens.addAttribute(CharTermAttribute.class);
            var increment = tokens.addAttribute(PositionIncrementAttribute.class);
            tokens.reset();
            for (int position = 0; tokens.incrementToken(); ) {
                position += increment.getPositionIncrement();
                positions.computeIfAbsent(position, _ -> new ArrayList<>()).add(new Term(field, term.toString()));
            }
            tokens.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var all = new BooleanQuery.Builder();
        positions.forEach((position, terms) -> {
            Function<Term, Query> word = position.equals(positions.lastKey()) ? PrefixQuery::new : TermQuery::new;
            all.add(Queries.any(terms.stream().map(word).toList()), operator);
        });
        return all.build();
    }

    Query words(String text, Occur operator) {
        Query query = createBooleanQuery(fields.getFirst(), text, operator);
        return query == null ? MatchNoDocsQuery.INSTANCE : query;
    }

    Query words(String text, String minimum) {
        Query query = words(text, Occur.SHOULD);
        if (!(query instanceof BooleanQuery words)) return query;
        int all = words.clauses().size();
        int needed = switch (minimum) {
            case "100%" -> all;
            case "-1" -> all - 1;
            default -> Integer.parseInt(minimum);
        };
        return new BooleanQuery.Builder()
                .add(words.clauses())
                .setMinimumNumberShouldMatch(needed)
                .build();
    }

    Query phrase(String text, int slop) {
        Query query = createPhraseQuery(fields.getFirst(), text, slop);
        return query == null ? MatchNoDocsQuery.INSTANCE : query;
    }

    Query phrasePrefix(String text) {
        unfinished = true;
        try {
            return PhrasePrefixQuery.from(phrase(text, 0), EXPANSIONS);
        } finally {
            unfinished = false;
        }
    }

    @Override
    protected Query newTermQuery(Term term, float boost) {
        if (fuzzy) return new FuzzyQuery(term, 1);
        return newSynonymQuery(term.field(), new TermAndBoost[] {new TermAndBoost(term.bytes(), boost)});
    }

    /** No list of clauses, so that a minimum does not count the forms of one word. */
    @Override
    protected Query newSynonymQuery(String field, TermAndBoost[] terms) {
        List<Query> any = new ArrayList<>();
        for (String name : fields) {
            for (TermAndBoost term : terms) any.add(new TermQuery(new Term(name, term.term())));
        }
        return Queries.best(any, 0);
    }

    @Override
    protected Query analyzeGraphBoolean(String field, TokenStream source, Occur operator) throws IOException {
        return new GraphTokenStreamFiniteStrings(source).getFiniteStrings().hasNext()
                ? super.analyzeGraphBoolean(field, source, operator)
                : MatchNoDocsQuery.INSTANCE;
    }

    @Override
    protected Query analyzeGraphPhrase(TokenStream source, String field, int slop) throws IOException {
        if (slop > 0) return super.analyzeGraphPhrase(source, field, slop);
        var graph = new GraphTokenStreamFiniteStrings(source);
        if (!graph.getFiniteStrings().hasNext()) return MatchNoDocsQuery.INSTANCE;
        int[] joints = graph.articulationPoints();
        var stretches = new SpanQuery[joints.length + 1];
        for (int i = 0; i < stretches.length; i++) {
            int start = i == 0 ? 0 : joints[i - 1];
            boolean endsInPrefix = unfinished && i == joints.length;
            List<SpanQuery> any = new ArrayList<>();
            if (graph.hasSidePath(start)) {
                var paths = graph.getFiniteStrings(start, i == joints.length ? -1 : joints[i]);
                while (paths.hasNext()) any.add(spans(field, paths.next(), endsInPrefix));
            } else {
                for (Term term : graph.getTerms(field, start))
                    any.add(endsInPrefix ? PhrasePrefixQuery.firstEndings(term, EXPANSIONS) : new SpanTermQuery(term));
            }
            stretches[i] = new SpanOrQuery(any.toArray(SpanQuery[]::new));
        }
        return stretches.length == 1 ? stretches[0] : new SpanNearQuery(stretches, 0, true);
    }

    /** OpenSearch puts each gap one word too early. */
    private static SpanQuery spans(String field, TokenStream path, boolean endsInPrefix) throws IOException {
        var term = path.getAttribute(CharTermAttribute.class);
        var increment = path.getAttribute(PositionIncrementAttribute.class);
        List<SpanQuery> words = new ArrayList<>();
        List<Integer> gaps = new ArrayList<>();
        while (path.incrementToken()) {
            words.add(new SpanTermQuery(new Term(field, term.toString())));
            gaps.add(increment.getPositionIncrement() - 1);
        }
        gaps.add(0);
        if (endsInPrefix)
            words.add(PhrasePrefixQuery.firstEndings(((SpanTermQuery) words.removeLast()).getTerm(), EXPANSIONS));
        if (words.size() == 1 && gaps.getFirst() == 0) return words.getFirst();
        var near = SpanNearQuery.newOrderedNearQuery(field);
        if (gaps.getFirst() > 0) near.addGap(gaps.getFirst());
        for (int i = 0; i < words.size(); i++) {
            if (gaps.get(i + 1) > 0) near.addGap(gaps.get(i + 1));
            near.addClause(words.get(i));
        }
        return near.build();
    }
}
