package io.sluice.sim;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.check.history.Event;
import io.sluice.error.SluiceException;
import io.sluice.index.ShardView;
import io.sluice.index.document.StoredDocument;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.write.Operation;
import io.sluice.write.WriteCondition;
import io.sluice.write.route.WriteRouter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * Changes the catalog through any node, and records it as {@code sluice check} would: the rules of an index that seldom
 * publishes, new fields and aliases that must be added once or not at all, and indices that come and go.
 */
final class CatalogClients {
    private static final int STEPS = 20;
    private static final Pattern MARK = Pattern.compile("mark-\\d+");

    static final IndexMetadata RULES = index(
            "rules", 1, 8_000, "{'dynamic': false, 'properties': {'n': {'type': 'long'}, " + limitedFields() + "}}");
    static final IndexMetadata MARKS = index("marks", 1, 1_000, "{'properties': {'number': {'type': 'long'}}}");

    private final World world;
    private final Recorder record;
    private final List<IndexMetadata> deleted = new ArrayList<>();
    private int names;

    CatalogClients(World world, Recorder record) {
        this.world = world;
        this.record = record;
    }

    /** Quotes in the mapping are single. */
    static IndexMetadata index(String name, int shards, long refreshMillis, String mapping) {
        ObjectNode mappings =
                Schema.of(Json.object(), Json.object()).merge(json(mapping)).mappings();
        return new IndexMetadata(name, name, 0, shards, 1, refreshMillis, Json.object(), mappings, 1, Json.object());
    }

    void sendOne(LuceneNode.Run run) {
        int draw = world.random().nextInt(100);
        if (draw < 60) writeByRules(run);
        else if (draw < 68) takeStep(run, (int) Math.min(STEPS - 1, world.now() / 2_000));
        else if (draw < 82) writeNewField(run);
        else if (draw < 88) addAlias(run);
        else if (draw < 91) createOrDelete(run);
        else writeToPassingIndex(run);
    }

    /** Records what a copy of {@link #RULES} serves, which has every write that was acknowledged before a time. */
    void readRules(LuceneNode.Run run, ShardView view, long completeUntil) throws IOException {
        Map<String, Integer> marks = new TreeMap<>();
        Recorder.documents(view, MatchAllDocsQuery.INSTANCE).forEach(found -> marks.put(markOf(found), 0));
        for (int step = 0; step < STEPS; step++) {
            for (StoredDocument found : Recorder.documents(view, new TermQuery(new Term("f" + step, "lantern"))))
                marks.merge(markOf(found), 1 << step, Integer::sum);
        }
        record.add(new Event.Reading(record.call(run, record.now(), null), RULES.name(), completeUntil, marks));
    }

    CompletableFuture<Event.Call> readMarks(LuceneNode.Run run) {
        return record.watch(run, run.catalog::refresh, (call, catalog) -> {
            if (catalog == null) return;
            IndexMetadata index = catalog.byUuid(MARKS.uuid());
            Map<String, Integer> marks = new TreeMap<>();
            MARK.matcher(index.mappings() + " " + index.aliases())
                    .results()
                    .forEach(mark -> marks.put(mark.group(), 0));
            record.add(new Event.Reading(call, Event.Attempt.CATALOG, call.start(), marks));
        });
    }

    private void writeByRules(LuceneNode.Run run) {
        String id = "doc-" + ++names;
        ObjectNode source = Json.object();
        for (int step = 0; step < STEPS; step++) source.put("f" + step, "lantern");
        if (world.chance(0.7)) {
            put(run, RULES, id, WriteCondition.NONE, source, call -> new Event.Attempt(call, RULES.name(), id));
            return;
        }
        // An update of a number must index the whole document by the rules of its own time.
        send(
                run,
                RULES,
                new Operation(id, null, WriteCondition.NONE, new Operation.Index(Json.toBytes(source.put("n", 0)))),
                _ -> {});
        Operation update = new Operation(
                id, null, WriteCondition.NONE, new Operation.Update(Json.toBytes(Map.of("n", 1)), null, true, false));
        run.fibers.deliver(
                world.random().nextLong(12_000),
                () -> send(run, RULES, update, call -> record.add(new Event.Attempt(call, RULES.name(), id + "+"))));
    }

