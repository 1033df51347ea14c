package io.sluice.sim;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.check.history.CheckListing;
import io.sluice.check.history.Event;
import io.sluice.id.ShardId;
import io.sluice.index.ShardView;
import io.sluice.json.Json;
import io.sluice.write.Document;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import io.sluice.write.WriteCondition;
import io.sluice.write.route.WriteRouter;
import io.sluice.write.route.WriteRouter.Refresh;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.jspecify.annotations.Nullable;

/** Writes and reads listings through any node's router, and records them as {@code sluice check} would. */
final class DocumentClients {
    private static final int IDS = 12;

    private final World world;
    private final Recorder record;
    private final IndexMetadata index;
    private final Map<String, Event.Revision> lastPuts = new HashMap<>();
    private long stamps;

    DocumentClients(World world, Recorder record, IndexMetadata index) {
        this.world = world;
        this.record = record;
        this.index = index;
    }

    void sendOne(LuceneNode.Run run) {
        if (world.chance(0.2))
            get(run, world.pick(index.shardIds()), world.pick(List.of("internal-", "external-")) + anyNumber());
        else
            write(
                    run,
                    Stream.generate(this::anyChange)
                            .limit(world.pick(List.of(1, 1, 6)))
                            .toList());
    }

    /** Completes with whether every shard took a write, and every copy that may serve has it. */
    CompletableFuture<Boolean> probe(LuceneNode.Run run) {
        return write(
                run,
                index.shardIds().stream()
                        .map(shard -> change(shard, "internal-0", Event.Action.INDEX, 0, null))
                        .toList(),
                Refresh.NOW);
    }

    /** Records all that a copy serves. */
    void read(LuceneNode.Run run, ShardId shard, ShardView view) throws IOException {
        List<Event.Doc> docs = Recorder.documents(view, MatchAllDocsQuery.INSTANCE).stream()
                .map(found -> doc(
                        found.id(), new Revision(found.version(), found.seqNo(), found.primaryTerm()), found.source()))
                .sorted(Comparator.comparing(Event.Doc::id))
                .toList();
        Event.Call call = record.call(run, record.now(), null);
        String digest = docs.toString();
        record.add(new Event.Contents(digest, docs));
        record.add(new Event.Search(
                call,
                call.start(),
                new Event.Query(List.of(shard.toString()), null, true, 0, Map.of(), false),
                List.of(new Event.View(shard.toString(), call.node(), view.checkpoint(), view.maxSeqNo(), 0, digest)),
                docs.size(),
                Recorder.sum(view, "weight"),
                -1));
    }

    private void write(LuceneNode.Run run, List<Event.Change> changes) {
        write(run, changes, world.chance(0.05) ? Refresh.WAIT_FOR : Refresh.NO);
    }

    private CompletableFuture<Boolean> write(LuceneNode.Run run, List<Event.Change> changes, Refresh refresh) {
        List<WriteRouter.Item> items = changes.stream()
                .map(change -> new WriteRouter.Item(known(run), ShardId.parse(change.shard()), operation(change)))
                .toList();
        return record.execute(run, items, refresh, (position, call, outcome) -> {
            Event.Change change = changes.get(position);
            Outcome.Written written = outcome instanceof Outcome.Written done ? done : null;
            Event.Revision revision = written == null ? null : revision(written.revision());
            if (revision != null && change.action() != Event.Action.DELETE)
                lastPuts.put(change.shard() + change.id(), revision);
            String result = written == null ? "" : written.result().name().toLowerCase(Locale.ROOT);
            record.add(new Event.Write(call, change, refresh != Refresh.NO, result, revision));
        });
    }

    private void get(LuceneNode.Run run, ShardId shard, String id) {
        var item = new WriteRouter.Item(
                known(run), shard, new Operation(id, null, WriteCondition.NONE, new Operation.Get(true)));
        record.execute(
                run,
                List.of(item),
                Refresh.NO,
                (_, call, outcome) -> record.add(new Event.Get(
                        outcome instanceof Outcome.Missing
                                ? new Event.Call(call.node(), call.start(), call.end(), 404, "")
                                : call,
                        shard.toString(),
                        id,
                        outcome instanceof Outcome.Found(Document found)
                                ? doc(id, found.revision(), found.source())
                                : null)));
    }

    private IndexMetadata known(LuceneNode.Run run) {
        return Objects.requireNonNullElse(run.catalog.current().byUuid(index.uuid()), index);
    }

    private Event.Change anyChange() {
        ShardId shard = world.pick(index.shardIds());
        if (world.chance(0.25)) {
            Event.Action action = world.chance(0.3) ? Event.Action.DELETE : Event.Action.INDEX;
            return change(
                    shard,
                    "external-" + anyNumber(),
                    action,
                    20_000 + world.now() - world.random().nextInt(20_000),
                    null);
        }
        String id = "internal-" + anyNumber();
        Event.Action action = world.chance(0.6) ? Event.Action.UPSERT : world.pick(List.of(Event.Action.values()));
        boolean conditional = action != Event.Action.CREATE && action != Event.Action.UPSERT && world.chance(0.3);
        return change(shard, id, action, 0, conditional ? lastPuts.get(shard + id) : null);
    }

    private Event.Change change(
            ShardId shard, String id, Event.Action action, long version, Event.@Nullable Revision ifAt) {
        return new Event.Change(shard.toString(), id, action, "" + ++stamps, version, ifAt);
    }

    private int anyNumber() {
        return world.random().nextInt(IDS);
    }

    private static Operation operation(Event.Change change) {
        ObjectNode listing = CheckListing.of(change.id(), change.stamp()).source(change.shard());
        if (change.stamp().endsWith("00")) listing.put("extra" + change.stamp(), 1);
        byte[] source = Json.toBytes(listing);
        byte[] patch = Json.toBytes(CheckListing.patch(change.id(), change.stamp()));
        WriteCondition condition = change.action() == Event.Action.CREATE ? WriteCondition.ABSENT : WriteCondition.NONE;
        if (change.externalVersion() > 0)
            condition = new WriteCondition(WriteCondition.Kind.EXTERNAL, change.externalVersion(), 0);
        if (change.ifAt() != null)
            condition = new WriteCondition(
                    WriteCondition.Kind.SEQ_NO,
                    change.ifAt().seqNo(),
                    change.ifAt().term());
        return new Operation(
                change.id(),
                null,
                condition,
                switch (change.action()) {
                    case INDEX, CREATE -> new Operation.Index(source);
                    case UPDATE -> new Operation.Update(patch, null, false, false);
                    case UPSERT -> new Operation.Update(patch, source, false, false);
                    case DELETE -> new Operation.Delete();
                });
    }

    private static Event.Doc doc(String id, Revision revision, byte[] source) {
        return Event.Doc.of(id, revision(revision), Json.parse(source));
    }

    private static Event.Revision revision(Revision revision) {
        return new Event.Revision(revision.seqNo(), revision.term(), revision.version());
    }
}
