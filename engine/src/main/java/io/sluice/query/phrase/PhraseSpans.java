package io.sluice.query.phrase;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;

/** Phrases as spans, for the highlighter. Its own put each word after the last, but an {@code IndexedText} has several at one position. */
public final class PhraseSpans {
    private PhraseSpans() {}

    /** Leaves any other phrase to the highlighter. */
    public static Query ifStacked(PhraseQuery phrase) {
        int[] positions = phrase.getPositions();
        if (IntStream.of(positions).distinct().count() == positions.length) return phrase;
        return of(
                Stream.of(phrase.getTerms()).<SpanQuery>map(SpanTermQuery::new).toList(), positions, phrase.getSlop());
    }

    /** Asks for every word, each at its position. */
    static SpanQuery of(List<SpanQuery> words, int[] positions, int slop) {
        TreeMap<Integer, List<SpanQuery>> places = new TreeMap<>();
        for (int i = 0; i < positions.length; i++)
            places.computeIfAbsent(positions[i], _ -> new ArrayList<>()).add(words.get(i));
        if (places.size() == 1) return together(words);
        // A sloppy phrase may close the gaps of its stop words, and have its words in another order.
        boolean exact = slop == 0;
        int gaps = places.lastKey() - places.firstKey() - (places.size() - 1);
        var near = new SpanNearQuery.Builder(words.getFirst().getField(), exact)
                .setSlop(exact ? 0 : Math.clamp((long) slop + gaps, 0, Integer.MAX_VALUE));
        int next = places.firstKey();
        for (var place : places.entrySet()) {
            if (exact && place.getKey() > next) near.addGap(place.getKey() - next);
            near.addClause(together(place.getValue()));
            next = place.getKey() + 1;
        }
        return near.build();
    }

    /** Slop is a match's width less that of its words, and this match is one position wide. */
    private static SpanQuery together(List<SpanQuery> words) {
        return words.size() == 1
                ? words.getFirst()
                : new SpanNearQuery(words.toArray(SpanQuery[]::new), 1 - words.size(), false);
    }
}
