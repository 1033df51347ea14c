package io.sluice.snapshot;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.format.Keys;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The indices whose objects a job may come to pin, and so the only ones whose cleanup it holds up. A snapshot's entry names its indices,
 * which cannot be deleted meanwhile. Any other job has their uuids as its {@link RetentionHolds.Job#scope}.
 */
final class JobScopes {
    private JobScopes() {}

    static Stream<String> andLenders(String indexUuid, RetentionHolds holds) {
        return Stream.concat(
                Stream.of(indexUuid),
                holds.loans().stream()
                        .filter(loan -> loan.borrower().equals(indexUuid))
                        .flatMap(loan -> loan.lenders().stream()));
    }

    static String indexOf(String key) {
        return Objects.requireNonNull(Keys.parseSegmentKey(key)).shard().indexUuid();
    }

    /** Those of the shards' objects that no job under way can need. */
    static List<String> outside(Catalog catalog, List<String> keys) {
        RetentionHolds holds = catalog.holds();
        Set<String> held = new HashSet<>();
        for (RetentionHolds.Job job : holds.jobs()) {
            if (job.scope().isEmpty() && !holds.lists(job.id())) return List.of();
            held.addAll(job.scope());
        }
        for (SnapshotEntry entry : holds.snapshots()) {
            if (!holds.runs(entry.uuid())) continue;
            for (String name : entry.indices()) {
                IndexMetadata index = catalog.indices().get(name);
                if (index == null) return List.of();
                andLenders(index.uuid(), holds).forEach(held::add);
            }
        }
        return keys.stream().filter(key -> !held.contains(indexOf(key))).toList();
    }
}
