package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.check.history.Documents;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Change;
import io.sluice.check.history.Event.Doc;
import io.sluice.check.history.Event.Query;
import io.sluice.check.history.Event.Revision;
import io.sluice.check.history.Event.View;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.Http.Answer;
import io.sluice.id.CheckpointId;
import io.sluice.json.Json;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends each kind of request and records it. Safe for any thread. */
final class Client {
    private static final int DYNAMIC_FIELDS = 40;

    /** A token, and the sequence numbers that the answer which carried it showed. */
    record Seen(String token, Map<String, Long> seqNos) {
        static final Seen NOTHING = new Seen("true", Map.of());
    }

    private final HistoryFile history;
    private final Map<String, Shard> shards;
    private final Set<String> recordedContents = ConcurrentHashMap.newKeySet();
    private final Map<String, Revision> lastPuts = new ConcurrentHashMap<>();
    private volatile Seen lastSeen = Seen.NOTHING;

    Client(HistoryFile history, List<Shard> shards) {
        this.history = history;
        this.shards = shards.stream().collect(Collectors.toMap(Shard::name, shard -> shard));
    }

    Seen lastSeen() {
        return lastSeen;
    }

    @Nullable
    Revision lastPut(Shard shard, String id) {
        return lastPuts.get(shard.name() + id);
    }

    /** Returns whether it was acknowledged. {@code refresh} is that parameter's value. */
    boolean write(Http node, Change change, String refresh) {
        String endpoint = switch (change.action()) {
            case INDEX, DELETE -> "_doc";
            case CREATE -> "_create";
            case UPDATE, UPSERT -> "_update";
        };
        String method = change.action() == Action.DELETE ? "DELETE" : endpoint.equals("_update") ? "POST" : "PUT";
        String options = options(change)
                .propertyStream()
                .map(option -> "&" + option.getKey() + "=" + option.getValue().asText())
                .collect(Collectors.joining());
        String path = "/%s/%s/%s?token=true&refresh=%s%s"
                .formatted(shard(change.shard()).index(), endpoint, change.id(), refresh, options);
        Answer answer = node.send(method, path, body(change));
        Revision revision = recordWrite(answer.call(), change, refresh, answer.body());
        if (revision == null) return false;
        lastSeen = new Seen(answer.body().required("token").asText(), Map.of(change.shard(), revision.seqNo()));
        return true;
    }

    void bulk(Http node, List<Change> changes, String refresh) {
        StringBuilder lines = new StringBuilder();
        for (Change change : changes) {
            Action action = change.action() == Action.UPSERT ? Action.UPDATE : change.action();
            ObjectNode target =
                    options(change).put("_index", shard(change.shard()).index()).put("_id", change.id());
            lines.append(Json.object()
                            .set(action.name().toLowerCase(Locale.ROOT), target)
                            .toString())
                    .append('\n');
            if (action != Action.DELETE) lines.append(body(change)).append('\n');
        }
        Answer answer = node.send("POST", "/_bulk?refresh=" + refresh, lines.toString());
        Call call = answer.call();
        for (int i = 0; i < changes.size(); i++) {
            if (answer.ok()) {
                JsonNode item =
                        answer.body().path("items").required(i).elements().next();
                Call itemCall = new Call(
                        call.node(),
                        call.start(),
                        call.end(),
                        item.path("status").asInt(),
                        Http.error(item));
                recordWrite(itemCall, changes.get(i), refresh, item);
            } else {
                recordWrite(call, changes.get(i), refresh, answer.body());
            }
        }
    }

    /** Returns whether it got an answer about the document. */
    boolean get(Http node, Shard shard, String id) {
        Answer answer = node.get("/%s/_doc/%s?routing=%s".formatted(shard.index(), id, shard.routing()));
        history.add(new Event.Get(answer.call(), shard.name(), id, answer.ok() ? doc(answer.body()) : null));
        return answer.body().has("found");
    }

    /** @param all the shards of one index */
    boolean refresh(Http node, List<Shard> all) {
        Answer answer = node.send("POST", "/" + all.getFirst().index() + "/_refresh", "");
        boolean done = answer.ok() && answer.body().at("/_shards/failed").asInt() == 0;
        history.add(new Event.Refresh(
                answer.call(), done ? all.stream().map(Shard::name).toList() : List.of()));
        return done;
    }

    /** Reads every match on some shards of one index. {@code token} is the text of the query's. */
    Call search(Http node, Query query, String token) {
        List<Shard> asked = query.shards().stream().map(this::shard).toList();
        String numbers = asked.stream().map(shard -> "" + shard.number()).collect(Collectors.joining(","));
        String path = "/%s/_search?checkpoints=true&token=%s&preference=_shards:%s"
                        .formatted(asked.getFirst().index(), token, numbers)
                + (query.onlyNode() == null ? "" : "|_only_nodes:" + query.onlyNode())
                + (query.maxStalenessMillis() == 0 ? "" : "&max_staleness=" + query.maxStalenessMillis() + "ms");
        Answer answer = node.send("POST", path, searchBody(query).toString());
        List<View> views = recordSearch(answer.call(), query, answer);
        if (answer.ok()) {
            Map<String, Long> seqNos = new TreeMap<>(query.token());
            views.forEach(view -> seqNos.merge(view.shard(), view.maxSeqNo(), Math::max));
            lastSeen = new Seen(answer.body().required("token").asText(), seqNos);
        }
        return answer.call();
    }

