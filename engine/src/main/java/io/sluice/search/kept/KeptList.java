package io.sluice.search.kept;

import io.sluice.search.column.Thresholds;
import io.sluice.search.match.MatchList;
import io.sluice.search.plan.Technique.Cache;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every match of a question that has few. It serves any page, order and facets, and needs no margin. */
public record KeptList(Coverage coverage, PackedDocs matches) implements Kept {
    /** More take more room than a page and buckets do, and longer to rank and count again. */
    private static final int MOST_MATCHES = 512;

    /** For each shard. Null if there are none to be had. */
    public static @Nullable List<MatchList> recall(Question question) throws IOException {
        for (Kept part : question.kept()) {
            if (!(part instanceof KeptList list)) continue;
            Corrections corrections = question.correctionsOf(list, 0);
            if (corrections == null) return null;
            PackedDocs.Corrected now = list.matches.corrected(corrections);
            List<MatchList> lists = isShort(now.size() / 2) ? now.withTheUncovered() : null;
            if (lists == null) return null;
            if (corrections.isWorthKeeping()) question.keep(new KeptList(corrections.coverage(), now.packed()));
            question.onUsed(Cache.LISTINGS);
            return lists;
        }
        return null;
    }

    private static boolean isShort(long matches) {
        return matches <= Thresholds.size(MOST_MATCHES, 24);
    }

    /** Whether the shards' matches are few enough. */
    public static boolean takes(List<MatchList> lists) {
        long matches = 0;
        for (MatchList list : lists) matches += list.size();
        return isShort(matches);
    }

    public static void keep(Question question, List<MatchList> lists) {
        question.keep(new KeptList(
                question.coverage(),
                PackedDocs.of(question, segment -> lists.get(segment.shard()).in(segment.context()))));
    }

    @Override
    public boolean replaces(Kept older) {
        return true;
    }

    @Override
    public long bytes() {
        return matches.bytes();
    }
}
