package io.sluice.search.hit;

import io.sluice.search.request.Rescore;
import io.sluice.search.request.SearchRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * The hits of a search whose {@link Rescore} has one window for all shards, before that is known. Each node rescores its best, which
 * are somewhat more than its even share of the window, and the gatherer takes the window from them all by their first scores.
 *
 * <p>Such a candidate travels with its first score. Its only sort value holds the score that it has inside the window, and whether its
 * node may have left out hits right after it. If it has, and that is inside the window, the search must ask for more.
 */
public final class TotalWindow {
    private static final Comparator<Hit> BEST_FIRST = Hit.order(List.of());
    private static final long MORE_FOLLOW = 1;

    private TotalWindow() {}

    public static Hit candidate(Hit first, float rescored, boolean moreFollow) {
        return marked(
                first, Integer.toUnsignedLong(Float.floatToIntBits(rescored)) << 1 | (moreFollow ? MORE_FOLLOW : 0));
    }

    private static Hit marked(Hit hit, long mark) {
        return new Hit(hit.rank(), hit.doc(), hit.score(), List.of(mark), hit.group(), Hit.NOT_FETCHED);
    }

    private static long markOf(Hit candidate) {
        return (Long) Objects.requireNonNull(candidate.sortValues().getFirst());
    }

    /** As many as the window and the page need. Each part is in order, which the sort makes use of. */
    static List<Hit> best(List<Matches> parts, SearchRequest request) {
        List<Hit> all = new ArrayList<>();
        for (Matches part : parts) all.addAll(part.hits());
        all.sort(BEST_FIRST);
        int needed = request.neededForRescoring();
        Set<@Nullable Object> groups = new HashSet<>();
        List<Hit> best = new ArrayList<>(Math.min(needed, all.size()));
        for (int i = 0; i < all.size() && best.size() < needed; i++) {
            Hit hit = all.get(i);
            if (request.collapse() == null || groups.add(hit.group())) best.add(hit);
            else if ((markOf(hit) & MORE_FOLLOW) != 0)
                best.set(best.size() - 1, marked(best.getLast(), markOf(best.getLast()) | MORE_FOLLOW));
        }
        return best;
    }

    private static boolean areCandidates(Matches all, SearchRequest request) {
        return request.totalRescore() != null
                && !all.hits().isEmpty()
                && !all.hits().getFirst().sortValues().isEmpty();
    }

    /** Whether the matches of all a search's shards may lack a hit that the window or the page needs. */
    public static boolean isShort(List<Matches> parts, SearchRequest request) {
        Hit lastSure = null;
        for (Matches part : parts) {
            if (!areCandidates(part, request)) continue;
            for (Hit hit : part.hits()) {
                if ((markOf(hit) & MORE_FOLLOW) != 0 && (lastSure == null || BEST_FIRST.compare(hit, lastSure) < 0))
                    lastSure = hit;
            }
        }
        if (lastSure == null) return false;
        Set<@Nullable Object> groups = new HashSet<>();
        int sure = 0;
        for (Matches part : parts) {
            for (Hit hit : part.hits()) {
                if (BEST_FIRST.compare(hit, lastSure) > 0) break;
                if (request.collapse() == null || groups.add(hit.group())) sure++;
            }
        }
        return sure < request.neededForRescoring();
    }

    /** Takes the merged matches of all a search's shards. Those that are no candidates, or were ranked already, stay as they are. */
    public static Matches ranked(Matches all, SearchRequest request) {
        if (!areCandidates(all, request)) return all;
        Rescore rescore = Objects.requireNonNull(request.totalRescore());
        List<Hit> candidates = all.hits();
        int window = Math.min(rescore.window(), candidates.size());
        // The best first, and of equal ones that with the better first score.
        long[] order = new long[window];
        Arrays.setAll(
                order, i -> (long) ~NumericUtils.floatToSortableInt(rescoredOf(candidates.get(i))) << Integer.SIZE | i);
        Arrays.sort(order);

        List<Hit> hits = new ArrayList<>();
        for (int i = 0; i < Math.min(request.window(), candidates.size()); i++) {
            Hit hit = candidates.get(i < window ? (int) order[i] : i);
            float score = i < window ? rescoredOf(hit) : hit.score() * rescore.firstWeight();
            hits.add(new Hit(hit.rank(), hit.doc(), score, List.of(), hit.group(), Hit.NOT_FETCHED));
        }
        return new Matches(all.total(), all.atLeast(), hits.getFirst().score(), hits);
    }

    private static float rescoredOf(Hit candidate) {
        return Float.intBitsToFloat((int) (markOf(candidate) >>> 1));
    }
}
