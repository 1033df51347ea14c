package io.sluice.query.text;

import io.sluice.query.clause.Queries;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.phrase.PhrasePrefixQuery;
import io.sluice.query.phrase.SpanChainQuery;
import io.sluice.query.phrase.SpanChainQuery.Way;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.graph.GraphTokenStreamFiniteStrings;
import org.jspecify.annotations.Nullable;

/**
 * A phrase with synonyms of several words. As spans it grows with the sum of the alternatives, where a phrase for each path grows with
 * their product. An exact one scores as in OpenSearch.
 *
 * @param expansions how many terms the last word may be a prefix of, or 0 if it is a whole word
 */
record GraphPhrase(QueryScope scope, String field, int slop, int expansions) {
    /** Whether a query has clauses enough for a phrase of each path. */
    static boolean hasFewPaths(TokenStream tokens) throws IOException {
        var paths = new GraphTokenStreamFiniteStrings(tokens).getFiniteStrings();
        for (int left = IndexSearcher.getMaxClauseCount(); left > 0 && paths.hasNext(); left--) paths.next();
        return !paths.hasNext();
    }

    /** The whole phrase as one row, or null unless each stretch has a single word at one position, or none. */
    static @Nullable Wording asRow(List<List<Wording>> stretches) {
        List<List<String>> row = new ArrayList<>();
        for (List<Wording> stretch : trimmed(stretches)) {
            Wording first = stretch.getFirst();
            for (Wording other : stretch) {
                if (other.words() > 1
                        || other.start() != first.start()
                        || other.positions().size() != first.positions().size()) return null;
            }
            for (int at = 0; at < first.positions().size(); at++) row.add(formsAt(stretch, at));
        }
        return new Wording(row);
    }

    private static List<String> formsAt(List<Wording> stretch, int at) {
        return stretch.stream()
                .flatMap(wording -> wording.positions().get(at).stream())
                .distinct()
                .toList();
    }

    Query build(TokenStream tokens) throws IOException {
        var graph = new GraphTokenStreamFiniteStrings(tokens);
        int[] joints = graph.articulationPoints();
        List<List<Wording>> stretches = new ArrayList<>();
        for (int i = 0; i <= joints.length; i++) {
            var paths = graph.getFiniteStrings(i == 0 ? 0 : joints[i - 1], i == joints.length ? -1 : joints[i]);
            // A filter such as [unique] can leave a graph with no path to its end.
            if (!paths.hasNext()) return MatchNoDocsQuery.INSTANCE;
            List<Wording> stretch = new ArrayList<>();
            while (paths.hasNext()) {
                if (stretch.size() == IndexSearcher.getMaxClauseCount()) throw new IndexSearcher.TooManyClauses();
                stretch.add(read(paths.next()));
            }
            stretches.add(stretch);
        }
        return build(stretches);
    }

    Query build(List<List<Wording>> stretches) {
        List<List<Wording>> worded = trimmed(stretches);
        return worded.isEmpty() ? MatchNoDocsQuery.INSTANCE : new SpanChainQuery(field, ways(worded), slop);
    }

    /** The words of one wording of each stretch, wherever a document has them. */
    Query anywhere(List<List<Wording>> stretches) {
        var all = new BooleanQuery.Builder();
        for (List<Way> stretch : ways(stretches)) {
            List<Query> any = new ArrayList<>();
            for (Way way : stretch) {
                var words = new BooleanQuery.Builder();
                for (List<SpanQuery> forms : way.positions())
                    if (!forms.isEmpty()) words.add(Queries.any(List.copyOf(forms)), Occur.MUST);
                any.add(words.build());
            }
            if (!SpanChainQuery.forms(List.of(stretch)).isEmpty()) all.add(Queries.any(any), Occur.MUST);
        }
        return all.build();
    }

