package io.sluice.region;

import io.sluice.blob.Requests;
import io.sluice.format.MergeReceipt;
import io.sluice.format.StoredFile;
import io.sluice.runtime.Fibers;
import io.sluice.shard.IndexFile;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Tells the leader how far this region is with one shard's pending merges. Nothing waits for that. For fibers only. */
final class MergeReceipts {
    private final Fibers fibers;
    private final Map<String, MergeReceipt> sent = new HashMap<>();
    private final Set<String> sending = new HashSet<>();

    MergeReceipts(Fibers fibers) {
        this.fibers = fibers;
    }

    /** @param isReady is asked with a merge's first file */
    void report(List<List<StoredFile>> pending, Predicate<IndexFile> isReady, Supplier<Requests> leader) {
        sent.keySet()
                .retainAll(pending.stream().map(files -> files.getFirst().key()).toList());
        for (List<StoredFile> files : pending) {
            String key = files.getFirst().key();
            MergeReceipt receipt = isReady.test(files.getFirst().file()) ? MergeReceipt.READY : MergeReceipt.FETCHING;
            if (sent.get(key) == receipt || !sending.add(key)) continue;
            sent.put(key, receipt);
            var _ = fibers.run(() -> {
                try {
                    receipt.store(leader.get().onlyWhile(() -> sent.containsKey(key)), key);
                } finally {
                    sending.remove(key);
                }
            });
        }
    }
}
