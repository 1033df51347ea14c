package io.sluice.search.hit;

import io.sluice.search.request.Hybrid;
import io.sluice.search.request.SearchRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The best hits of some shards.
 *
 * @param total exact, unless {@code atLeast}
 * @param atLeast whether counting stopped, which it does only above the limit that was asked for
 * @param maxScore NaN if it is not tracked or nothing matched
 */
public record Matches(long total, boolean atLeast, float maxScore, List<Hit> hits) {
    public static final Matches NONE = new Matches(0, Float.NaN, List.of());

    public Matches(long total, float maxScore, List<Hit> hits) {
        this(total, false, maxScore, hits);
    }

    /** The matches of all those shards together. */
    public static Matches merge(List<Matches> parts, SearchRequest request) {
        if (parts.size() == 1) return parts.getFirst();
        long total = 0;
        float maxScore = Float.NaN;
        for (Matches part : parts) {
            total += part.total;
            if (Float.isNaN(maxScore) || part.maxScore > maxScore) maxScore = part.maxScore;
        }
        boolean atLeast = parts.stream().anyMatch(Matches::atLeast);
        Hybrid hybrid = request.fusing();
        if (hybrid != null) {
            List<Hit> all = new ArrayList<>();
            for (Matches part : parts) all.addAll(part.hits);
            return new Matches(total, atLeast, maxScore, Candidates.best(all, hybrid));
        }
        return new Matches(
                total,
                atLeast,
                maxScore,
                request.totalRescore() != null ? TotalWindow.best(parts, request) : mergeHits(parts, request));
    }

    /** Whether a request's hits get their scores only once those of all its shards have met, so that none can be fetched before. */
    public static boolean areScoredLast(SearchRequest request) {
        return request.fusing() != null || request.totalRescore() != null;
    }

    /** For the matches of all a search's shards. It changes nothing unless they {@link #areScoredLast}, or if it has been called before. */
    public Matches withFinalScores(SearchRequest request) {
        return TotalWindow.ranked(Candidates.fused(this, request), request);
    }

    /**
     * Always takes the best of the parts' next hits, so each part keeps its own order. After a {@code rescore} that is not the order
     * of the scores, and sorting by them would make the order depend on how many hits each part has offered.
     */
    private static List<Hit> mergeHits(List<Matches> parts, SearchRequest request) {
        var next = new PriorityQueue<>(Comparator.comparing(Cursor::hit, Hit.order(request.sort())));
        for (Matches part : parts) {
            if (!part.hits.isEmpty()) next.add(new Cursor(part.hits, 0));
        }
        Set<@Nullable Object> groups = new HashSet<>();
        List<Hit> best = new ArrayList<>();
        while (best.size() < request.window() && !next.isEmpty()) {
            Cursor first = next.remove();
            if (request.collapse() == null || groups.add(first.hit().group())) best.add(first.hit());
            if (first.place + 1 < first.hits.size()) next.add(new Cursor(first.hits, first.place + 1));
        }
        return best;
    }

    private record Cursor(List<Hit> hits, int place) {
        Hit hit() {
            return hits.get(place);
        }
    }

    public long memoryBytes() {
        long bytes = 0;
        for (Hit hit : hits) bytes += hit.memoryBytes();
        return bytes;
    }
}
