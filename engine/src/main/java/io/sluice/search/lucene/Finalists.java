package io.sluice.search.lucene;

import io.sluice.search.best.ScoreDrift;
import io.sluice.search.column.Thresholds;
import io.sluice.search.kept.Corrections;
import io.sluice.search.kept.Kept;
import io.sluice.search.kept.KeptList;
import io.sluice.search.kept.PackedDocs;
import io.sluice.search.kept.Question;
import io.sluice.search.kept.ShardSegment;
import io.sluice.search.kept.Signature;
import io.sluice.search.match.MatchList;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.plan.Technique.Hits;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.TotalHits;
import org.jspecify.annotations.Nullable;

/** Finds and makes the {@link KeptPage}s of one search, whose group has all the shards of its question. */
final class Finalists {
    /** More take longer to rank than a pruned scan does. */
    private static final int MOST = 1_024;

    private static final int MOST_BEYOND_THE_PAGE = 128;
    /** For the finalists that will be deleted, or change. */
    private static final int SPARE = 8;

    private final Question question;
    private final HitSearch search;
    private final Signature order;
    private final boolean byScore;
    private final float[] scales;

    private Finalists(Question question, HitSearch search, Signature order, boolean byScore, float[] scales) {
        this.question = question;
        this.search = search;
        this.order = order;
        this.byScore = byScore;
        this.scales = scales;
    }

    static int most() {
        return Thresholds.size(MOST, 24);
    }

    /** Null unless the first key is a field of numbers, or a score whose drift has a bound. */
    static @Nullable Finalists of(Question question, HitSearch search) throws IOException {
        if (!search.allows(Cache.PAGES)
                || search.isCollapsed()
                || search.isInDocOrder()
                || search.window() >= MOST
                || (search.pageEnd() != null && !search.pageEnd().isExact())) return null;
        SortField first = search.order().getSort()[0];
        boolean byScore = first.equals(SortField.FIELD_SCORE);
        Signature.Builder name = new Signature.Builder().number(byScore ? 1 : 0);
        ScoreDrift drift = new ScoreDrift(name, search.compiled().usesClock());
        Query scored = search.query().scored;
        if (byScore && scored != null) {
            for (ShardScanner shard : search.group().shards) drift.add(scored, shard.conditions());
        } else if (first instanceof SortedNumericSortField by && by.getMissingValue() instanceof Long missing) {
            name.text(by.getField()).number(by.getSelector().ordinal());
            name.number(by.getReverse() ? 1 : 0).number(missing);
        } else {
            return null;
        }
        Signature order = name.build();
        return order == null ? null : new Finalists(question, search, order, byScore, drift.scales());
    }

    /** The finalists of an earlier search, corrected. */
    final class Recalled {
        /** For each shard. They include every match in the small segments. */
        final List<MatchList> candidates;

        private final KeptPage page;
        private final Corrections corrections;
        private final PackedDocs.Corrected finalists;

        private Recalled(
                KeptPage page, Corrections corrections, PackedDocs.Corrected finalists, List<MatchList> candidates) {
            this.page = page;
            this.corrections = corrections;
            this.finalists = finalists;
            this.candidates = candidates;
        }

        /** Whether no other match can have this key or a better one. */
        boolean reaches(long key) {
            if (page.lastKey() == Long.MAX_VALUE) return true;
            if (!byScore || key == Long.MAX_VALUE) return key <= page.lastKey();
            float leftOut = FirstKey.Score.scoreOf(page.lastKey()) * ScoreDrift.growth(page.scales(), scales);
            return FirstKey.Score.scoreOf(key) > leftOut;
        }

        /** Call it if they have served. Returns the number of matches, or null if that must be counted. */
        @Nullable
        TotalHits onUsed(int countLimit) throws IOException {
            question.onUsed(Cache.PAGES);
            long uncovered = -finalists.size();
            for (MatchList list : candidates) uncovered += list.size();
            long total = Math.max(0, page.total() - corrections.touchedDocs());
            boolean exact = page.exact() && corrections.touchedDocs() == 0;
            // What the changed documents were is costly to read, and seldom decides whether the limit is passed.
            if (page.exact() && !exact && total + uncovered <= countLimit) {
                total = page.total();
                exact = true;
                for (Corrections.Touched touched : corrections.touched())
                    total += touched.are().docs().length - touched.were().docs().length;
            }
            if (corrections.isWorthKeeping())
                question.keep(page.at(corrections.coverage(), finalists.packed(), total, exact));
            total += uncovered;
            if (exact) return new TotalHits(total, TotalHits.Relation.EQUAL_TO);
            return total > countLimit ? new TotalHits(total, TotalHits.Relation.GREATER_THAN_OR_EQUAL_TO) : null;
        }
    }

    /** @param shown the key at which the last page ended, or the lowest */
    @Nullable
    Recalled recall(long shown) throws IOException {
        KeptPage nearest = null;
        for (Kept part : question.kept()) {
            if (!(part instanceof KeptPage page) || !page.order().equals(order)) continue;
            if (shown < page.firstKey() || shown > page.lastKey()) continue;
            if (nearest == null || page.lastKey() > nearest.lastKey()) nearest = page;
        }
        if (nearest == null || (nearest.finalists().size() < search.window() && nearest.lastKey() < Long.MAX_VALUE))
            return null;
        Corrections corrections = question.correctionsOf(nearest, 0);
        if (corrections == null) return null;
        PackedDocs.Corrected finalists = nearest.finalists().corrected(corrections);
        List<MatchList> candidates = finalists.size() > nearest.mostFinalists() ? null : finalists.withTheUncovered();
        return candidates == null ? null : new Recalled(nearest, corrections, finalists, candidates);
    }

    /** How many of the first matches to keep, or zero. */
    int depth(long shown) {
        List<MatchList> lists = lists();
        // Scores that are above the last page's end may fall below it.
        if ((byScore && shown != Long.MIN_VALUE)
                || (lists != null && search.allows(Cache.LISTINGS) && KeptList.takes(lists))) return 0;
        return search.window() + Math.min(search.window(), MOST_BEYOND_THE_PAGE) + Thresholds.size(SPARE, 2);
    }

    private @Nullable List<MatchList> lists() {
        return Recall.listsOf(search.group().shards, _ -> search.query(), Hits.MATCH_LIST);
    }

    /** Call it when all have been ranked. */
    void keep(CompetitiveMatches ranked) {
        int[] docs = ranked.finalists();
        if (docs == null) return;
        PackedDocs packed =
                PackedDocs.of(question, segment -> search.group().within(docs, segment.shard(), segment.context()));
        List<MatchList> lists = lists();
        long total = lists == null ? packed.size() : 0;
        if (lists != null) {
            for (ShardSegment segment : question.large())
                total += lists.get(segment.shard()).in(segment.context()).length;
        }
        question.keep(new KeptPage(
                question.coverage(),
                order,
                ranked.shownKey(),
                ranked.bar(),
                scales,
                packed,
                2 * docs.length + MOST_BEYOND_THE_PAGE,
                total,
                lists != null));
    }
}
