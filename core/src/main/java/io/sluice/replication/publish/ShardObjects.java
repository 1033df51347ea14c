package io.sluice.replication.publish;

import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Bundle;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.replication.cleanup.UploadNotes;
import io.sluice.replication.message.NodeContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The objects that one primary term stores under its shard: large flushes, large merges, and files moved out of packs. */
final class ShardObjects {
    private final NodeContext node;
    private final ShardId shard;
    private final long term;
    private final Retention retention;
    private final BooleanSupplier wanted;
    private final Set<String> uploading = new HashSet<>();
    private long written;

    ShardObjects(NodeContext node, ShardId shard, long term, Retention retention, BooleanSupplier wanted) {
        this.node = node;
        this.shard = shard;
        this.term = term;
        this.retention = retention;
        this.wanted = wanted;
    }

    <T> T store(Priority priority, Function<Bundle, T> fill) {
        return store(priority, (requests, _) -> requests, fill);
    }

    /** Fills and stores a new object. The caller must record its use before it next waits, or cleanup may take it. */
    <T> T store(Priority priority, BiFunction<Requests, Bundle, Requests> limit, Function<Bundle, T> fill) {
        Keys.SegmentKey place = new Keys.SegmentKey(shard, term, written++);
        Bundle bundle = new Bundle(Keys.segment(shard, term, place.number()));
        T result = fill.apply(bundle);
        Requests requests = limit.apply(node.bucket().requests(priority, wanted), bundle);
        Bundle note = requests.needsParts(bundle.length()) ? new Bundle(UploadNotes.keyFor(place)) : null;
        List<Bundle> bundles = note == null ? List.of(bundle) : List.of(note, bundle);
        bundles.forEach(each -> uploading.add(each.key()));
        try {
            bundles.forEach(each -> each.upload(requests));
            return result;
        } finally {
            for (Bundle each : bundles) {
                uploading.remove(each.key());
                retention.onFound(each.key());
            }
        }
    }

    /** For one that somebody else may have stored under the shard. */
    void onFound(String key) {
        retention.onFound(key);
    }

    Set<String> uploading() {
        return uploading;
    }
}
