package io.sluice.rest.search;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.rest.RestRequest;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.ShardRef;
import io.sluice.search.view.FixedViews;
import io.sluice.write.Routing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of a point in time in which an inner search looks.
 *
 * @param name an index, or an alias as it stood at the opening
 * @param routing as in a live search. If it has keys, only their shards are meant
 * @param filtered whether the filters under which it was opened apply
 */
record HeldPart(String name, @Nullable String routing, boolean filtered) {
    List<ShardRef> of(FixedViews.PinnedShards pinned, Catalog present) {
        Set<String> aliased =
                Set.copyOf(Objects.requireNonNull(pinned.aliases()).uuidsOf(name));
        List<String> keys = RestRequest.routingKeysOf(routing);
        List<ShardRef> part = new ArrayList<>();
        for (ShardRef shard : pinned.shards()) {
            IndexRef index = shard.index();
            if (!index.name().equals(name) && !aliased.contains(index.uuid())) continue;
            IndexMetadata spread = present.byUuid(index.uuid());
            if (!keys.isEmpty()
                    && spread != null
                    && keys.stream().noneMatch(key -> Routing.shardOf(spread, key) == shard.number())) continue;
            if (!filtered) index = index.withFilter(null);
            part.add(new ShardRef(index, shard.number(), part.size(), shard.minSeqNo(), shard.pin()));
        }
        return part;
    }
}
