package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.check.history.CheckListing;
import io.sluice.check.history.Documents;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Change;
import io.sluice.check.history.Event.Doc;
import io.sluice.check.history.Event.Revision;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.Http.Answer;
import io.sluice.json.Json;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends each kind of request about documents, and records it. Safe for any thread. */
final class RecordingClient {
    private static final int DYNAMIC_FIELDS = 40;

    /** A token, and the sequence numbers that the answer which carried it showed. */
    record Seen(String token, Map<String, Long> seqNos) {
        static final Seen NOTHING = new Seen("true", Map.of());
    }

    private final HistoryFile history;
    private final Map<String, Shard> shards;
    private final Map<String, Revision> lastPuts = new ConcurrentHashMap<>();
    private volatile Seen lastSeen = Seen.NOTHING;

    RecordingClient(HistoryFile history, List<Shard> shards) {
        this.history = history;
        this.shards = shards.stream().collect(Collectors.toMap(Shard::name, shard -> shard));
    }

    Seen lastSeen() {
        return lastSeen;
    }

    void saw(Seen seen) {
        lastSeen = seen;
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
        for (int i = 0; i < changes.size(); i++)
            recordWrite(answer.callOfItem(i), changes.get(i), refresh, answer.item(i));
    }

    /** Returns whether it got an answer about the document. */
    boolean get(Http node, Shard shard, String id) {
        Answer answer = node.get("/%s/_doc/%s?routing=%s".formatted(shard.index(), id, shard.routing()));
        history.add(new Event.Get(answer.call(), shard.name(), id, answer.ok() ? doc(answer.body()) : null));
        return answer.body().has("found");
    }

    /** Reads an id in each of the shards, by a get if there is one and otherwise by a multi-get. */
    void getFromCopies(Http node, List<Shard> asked, String id, long maxStalenessMillis, Seen seen) {
        String options = "?realtime=false&token=" + seen.token()
                + (maxStalenessMillis == 0 ? "" : "&max_staleness=" + maxStalenessMillis + "ms");
        ObjectNode body = Json.object();
        asked.forEach(shard -> body.withArray("docs")
                .addObject()
                .put("_index", shard.index())
                .put("_id", id)
                .put("routing", shard.routing()));
        Shard first = asked.getFirst();
        Answer answer = asked.size() == 1
                ? node.get("/%s/_doc/%s%s&routing=%s".formatted(first.index(), id, options, first.routing()))
                : node.send("POST", "/_mget" + options, body.toString());
        for (int i = 0; i < asked.size(); i++) {
            JsonNode entry =
                    answer.body().has("docs") ? answer.body().path("docs").required(i) : answer.body();
            Call call = answer.call();
            // An entry's error has no status. Of its documented types only one is a 429.
            String error = answer.ok() ? Http.error(entry) : "";
            if (!error.isEmpty())
                call = new Call(
                        call.node(), call.start(), call.end(), error.contains("rejected_execution") ? 429 : 503, error);
            String shard = asked.get(i).name();
            history.add(new Event.CopyGet(
                    call,
                    shard,
                    id,
                    maxStalenessMillis,
                    seen.seqNos().getOrDefault(shard, -1L),
                    entry.path("found").asBoolean() ? doc(entry) : null,
                    answer.body().path("staleness_millis").asLong(-1)));
        }
    }

    /** @param all the shards of one index */
    boolean refresh(Http node, List<Shard> all) {
        Answer answer = node.send("POST", "/" + all.getFirst().index() + "/_refresh", "");
        boolean done = answer.ok() && answer.body().at("/_shards/failed").asInt() == 0;
        history.add(new Event.Refresh(
                answer.call(), done ? all.stream().map(Shard::name).toList() : List.of()));
        return done;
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
        ObjectNode patch = CheckListing.patch(change.id(), stamp);
        ObjectNode source = CheckListing.of(change.id(), stamp).source(change.shard());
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

    static Doc doc(JsonNode hit) {
        return Doc.of(hit.path("_id").asText(), revision(hit), hit.path("_source"));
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
