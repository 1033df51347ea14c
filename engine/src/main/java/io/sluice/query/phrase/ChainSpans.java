package io.sluice.query.phrase;

import io.sluice.query.limit.PhraseWork;
import io.sluice.query.phrase.ChainMatcher.Hit;
import io.sluice.query.phrase.ChainMatcher.Match;
import io.sluice.query.phrase.ChainMatcher.Way;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.apache.lucene.queries.spans.SpanCollector;
import org.apache.lucene.queries.spans.Spans;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.TwoPhaseIterator;
import org.jspecify.annotations.Nullable;

/** The matches of a {@link SpanChainQuery} in a segment: one for each place of each way through the first stretch. */
final class ChainSpans extends Spans {
    /** No slop and no length of a phrase reaches a document from further ahead. */
    private static final long EARLIEST_START = -1L << 33;

    private final List<TermPositions> terms;
    private final ChainMatcher matcher;
    private final TwoPhaseIterator twoPhase;
    private final DocIdSetIterator matching;
    /** The next match of each first way. */
    private final Queue<Match> found = new PriorityQueue<>(Comparator.comparingLong(Match::start));

    private @Nullable Match match;
    private int start = -1;
    private int end = -1;

    ChainSpans(List<List<Way>> stretches, int slop, PhraseWork.Share work) {
        terms = termsOf(stretches.stream().flatMap(List::stream).toList());
        matcher = new ChainMatcher(stretches.subList(1, stretches.size()), slop, work);
        twoPhase = new TwoPhaseIterator(new Candidates(stretches)) {
            @Override
            public boolean matches() throws IOException {
                for (TermPositions term : terms) term.enter(approximation.docID());
                found.clear();
                match = null;
                start = -1;
                end = -1;
                for (Way first : stretches.getFirst()) findNext(first, EARLIEST_START);
                return !found.isEmpty();
            }

            @Override
            public float matchCost() {
                return positionsCost();
            }
        };
        matching = TwoPhaseIterator.asDocIdSetIterator(twoPhase);
    }

    private static List<TermPositions> termsOf(List<Way> ways) {
        return ways.stream()
                .flatMap(way -> way.positions().stream())
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private void findNext(Way first, long from) throws IOException {
        Match next = matcher.next(first, from);
        if (next != null) found.add(next);
    }

    /** Spans must come in order, though the words of a sloppy match need not. */
    @Override
    public int nextStartPosition() throws IOException {
        if (match != null) findNext(match.first(), match.start() + 1);
        match = found.poll();
        start = match == null ? NO_MORE_POSITIONS : Math.clamp(match.start(), 0, NO_MORE_POSITIONS - 2);
        end = match == null ? start : Math.max(end, Math.max(start, match.last().position()) + 1);
        return start;
    }

    @Override
    public int startPosition() {
        return start;
    }

    @Override
    public int endPosition() {
        return end;
    }

    @Override
    public int width() {
        return Objects.requireNonNull(match).last().width();
    }

    @Override
    public void collect(SpanCollector collector) throws IOException {
        for (Hit hit : Objects.requireNonNull(match).last().withPrevious())
            hit.term().collect(hit.position(), collector);
    }

    @Override
    public TwoPhaseIterator asTwoPhaseIterator() {
        return twoPhase;
    }

    @Override
    public float positionsCost() {
        return (float) terms.stream().mapToDouble(TermPositions::matchCost).sum();
    }

    @Override
    public int docID() {
        return matching.docID();
    }

    @Override
    public int nextDoc() throws IOException {
        return matching.nextDoc();
    }

    @Override
    public int advance(int target) throws IOException {
        return matching.advance(target);
    }

    @Override
    public long cost() {
        return matching.cost();
    }

    /** The documents that have the words of some way through each stretch that cannot be a gap. */
    private static final class Candidates extends DocIdSetIterator {
        private final List<List<Way>> needed;
        private int doc = -1;

        Candidates(List<List<Way>> stretches) {
            List<List<Way>> worded = stretches.stream()
                    .filter(ways -> ways.stream().allMatch(Candidates::hasWords))
                    .toList();
            needed = worded.isEmpty()
                    ? List.of(stretches.stream()
                            .flatMap(List::stream)
                            .filter(Candidates::hasWords)
                            .toList())
                    : worded;
        }

        private static boolean hasWords(Way way) {
            return !way.positions().stream().allMatch(List::isEmpty);
        }

        @Override
        public int advance(int target) throws IOException {
            doc = target;
            for (int i = 0; i < needed.size() && doc != NO_MORE_DOCS; ) {
                int first = NO_MORE_DOCS;
                for (Way way : needed.get(i)) first = Math.min(first, earliest(way));
                i = first == doc ? i + 1 : 0;
                doc = first;
            }
            return doc;
        }

        /** No document from the current one up to this has all its words. */
        private int earliest(Way way) throws IOException {
            int earliest = doc;
            for (List<TermPositions> forms : way.positions()) {
                int first = forms.isEmpty() ? doc : NO_MORE_DOCS;
                for (TermPositions term : forms) first = Math.min(first, term.documentFrom(doc));
                earliest = Math.max(earliest, first);
            }
            return earliest;
        }

        @Override
        public int nextDoc() throws IOException {
            return advance(doc + 1);
        }

        @Override
        public int docID() {
            return doc;
        }

        @Override
        public long cost() {
            return needed.stream()
                    .mapToLong(ways -> termsOf(ways).stream()
                            .mapToLong(TermPositions::cost)
                            .sum())
                    .min()
                    .orElseThrow();
        }
    }
}