    /** An even step maps its field, and an odd one lifts its field's limit. */
    private void takeStep(LuceneNode.Run run, int step) {
        ObjectNode addition = json("{'properties': {'f" + step + "': {'type': 'keyword', 'ignore_above': 20}}}");
        UnaryOperator<Catalog> change = catalog -> {
            IndexMetadata index = catalog.byUuid(RULES.uuid());
            ObjectNode next = Schema.of(index.settings(), index.mappings())
                    .merge(addition)
                    .mappings();
            return next.equals(index.mappings()) ? catalog : catalog.with(index.withMappings(next));
        };
        record.watch(
                run,
                () -> run.catalog.update(change),
                (call, _) -> record.add(new Event.Step(call, RULES.name(), step, false)));
    }

    private void writeNewField(LuceneNode.Run run) {
        String mark = "mark-" + ++names;
        ObjectNode source = Json.object().put(mark, 1).put("number", world.chance(0.2) ? "none" : "1");
        // Two creations of one id race, and each brings a field of its own.
        put(
                run,
                MARKS,
                "id-" + world.now() / 1_500,
                WriteCondition.ABSENT,
                source,
                call -> new Event.Attempt(call, Event.Attempt.CATALOG, mark));
    }

    /** A change that was applied twice would be refused after leaving its mark. */
    private void addAlias(LuceneNode.Run run) {
        String mark = "mark-" + ++names;
        UnaryOperator<Catalog> change = catalog -> {
            IndexMetadata index = catalog.byUuid(MARKS.uuid());
            if (index.aliases().has(mark)) throw SluiceException.illegalArgument("applied twice");
            return catalog.with(index.withAliases(index.aliases().deepCopy().set(mark, Json.object())));
        };
        record.watch(
                run,
                () -> run.catalog.update(change),
                (call, _) -> record.add(new Event.Attempt(call, Event.Attempt.CATALOG, mark)));
    }

    private void createOrDelete(LuceneNode.Run run) {
        IndexMetadata passing = passingIndex(run);
        if (passing == null) {
            IndexMetadata created = index("passing" + ++names, 1, 1_000, "{}");
            run.catalog.update(catalog -> catalog.with(created));
            return;
        }
        run.catalog
                .update(catalog -> catalog.byUuid(passing.uuid()) == null ? catalog : catalog.without(passing))
                .thenCompose(_ -> run.catalog.retire(passing.shardIds()))
                .thenRun(() -> deleted.add(passing));
    }

    private void writeToPassingIndex(LuceneNode.Run run) {
        IndexMetadata passing = !deleted.isEmpty() && world.chance(0.5) ? deleted.getLast() : passingIndex(run);
        if (passing == null) return;
        boolean late = deleted.stream().anyMatch(index -> index.uuid().equals(passing.uuid()));
        String id = "doc-" + ++names;
        put(
                run,
                passing,
                id,
                WriteCondition.NONE,
                Json.object(),
                call -> late
                        ? new Event.Forbidden(call, Event.Ban.DELETED_INDEX, passing.name())
                        : new Event.Attempt(call, passing.name(), id));
    }

    private static @Nullable IndexMetadata passingIndex(LuceneNode.Run run) {
        return run.catalog.current().indices().values().stream()
                .filter(index -> index.name().startsWith("passing"))
                .findFirst()
                .orElse(null);
    }

    private void put(
            LuceneNode.Run run,
            IndexMetadata index,
            String id,
            WriteCondition condition,
            ObjectNode source,
            Function<Event.Call, Event> event) {
        Operation operation = new Operation(id, null, condition, new Operation.Index(Json.toBytes(source)));
        send(run, index, operation, call -> record.add(event.apply(call)));
    }

    private void send(LuceneNode.Run run, IndexMetadata index, Operation operation, Consumer<Event.Call> listener) {
        IndexMetadata known = Objects.requireNonNullElse(run.catalog.current().byUuid(index.uuid()), index);
        record.execute(
                run,
                List.of(WriteRouter.Item.of(known, operation)),
                WriteRouter.Refresh.NO,
                (_, call, _) -> listener.accept(call));
    }

    private static String markOf(StoredDocument document) {
        return document.id() + (Json.parse(document.source()).path("n").asInt() == 1 ? "+" : "");
    }

    private static String limitedFields() {
        return IntStream.range(0, STEPS)
                .filter(step -> step % 2 == 1)
                .mapToObj(step -> "'f" + step + "': {'type': 'keyword', 'ignore_above': 2}")
                .collect(Collectors.joining(", "));
    }

    private static ObjectNode json(String singleQuoted) {
        return (ObjectNode) Json.parse(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
