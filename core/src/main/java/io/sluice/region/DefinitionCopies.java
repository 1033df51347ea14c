package io.sluice.region;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Priority;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.format.Keys;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.SafetyTimes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Brings the definitions that the leader's checkpoints and log records name into this region. For fibers only. */
final class DefinitionCopies {
    private final NodeContext node;
    private final CatalogService catalogs;
    private final Leader leader;
    private final CatalogMirror mirror;
    private final Map<String, Set<Definition.Id>> copied = new HashMap<>();

    DefinitionCopies(NodeContext node, CatalogService catalogs, Leader leader, CatalogMirror mirror) {
        this.node = node;
        this.catalogs = catalogs;
        this.leader = leader;
        this.mirror = mirror;
    }

    /** Any thread may ask. */
    boolean hasVersion(String uuid, long mappingVersion) {
        IndexMetadata index = catalogs.current().byUuid(uuid);
        return index != null && index.mappingVersion() >= mappingVersion;
    }

    boolean has(String uuid, Definition.Id id) {
        IndexMetadata index = catalogs.current().byUuid(uuid);
        return index != null
                && (index.definition().id().equals(id)
                        || copied.getOrDefault(uuid, Set.of()).contains(id));
    }

    /** A log record may name one that the leader had only between two reads of its catalog. Cleanup keeps it once the catalog has a later one. */
    void copy(String uuid, Definition.Id id) {
        copied.keySet().removeIf(each -> catalogs.current().byUuid(each) == null);
        if (!hasVersion(uuid, id.version())) mirror.sync();
        IndexMetadata index = catalogs.current().byUuid(uuid);
        if (index == null || !hasVersion(uuid, id.version()) || has(uuid, id)) return;
        long deadline = node.now() + SafetyTimes.REQUEST_DEADLINE;
        BlobStore.Blob theirs = leader.requests()
                .get(Keys.definition(index.requireRegion().peer().uuid(), id.version(), id.tag()));
        if (theirs == null || !Definition.decode(theirs.bytes()).id().equals(id)) return;
        node.bucket()
                .requests(Priority.URGENT, () -> node.now() < deadline)
                .putWhole(Keys.definition(uuid, id.version(), id.tag()), BlobStore.Body.of(theirs.bytes()));
        copied.computeIfAbsent(uuid, _ -> new HashSet<>()).add(id);
    }
}
