package io.sluice.teststore;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.teststore.disk.StoreContents;
import io.sluice.teststore.protocol.S3Request;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;

/** Running totals since the process started, by client and by kind of request. Thread-safe. */
final class Statistics {
    private static final int MAX_SUBJECTS = 100_000;
    private static final Subject OVERFLOW = new Subject("other", "other");
    private static final Subject INVALID = new Subject("invalid", "invalid");
    /** Sluice's own kinds of object, then OpenSearch's. */
    private static final List<String> KEY_CLASSES =
            List.of("log", "packs", "head", "owner", "segments", "catalog", "translog", "cluster-state");

    record Tally(LongAdder requests, LongAdder throttled, LongAdder bytesIn, LongAdder bytesOut) {}

    record Held(String client, String method, String key) {}

    private record Subject(String client, String kind) {}

    private final StoreContents contents;
    private final LongAdder requests = new LongAdder();
    private final Map<Subject, Tally> tallies = new ConcurrentHashMap<>();
    private final Queue<Held> held = new ConcurrentLinkedQueue<>();

    Statistics(StoreContents contents) {
        this.contents = contents;
    }

    Tally count(String client, String method, String key, long bodyBytes) {
        Tally tally = count(new Subject(client, method + " " + classOf(key)));
        tally.bytesIn.add(bodyBytes);
        return tally;
    }

    /** A request that was malformed or not authenticated, so that its client's name cannot be trusted. */
    void countInvalid() {
        count(INVALID);
    }

    long requests() {
        return requests.sum();
    }

    Held hold(S3Request request) {
        Held entry = new Held(
                request.client(), request.operation().method(), request.keys().getFirst());
        held.add(entry);
        return entry;
    }

    void release(Held entry) {
        held.remove(entry);
    }

    ObjectNode toJson() {
        ObjectNode all = Json.object()
                .put("requests", 0)
                .put("throttled", 0)
                .put("bytesIn", 0)
                .put("bytesOut", 0)
                .put("objects", contents.objectCount())
                .put("storedBytes", contents.storedBytes())
                .put("uploads", contents.uploads().size());
        ObjectNode kinds = all.putObject("kinds");
        ObjectNode clients = all.putObject("clients");
        tallies.forEach((subject, tally) -> {
            ObjectNode counts = Json.object()
                    .put("requests", tally.requests.sum())
                    .put("throttled", tally.throttled.sum())
                    .put("bytesIn", tally.bytesIn.sum())
                    .put("bytesOut", tally.bytesOut.sum());
            ObjectNode client = clients.withObjectProperty(subject.client);
            addTo(all, counts);
            addTo(kinds.withObjectProperty(subject.kind), counts);
            addTo(client, counts);
            addTo(client.withObjectProperty("kinds").withObjectProperty(subject.kind), counts);
        });
        return all.set("held", Json.MAPPER.valueToTree(held));
    }

    /** Sums numbers and joins lists, at any depth. */
    static void addTo(ObjectNode sum, JsonNode more) {
        more.forEachEntry((name, value) -> {
            if (value.isObject()) addTo(sum.withObjectProperty(name), value);
            else if (value instanceof ArrayNode list)
                sum.withArrayProperty(name).addAll(list);
            else sum.put(name, sum.path(name).asLong() + value.asLong());
        });
    }

    private Tally count(Subject subject) {
        Subject bounded = tallies.size() < MAX_SUBJECTS || tallies.containsKey(subject) ? subject : OVERFLOW;
        Tally tally = tallies.computeIfAbsent(
                bounded, _ -> new Tally(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder()));
        tally.requests.increment();
        requests.increment();
        return tally;
    }

    private static String classOf(String key) {
        if (key.startsWith("probes/")) return "probes";
        for (String component : key.split("/", -1)) {
            if (KEY_CLASSES.contains(component)) return component;
        }
        return "other";
    }
}