    /** Opens a point in time on a whole index and reads it later. It must answer as a search would have at its opening. */
    void searchLater(Http node, List<Shard> all, Duration delay) {
        Answer opened = node.send("POST", "/" + all.getFirst().index() + "/_search/point_in_time?keep_alive=20s", "");
        if (!opened.ok()) return;
        String id = opened.body().required("pit_id").asText();
        LockSupport.parkNanos(delay.toNanos());
        Query query = new Query(all.stream().map(Shard::name).toList(), null, false, 0, Map.of());
        ObjectNode body = searchBody(query).set("pit", Json.object().put("id", id));
        Answer answer = node.send("POST", "/_search?checkpoints=true", body.toString());
        // A fault may lose the view.
        if (answer.call().status() != 404) recordSearch(answer.ok() ? opened.call() : answer.call(), query, answer);
        node.send(
                "DELETE",
                "/_search/point_in_time",
                Json.object().put("pit_id", id).toString());
    }

    private static ObjectNode searchBody(Query query) {
        ObjectNode body = Json.object()
                .put("size", 10_000)
                .put("version", true)
                .put("seq_no_primary_term", true)
                .put("track_total_hits", true);
        body.withObject("/aggs/weight/sum").put("field", "weight");
        if (!query.large()) body.withObject("/query/term").put("large", false);
        return body;
    }

    private List<View> recordSearch(Call chosenIn, Query query, Answer answer) {
        JsonNode body = answer.body();
        String uuid = query.shards().getFirst().split("\\.", -1)[0];
        List<View> views = body.path("checkpoints")
                .valueStream()
                .map(checkpoint -> view(uuid, checkpoint, body.at("/hits/hits")))
                .toList();
        history.add(new Event.Search(
                chosenIn,
                answer.call().start(),
                query,
                views,
                body.at("/hits/total/value").asLong(),
                body.at("/aggregations/weight/value").asLong(),
                body.path("staleness_millis").asLong(-1)));
        return views;
    }

    private View view(String uuid, JsonNode checkpoint, JsonNode hits) {
        String shard = uuid + "." + checkpoint.path("shard").asInt();
        List<Doc> docs = hits.valueStream()
                .filter(hit -> hit.at("/_source/shard").asText().equals(shard))
                .map(Client::doc)
                .sorted(Comparator.comparing(Doc::id))
                .toList();
        String digest = UUID.nameUUIDFromBytes(Json.toBytes(docs)).toString();
        if (recordedContents.add(digest)) history.add(new Event.Contents(digest, docs));
        CheckpointId id = new CheckpointId(
                checkpoint.path("term").asLong(), checkpoint.path("number").asLong());
        return new View(
                shard,
                checkpoint.path("node").asText(),
                id,
                checkpoint.required("max_seq_no").asLong(),
                checkpoint.path("age_millis").asLong(-1),
                digest);
    }

    private @Nullable Revision recordWrite(Call call, Change change, String refresh, JsonNode answer) {
        Revision revision = answer.has("result") ? revision(answer) : null;
        history.add(new Event.Write(
                call, change, !refresh.equals("false"), answer.path("result").asText(), revision));
        if (revision != null && change.action() != Action.DELETE) lastPuts.put(change.shard() + change.id(), revision);
        return revision;
    }

    private ObjectNode options(Change change) {
        ObjectNode options = Json.object().put("routing", shard(change.shard()).routing());
        if (change.externalVersion() > 0)
            options.put("version", change.externalVersion()).put("version_type", "external");
        Revision ifAt = change.ifAt();
        if (ifAt != null) options.put("if_seq_no", ifAt.seqNo()).put("if_primary_term", ifAt.term());
        return options;
    }

    private static String body(Change change) {
        String stamp = change.stamp();
        int weight = Documents.weight(stamp);
        ObjectNode patch = Json.object().put("stamp", stamp).put("weight", weight);
        ObjectNode source = patch.deepCopy()
                .put("base", stamp)
                .put("shard", change.shard())
                .put("large", Documents.isLarge(change.id()))
                .put("pad", Documents.pad(change.id(), stamp));
        // Now and then a new field, so that the mapping changes under faults too.
        if (weight % 199 == 0) source.put("extra" + weight % DYNAMIC_FIELDS, weight);
        // Without this, an update that was applied twice would pass as a no-op.
        ObjectNode update = Json.object().put("detect_noop", false).set("doc", patch);
        return switch (change.action()) {
            case INDEX, CREATE -> source.toString();
            case UPDATE -> update.toString();
            case UPSERT -> update.set("upsert", source).toString();
            case DELETE -> "";
        };
    }

    private static Doc doc(JsonNode hit) {
        String id = hit.path("_id").asText();
        JsonNode source = hit.path("_source");
        String stamp = source.path("stamp").asText();
        String base = source.path("base").asText();
        boolean intact = source.path("pad").asText().equals(Documents.pad(id, base))
                && source.path("weight").asInt() == Documents.weight(stamp);
        return new Doc(id, revision(hit), stamp, base, intact);
    }

    private static Revision revision(JsonNode json) {
        return new Revision(
                json.required("_seq_no").asLong(),
                json.required("_primary_term").asLong(),
                json.required("_version").asLong());
    }

    private Shard shard(String name) {
        return Objects.requireNonNull(shards.get(name));
    }
}