    /**
     * An exact phrase as OpenSearch runs it. Those spans keep no gap ahead of a word without synonyms, put each other gap one word early,
     * and never go back. Over a graph that filters have spoiled, anything else would find other documents, which could lack a word.
     */
    Query asOrderedSpans(TokenStream tokens) throws IOException {
        var graph = new GraphTokenStreamFiniteStrings(tokens);
        if (!graph.getFiniteStrings().hasNext()) return MatchNoDocsQuery.INSTANCE;
        int[] joints = graph.articulationPoints();
        var stretches = new SpanQuery[joints.length + 1];
        for (int i = 0; i < stretches.length; i++) {
            int start = i == 0 ? 0 : joints[i - 1];
            boolean last = i == joints.length;
            List<SpanQuery> any = new ArrayList<>();
            for (var paths = graph.getFiniteStrings(start, last ? -1 : joints[i]); paths.hasNext(); )
                any.add(inOrder(read(paths.next()), graph.hasSidePath(start), last && expansions > 0));
            stretches[i] = any.size() == 1 ? any.getFirst() : new SpanOrQuery(any.toArray(SpanQuery[]::new));
        }
        return stretches.length == 1 ? stretches[0] : new SpanNearQuery(stretches, 0, true);
    }

    private SpanQuery inOrder(Wording path, boolean withGaps, boolean endsInPrefix) {
        var near = SpanNearQuery.newOrderedNearQuery(field);
        SpanQuery previous = null;
        int gap = 0;
        int parts = 0;
        for (List<SpanQuery> forms : way(path, endsInPrefix).positions()) {
            if (forms.isEmpty()) {
                if (withGaps) gap++;
                continue;
            }
            scope.countClause();
            if (gap > 0) near.addGap(gap);
            if (previous != null) near.addClause(previous);
            parts += 1 + gap;
            previous = forms.getFirst();
            gap = 0;
        }
        Objects.requireNonNull(previous);
        return parts == 1 ? previous : near.addClause(previous).build();
    }

    private Wording read(TokenStream tokens) throws IOException {
        TermToBytesRefAttribute bytes = tokens.getAttribute(TermToBytesRefAttribute.class);
        PositionIncrementAttribute increment = tokens.getAttribute(PositionIncrementAttribute.class);
        List<List<String>> positions = new ArrayList<>();
        while (tokens.incrementToken()) {
            for (int gap = increment.getPositionIncrement() - 1; gap > 0; gap--) positions.add(List.of());
            positions.add(List.of(bytes.getBytesRef().utf8ToString()));
        }
        scope.meter().addBytes(WordGraph.BYTES_FOR_A_POSITION * (1L + positions.size()));
        return new Wording(positions);
    }

    /** Stop words at the ends of the phrase ask for nothing. */
    static List<List<Wording>> trimmed(List<List<Wording>> stretches) {
        List<List<Wording>> rest =
                new ArrayList<>(stretches.stream().dropWhile(GraphPhrase::isGap).toList());
        while (!rest.isEmpty() && isGap(rest.getLast())) rest.removeLast();
        if (rest.isEmpty()) return rest;
        rest.set(
                0,
                rest.getFirst().stream()
                        .map(first ->
                                first.part(first.start(), first.positions().size()))
                        .toList());
        rest.set(
                rest.size() - 1,
                rest.getLast().stream().map(last -> last.part(0, last.end())).toList());
        return rest;
    }

    private static boolean isGap(List<Wording> stretch) {
        return stretch.stream().allMatch(Wording::isGap);
    }

    private List<List<Way>> ways(List<List<Wording>> stretches) {
        List<List<Way>> chain = new ArrayList<>();
        for (List<Wording> stretch : stretches) {
            boolean endsInPrefix = expansions > 0 && chain.size() == stretches.size() - 1;
            List<Way> ways =
                    stretch.stream().map(wording -> way(wording, endsInPrefix)).toList();
            SpanChainQuery.forms(List.of(ways)).forEach(_ -> scope.countClause());
            chain.add(ways);
        }
        return chain;
    }

    private Way way(Wording wording, boolean endsInPrefix) {
        List<List<SpanQuery>> positions = new ArrayList<>();
        for (List<String> forms : wording.positions()) {
            boolean isPrefix =
                    endsInPrefix && positions.size() == wording.positions().size() - 1;
            positions.add(forms.stream().map(form -> word(form, isPrefix)).toList());
        }
        return new Way(positions);
    }

    private SpanQuery word(String form, boolean isPrefix) {
        Term term = new Term(field, form);
        return isPrefix ? PhrasePrefixQuery.firstEndings(term, expansions) : new SpanTermQuery(term);
    }
}
