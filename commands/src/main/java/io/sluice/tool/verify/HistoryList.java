package io.sluice.tool.verify;

import io.sluice.format.Keys;
import io.sluice.history.HistoryManifest;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Reads both places of a shard's history.
 *
 * @param hasChapters whether the bucket has any of the shard, which shows that it has had a list
 */
record HistoryList(BucketReader bucket, Findings findings, ShardId shard, boolean hasChapters) {
    /** The list that a new primary would go on from, which is empty if there is none. */
    HistoryManifest read(Set<String> problems) {
        List<HistoryManifest> whole = new ArrayList<>();
        List<String> missing = new ArrayList<>();
        for (String key : List.of(Keys.history(shard), Keys.spareHistory(shard))) {
            findings.referenced.add(key);
            Findings.note(problems, () -> {
                HistoryManifest found = bucket.find(key, HistoryManifest::decode);
                if (found == null) missing.add(key);
                else whole.add(found);
            });
        }
        HistoryManifest latest = whole.stream().reduce(HistoryManifest.NONE, HistoryManifest::orLater);
        if (latest.term() == 0 && !missing.isEmpty() && (hasChapters || !whole.isEmpty()))
            problems.add(missing.getFirst() + " is missing");
        String loss = latest.loss();
        if (loss != null) problems.add(loss);
        return latest;
    }
}
