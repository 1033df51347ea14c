package io.sluice.search.lucene;

import io.sluice.search.best.ListScorer;
import io.sluice.search.column.Thresholds;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.MatchHint;
import io.sluice.search.match.MatchList;
import io.sluice.search.match.NumberRange;
import io.sluice.search.match.OpeningCost;
import io.sluice.search.match.Scan;
import io.sluice.search.plan.Technique.Hits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * Gives a sink the matches of one shard, scored if the search needs that. Once the sink has a page, only <i>contenders</i> can still
 * get onto it. They are a condition like any other, which is made anew as the minimum competitive score rises, and scanned in the query's place.
 */
final class Ranking {
    /** Each word of the query needs a score for each. */
    private static final int DOCS_AT_ONCE = 512;

    /** Starting a scan costs about as much as ranking so many matches. */
    private static final int MATCHES_A_SCAN = 192;

    /** And going through so many postings as much as ranking one, if their clauses have no notes yet. */
    static final int POSTINGS_A_MATCH = 8;

    /** Fewer known matches of a segment are ranked sooner than its notes are found or made. */
    private static final int LEAST_SCANNED_AGAIN = 6_000;

    private static final int FIRST_STEP = 512;

    /** Matches that are found already are left to a scan of the contenders only if ranking them costs so many starts. */
    private static final int SCANS_A_LEFTOVER = 8;

    private final ShardScanner shard;
    private final Conjunction query;
    private final MatchSink sink;
    private final @Nullable ListScorer scorer;
    private final int matchesAScan = Thresholds.size(MATCHES_A_SCAN, 4);
    private ListScorer.@Nullable Cursor scores;
    private Condition.@Nullable All filters;
    private int[] some = {};
    private int step = FIRST_STEP;
    private float leastScore;
    private @Nullable Condition contenders;

    /** Since the contenders were last worked out. */
    private long given;

    private boolean skipped;

    Ranking(ShardScanner shard, Conjunction query, MatchSink sink) throws IOException {
        this.shard = shard;
        this.query = query;
        this.sink = sink;
        this.scorer = query.scoring && query.scored != null ? ListScorer.of(query.scored, shard.conditions()) : null;
    }

    /**
     * Returns whether it gave the sink every match.
     *
     * @param listed the matches, if they are known
     * @param base the number of the shard's first document in its group
     */
    boolean run(@Nullable MatchList listed, int base) throws IOException {
        for (LeafReaderContext segment : shard.getLeafContexts()) {
            int[] known = listed == null ? null : listed.in(segment);
            if (known != null ? known.length == 0 : shard.conditionOf(query).rulesOut(segment)) continue;
            shard.cancellation.check();
            scores = scorer == null ? null : scorer.open(segment);
            sink.open(segment, base + segment.docBase);
            if (known == null) scan(segment, 0);
            else if (isWorthScanningAgain(segment, known.length)) scanWithAHeadStart(segment, known);
            else give(known, 0, known.length);
        }
        return !skipped;
    }

    private boolean isWorthScanningAgain(LeafReaderContext segment, int matches) throws IOException {
        if (matches < Thresholds.size(LEAST_SCANNED_AGAIN, 4) || !shard.plan.allows(Hits.PRUNED_SCAN)) return false;
        if (!(sink.ranksByScore() ? scorer != null && scorer.hasFewContenders() : sink.ranksByValue())) return false;
        return (long) matches * POSTINGS_A_MATCH >= MatchList.bound(shard.conditionOf(query), segment);
    }

    /** The matches that are known serve until they have set a minimum competitive score. */
    private void scanWithAHeadStart(LeafReaderContext segment, int[] known) throws IOException {
        int next = giveUntilThereAreContenders(known, known.length);
        if (known.length - next < matchesAScan) give(known, next, known.length);
        else scan(segment, next == 0 ? 0 : known[next] & -Long.SIZE);
    }

    /** Returns how many it gave. A scan can begin at the next, whose word of 64 documents has none that was given. */
    private int giveUntilThereAreContenders(int[] matches, int count) throws IOException {
        int next = 0;
        while (next < count && contenders() == null) {
            int end = Math.min(count, next + Math.max(matchesAScan, next));
            while (end < count && matches[end] / Long.SIZE == matches[end - 1] / Long.SIZE) end++;
            give(matches, next, end);
            next = end;
        }
        return next;
    }

    private void scan(LeafReaderContext segment, int first) throws IOException {
        shard.plan.onUsed(Hits.PRUNED_SCAN);
        int end = segment.reader().maxDoc();
        for (int from = first; from < end; ) {
            Condition few = contenders();
            skipped |= few != null;
            Scan scan = new Scan(few != null ? few : shard.conditionOf(query), segment, from, end);
            from = follow(scan, few, end);
        }
    }

    /** Gives what it finds until the contenders change, and returns the document at which the next scan must begin. */
    private int follow(Scan scan, @Nullable Condition scanned, int end) throws IOException {
        while (scan.reached() < end && isStillCurrent(scanned)) {
            IntsRef found = scan.step(step);
            // A window of bits gives thousands of matches however few were asked for.
            int next = scanned == null && found.length > SCANS_A_LEFTOVER * matchesAScan
                    ? giveUntilThereAreContenders(found.ints, found.length)
                    : 0;
            step = Math.min(2 * step, Scan.LONG_STEP);
            if (next > 0 && found.length - next > SCANS_A_LEFTOVER * matchesAScan) return found.ints[next] & -Long.SIZE;
            give(found.ints, next, found.length);
        }
        return scan.reached();
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isStillCurrent(@Nullable Condition scanned) throws IOException {
        return contenders() == scanned;
    }

    /** Null if any match may be one. */
    private @Nullable Condition contenders() throws IOException {
        // A clause that is costly to open must not be opened for each new minimum competitive score.
        if (given < matchesAScan || !sink.hasRaisedBar() || !OpeningCost.isLow(shard.conditionOf(query)))
            return contenders;
        given = 0;
        NumberRange values = sink.valuesOfInterest();
        Condition scoring = scorer != null && leastScore > 0 ? scorer.contenders() : null;
        if (values != null)
            contenders = new Condition.Hinted(shard.conditionOf(query), new MatchHint.Values(values, shard.columns));
        else if (scoring != null) contenders = filters().and(scoring);
        return contenders;
    }

    private Condition.All filters() throws IOException {
        if (filters != null) return filters;
        Conditions conditions = shard.conditions();
        List<Condition> required = new ArrayList<>(List.of(new Condition.Everything()));
        List<Condition> excluded = new ArrayList<>();
        for (Query filter : query.filters) required.add(conditions.of(filter));
        for (Query exclusion : query.exclusions) excluded.add(conditions.of(exclusion));
        filters = new Condition.All(required, excluded);
        return filters;
    }

    private void give(int[] docs, int from, int to) throws IOException {
        for (int first = from; first < to; first += DOCS_AT_ONCE) {
            int size = Math.min(DOCS_AT_ONCE, to - first);
            if (first > 0) {
                shard.cancellation.check();
                if (some.length == 0) some = new int[DOCS_AT_ONCE];
                System.arraycopy(docs, first, some, 0, size);
            }
            int[] batch = first == 0 ? docs : some;
            sink.take(batch, scores == null ? null : scores.score(batch, size), size);
            given += size;
            if (scorer == null || !(sink.leastScore() > leastScore)) continue;
            leastScore = sink.leastScore();
            scorer.raiseBar(leastScore);
        }
    }
}
