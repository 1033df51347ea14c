package io.sluice.search.hit;

import io.sluice.search.request.Hybrid;
import io.sluice.search.request.SearchRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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
        List<Hit> all = new ArrayList<>();
        for (Matches part : parts) {
            total += part.total;
            if (Float.isNaN(maxScore) || part.maxScore > maxScore) maxScore = part.maxScore;
            all.addAll(part.hits);
        }
        boolean atLeast = parts.stream().anyMatch(Matches::atLeast);
        Hybrid hybrid = request.fusing();
        if (hybrid != null) return new Matches(total, atLeast, maxScore, Candidates.best(all, hybrid));
        all.sort(Hit.order(request.sort()));
        Set<@Nullable Object> groups = new HashSet<>();
        List<Hit> best = all.stream()
                .filter(hit -> request.collapse() == null || groups.add(hit.group()))
                .limit(request.window())
                .toList();
        return new Matches(total, atLeast, maxScore, best);
    }

    public long memoryBytes() {
        long bytes = 0;
        for (Hit hit : hits) bytes += hit.memoryBytes();
        return bytes;
    }
}
