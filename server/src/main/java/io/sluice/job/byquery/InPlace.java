package io.sluice.job.byquery;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.indices.IndexTarget;
import io.sluice.script.Script;
import io.sluice.source.Wildcards;
import io.sluice.write.Document;
import io.sluice.write.JobCounts;
import io.sluice.write.Operation;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.Addressing;
import io.sluice.write.route.WriteRouter.Item;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Updates or deletes each match on its own primary, if it has not changed since it was chosen. No source travels. */
record InPlace(JobMeans means, QueryOrder order, MatchIndices places) implements MatchAction {
    private static final int BYTES_FOR_A_VIEW = 300;
    private static final int BYTES_FOR_A_SENT_VIEW = 32;
    private static final byte[] NO_CHANGES = "{}".getBytes(StandardCharsets.UTF_8);

    private record Way(IndexMetadata index, List<Addressing.View> views) {}

    @Override
    public WriteRound prepare(List<ListedMatch> matches, long firstPosition) {
        Catalog catalog = means.resolver().cached();
        List<IndexTarget> targets = places.targetsIn(catalog);
        Map<Integer, Optional<Way>> ways = new HashMap<>();
        Map<String, Way> byIndex = new HashMap<>();
        List<PlacedWrite> writes = new ArrayList<>(matches.size());
        for (int i = 0; i < matches.size(); i++) {
            if (matches.get(i).isDone()) continue;
            MatchSource source = places.sourceOf(matches.get(i));
            Way way = ways.computeIfAbsent(matches.get(i).source(), _ -> wayTo(source, catalog, targets, byIndex))
                    .orElse(null);
            if (way == null) continue;
            Document match = matches.get(i).document();
            var unchanged = new WriteCondition(
                    WriteCondition.Kind.SEQ_NO,
                    match.revision().seqNo(),
                    match.revision().term());
            Item item = places.item(matches.get(i), way.index(), unchanged, action(way.index(), firstPosition + i));
            writes.add(new PlacedWrite(firstPosition + i, item, way.views()));
        }
        return new WriteRound(
                matches.size(),
                writes,
                conflictsOf(matches.stream().filter(ListedMatch::isLost).toList()),
                0);
    }

    private JobCounts conflictsOf(List<ListedMatch> lost) {
        JobCounts conflicts = new JobCounts(0, 0, 0, 0, lost.size(), List.of());
        if (lost.isEmpty() || order.proceeds()) return conflicts;
        String index = places.sourceOf(lost.getFirst()).index();
        return conflicts.plus(JobCounts.failed(
                index, null, WriteCondition.conflict(index, "a match was written or deleted after the job's start")));
    }

    /** None if the index is gone, and its documents with it. The primary checks that the aliases stay as they are now. */
    private Optional<Way> wayTo(
            MatchSource source, Catalog catalog, List<IndexTarget> targets, Map<String, Way> byIndex) {
        if (catalog.byUuid(places.uuidOf(source)) == null) {
            places.requireGone(source, catalog);
            return Optional.empty();
        }
        IndexTarget now = places.among(targets, source);
        return Optional.of(byIndex.computeIfAbsent(now.index().uuid(), _ -> wayThrough(now)));
    }

    private Way wayThrough(IndexTarget now) {
        Stream<String> aliases = now.aliases().isEmpty() ? places.namedAliasesOf(now.index()) : now.aliases().stream();
        return new Way(
                now.index(),
                Stream.concat(aliases, order.indices().excludingPatterns())
                        .map(alias -> Addressing.View.of(now.index(), alias))
                        .toList());
    }

    /** About what a round takes to show the aliases that lead to each index to its shards. A reindex shows none. */
    static long bytesOfViews(QueryOrder order, List<MatchSource> sources, Catalog catalog) {
        if (order.copy() != null) return 0;
        return sources.stream()
                .map(source -> source.shard().indexUuid())
                .distinct()
                .map(catalog::byUuid)
                .filter(Objects::nonNull)
                .mapToLong(index -> bytesOfViews(index, order.indices().parts()))
                .sum();
    }

    private static long bytesOfViews(IndexMetadata index, List<String> names) {
        long aliases = 0;
        for (String name : names) {
            if (!Wildcards.isPattern(name)) continue;
            aliases += index.aliases()
                    .propertyStream()
                    .filter(alias -> Wildcards.matches(name, alias.getKey()))
                    .count();
        }
        return aliases * (BYTES_FOR_A_VIEW + (long) index.shards() * BYTES_FOR_A_SENT_VIEW);
    }

    private Operation.Action action(IndexMetadata index, long position) {
        if (order.verb() == QueryOrder.Verb.DELETE) return new Operation.Delete();
        Script script = order.script();
        return script == null
                ? new Operation.Update(NO_CHANGES, null, false, false)
                : new Operation.Scripted(
                        script, null, false, false, index.name(), order.startMillis(), order.seedAt(position), true);
    }
}
