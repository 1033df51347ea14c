package io.sluice.check.judge;

import io.sluice.check.history.Event.VectorChange;
import io.sluice.check.history.Event.VectorSearch;
import io.sluice.check.history.Event.VectorSearch.Near;
import io.sluice.check.history.Event.VectorSearch.Wish;
import io.sluice.check.history.Photo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges each vector search of one index by the changes up to its checkpoint. It may miss a neighbour, but must fill its page, so one whose
 * filter passes less than a page has them all.
 */
final class VectorJudge {
    private static final double TOLERANCE = 1e-5;

    private final Verdict verdict;
    private final List<VectorChange> changes;
    private final List<Photo> originals = new ArrayList<>();

    VectorJudge(List<VectorChange> changes, Verdict verdict) {
        this.verdict = verdict;
        this.changes = changes.stream()
                .sorted(Comparator.comparingLong(VectorChange::dueSeqNo))
                .toList();
        for (VectorChange change : changes) {
            verdict.check(Rule.ONE_WRITE_PER_SEQ_NO, change.seqNo() >= change.dueSeqNo(), change);
            verdict.check(Rule.NO_UNEXPLAINED_SEQ_NO, change.seqNo() <= change.dueSeqNo(), change);
        }
    }

    void judge(VectorSearch search) {
        verdict.check(Rule.REFRESH_IS_VISIBLE, search.maxSeqNo() >= search.refreshedSeqNo(), search);
        verdict.check(
                Rule.NO_UNEXPLAINED_SEQ_NO, search.maxSeqNo() < (long) search.originals() + changes.size(), search);
        if (search.maxSeqNo() < search.originals() - 1L) return;
        List<@Nullable Photo> photos = photosSeenBy(search);
        Wish wish = search.wish();
        List<Near> hits = search.hits();
        long expected = photos.stream()
                .filter(photo -> passes(photo, wish))
                .limit(wish.k())
                .count();
        List<Near> wrong = hits.stream()
                .filter(hit -> !hit.source().equals(photos.get(hit.id()))
                        || !passes(hit.source(), wish)
                        || !isScoredRightly(hit, wish))
                .toList();
        verdict.check(
                Rule.TRUE_NEIGHBOURS,
                wrong.isEmpty()
                        && hits.size() == expected
                        && hits.stream().map(Near::id).distinct().count() == expected
                        && IntStream.range(1, hits.size())
                                .allMatch(i ->
                                        hits.get(i - 1).score() >= hits.get(i).score()),
                search,
                wrong,
                expected + " hits are due");
    }

    /** By number. A deleted one is null. */
    private List<@Nullable Photo> photosSeenBy(VectorSearch search) {
        while (originals.size() < search.originals()) originals.add(Photo.original(originals.size()));
        List<@Nullable Photo> photos = new ArrayList<>(originals);
        for (VectorChange change : changes) {
            if (change.dueSeqNo() <= search.maxSeqNo()) photos.set(change.number(), change.photo());
        }
        return photos;
    }

    private static boolean passes(@Nullable Photo photo, Wish wish) {
        return photo != null && photo.number() < wish.numberBelow() && photo.price() < wish.priceBelow();
    }

    private static boolean isScoredRightly(Near hit, Wish wish) {
        if (wish.hybrid()) return true;
        double distance = IntStream.range(0, Photo.DIMENSION)
                .mapToDouble(i ->
                        Math.pow(hit.source().vector().get(i) - wish.vector().get(i), 2))
                .sum();
        return Math.abs(hit.score() * (1 + distance) - 1) <= TOLERANCE;
    }
}
