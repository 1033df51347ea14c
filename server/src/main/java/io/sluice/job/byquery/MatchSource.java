package io.sluice.job.byquery;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.catalog.IndexMetadata;
import io.sluice.id.ShardId;
import io.sluice.indices.IndexTarget;
import io.sluice.json.Json;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Routing;
import io.sluice.write.SeqNos;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard in which a job looks for matches, and how the request's names reached it.
 *
 * @param filter that of its aliases, as JSON
 * @param chosen the matches, if the query must not run again
 * @param first what the query found, if it may run again but must take nothing newer
 * @param aliases those of the index that the job's names matched at its start, or null if they were not noted
 * @param catalogVersion no later than the catalog in which the names led here, or -1 if it was not noted
 */
public record MatchSource(
        String index,
        ShardId shard,
        @Nullable String filter,
        List<String> routing,
        @Nullable SeqNos chosen,
        @Nullable FirstChoice first,
        @Nullable SortedSet<String> aliases,
        long catalogVersion) {

    MatchSource(String index, ShardId shard, @Nullable String filter, List<String> routing, @Nullable SeqNos chosen) {
        this(index, shard, filter, routing, chosen, null, null, -1);
    }

    /** The filter is claimed once as a text, and for each shard as a message. A wildcard may join those of all aliases. */
    static Stream<MatchSource> allOf(IndexTarget target, List<String> requested, MemoryClaim memory) {
        IndexMetadata index = target.index();
        List<String> keys = target.searchRouting(requested);
        Stream<ShardId> shards = keys.isEmpty()
                ? index.shardIds().stream()
                : keys.stream()
                        .map(key -> index.shard(Routing.shardOf(index, key)))
                        .distinct();
        String filter = filterOf(target, memory);
        List<ShardId> reached = shards.toList();
        if (filter != null) memory.add((long) filter.length() * (Character.BYTES + reached.size()));
        return reached.stream().map(shard -> new MatchSource(index.name(), shard, filter, keys, null));
    }

    /** It is read back first, since the node that took the alias from a client may hold its numbers in other types. */
    private static @Nullable String filterOf(IndexTarget target, MemoryClaim memory) {
        return target.filterText(memory, part -> Json.parse(Json.toBytes(part)));
    }

    public static String text(JsonNode json) {
        return new String(Json.toBytes(json), StandardCharsets.UTF_8);
    }

    MatchSource keepingTo(SeqNos matches) {
        return new MatchSource(index, shard, filter, routing, matches, first, aliases, catalogVersion);
    }

    MatchSource boundedBy(@Nullable FirstChoice choice) {
        return new MatchSource(index, shard, filter, routing, chosen, choice, aliases, catalogVersion);
    }

    MatchSource knownAs(@Nullable SortedSet<String> names) {
        return new MatchSource(index, shard, filter, routing, chosen, first, names, catalogVersion);
    }

    MatchSource reachedIn(long version) {
        return new MatchSource(index, shard, filter, routing, chosen, first, aliases, version);
    }

    boolean mayHaveHad(String alias) {
        return aliases == null || aliases.contains(alias);
    }

    /** Whether the target is reached with the same filter and routing. */
    boolean isSeenAlikeIn(IndexTarget now, QueryOrder order) {
        return Objects.equals(filterOf(now, MemoryClaim.uncounted()), filter)
                && now.searchRouting(order.routing()).equals(routing);
    }

    static List<MatchSource> readAll(Decoder in) {
        List<MatchSource> sources = new ArrayList<>(in.list(MatchSource::readFrom));
        if (in.remaining() == 0) return sources;
        Map<String, SortedSet<String>> aliasesByIndex = new HashMap<>();
        sources.replaceAll(source -> {
            FirstChoice first = in.optional(FirstChoice::readFrom);
            List<String> names = in.optional(Decoder::strings);
            if (names != null) aliasesByIndex.put(source.index, new TreeSet<>(names));
            return source.boundedBy(first).knownAs(aliasesByIndex.get(source.index));
        });
        if (in.remaining() > 0) sources.replaceAll(source -> source.reachedIn(in.fixedLong()));
        return sources;
    }

    /** Nothing may follow them. An order of release 0.4.0 ends after the list. */
    static Encoder writeAll(List<MatchSource> sources, Encoder out) {
        out.list(sources, MatchSource::writeTo);
        Set<String> indices = new HashSet<>();
        for (MatchSource source : sources) {
            out.optional(source.first, FirstChoice::writeTo);
            // A pattern may match thousands, so only an index's first shard has them.
            out.optional(
                    indices.add(source.index) ? source.aliases : null, (names, _) -> out.strings(List.copyOf(names)));
        }
        sources.forEach(source -> out.fixedLong(source.catalogVersion));
        return out;
    }

    static MatchSource readFrom(Decoder in) {
        return new MatchSource(
                in.string(), ShardId.readFrom(in), in.optionalString(), in.strings(), in.optional(SeqNos::readFrom));
    }

    void writeTo(Encoder out) {
        shard.writeTo(out.string(index));
        out.optionalString(filter).strings(routing).optional(chosen, SeqNos::writeTo);
    }
}
