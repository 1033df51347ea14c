package io.sluice.query.text;

import io.sluice.query.clause.Queries;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.phrase.PhrasePrefixQuery;
import io.sluice.query.phrase.SpanChainQuery;
import io.sluice.query.phrase.SpanChainQuery.Way;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.IndexSearcher;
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
            if (!paths.hasNext()) return Queries.best(List.of(), 0);
            List<Wording> stretch = new ArrayList<>();
            while (paths.hasNext()) {
                if (stretch.size() == IndexSearcher.getMaxClauseCount()) throw new IndexSearcher.TooManyClauses();
                stretch.add(read(paths.next()));
            }
            stretches.add(stretch);
        }
        return build(stretches);
    }

    /** If the last stretch can be a gap, the word before it can be the prefix. */
    Query build(List<List<Wording>> stretches) {
        List<Query> chains = new ArrayList<>();
        for (var rest = trimmed(stretches); !rest.isEmpty(); rest = trimmed(rest.subList(0, rest.size() - 1))) {
            chains.add(chain(rest));
            if (expansions == 0 || rest.getLast().stream().noneMatch(Wording::isGap)) break;
        }
        return Queries.best(chains, 0);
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
    private static List<List<Wording>> trimmed(List<List<Wording>> stretches) {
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

    private SpanChainQuery chain(List<List<Wording>> stretches) {
        List<List<Way>> chain = new ArrayList<>();
        for (List<Wording> stretch : stretches) {
            boolean endsInPrefix = expansions > 0 && chain.size() == stretches.size() - 1;
            List<Way> ways =
                    stretch.stream().map(wording -> way(wording, endsInPrefix)).toList();
            SpanChainQuery.forms(List.of(ways)).forEach(_ -> scope.countClause());
            chain.add(ways);
        }
        return new SpanChainQuery(field, chain, slop);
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
