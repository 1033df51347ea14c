package io.sluice.tool.export;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.tool.Connection;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the bulk actions that take the state from which a new leader began, its <i>base</i>, to an old leader's last. Each is conditional on
 * the base's version of its document, or on the id being untouched since, so sending them undoes nothing that the new leader has written since. It compares one shard at a time,
 * in 16 bytes of heap for each of its documents.
 */
final class ShardDifference {
    private static final int PAGE = 1_000;

    /** Sources may be large. */
    private static final int SOURCES_PAGE = 50;

    record Side(Connection connection, String index, SourceIndices definition) {}

    private record Version(String id, @Nullable String routing, long seqNo, long term) {
        static Version of(Map<String, RawJson> hit) throws IOException {
            RawJson routing = hit.get("_routing");
            return new Version(
                    Scroll.member(hit, "_id").tree().asText(),
                    routing == null ? null : routing.tree().asText(),
                    Scroll.member(hit, "_seq_no").tree().asLong(),
                    Scroll.member(hit, "_primary_term").tree().asLong());
        }

        /** The two regions give the same sequence numbers after a forced promotion, but never in the same term. */
        long fingerprint() {
            return seqNo * 0x9E3779B97F4A7C15L + term;
        }
    }

    private interface Visitor {
        void visit(Version version, Map<String, RawJson> hit) throws IOException;
    }

    private final Side old;
    private final Side base;
    private final String target;
    private final long firstTerm;
    private final OutputStream out;
    private long written;
    private long deleted;

    /** @param firstTerm of the new leader */
    ShardDifference(Side old, Side base, String target, long firstTerm, OutputStream out) {
        this.firstTerm = firstTerm;
        this.old = old;
        this.base = base;
        this.target = target;
        this.out = out;
    }

    long written() {
        return written;
    }

    long deleted() {
        return deleted;
    }

    /** @param lastShared null if the base is exact. Otherwise it is the new leader's index, of which only the writes up to this one count */
    void write(int shard, @Nullable Long lastShared) throws IOException, InterruptedException {
        long[] inBase = lastShared == null ? fingerprints(base, shard, _ -> {}) : new long[0];
        List<String> newer = new ArrayList<>();
        long[] inOld = fingerprints(old, shard, version -> {
            if (lastShared == null ? lacks(inBase, version) : version.seqNo() > lastShared) newer.add(version.id());
        });
        if (lastShared == null && newer.isEmpty() && inOld.length == inBase.length) return;
        Map<String, Version> replaced = new TreeMap<>();
        scan(base, shard, withoutSources(), (version, _) -> {
            if (lacks(inOld, version) && (lastShared == null || version.seqNo() <= lastShared))
                replaced.put(version.id(), version);
        });
        for (int from = 0; from < newer.size(); from += PAGE) {
            ObjectNode search = Json.object().put("size", SOURCES_PAGE);
            search.putObject("query")
                    .putObject("ids")
                    .putPOJO("values", newer.subList(from, Math.min(newer.size(), from + PAGE)));
            scan(old, shard, search, (version, hit) -> {
                Version before = replaced.remove(version.id());
                writeAction(before == null ? "create" : "index", version, before);
                out.write(ExportFile.line(Scroll.member(hit, "_source").toString()));
                written++;
            });
        }
        for (Version gone : replaced.values()) writeAction("delete", gone, gone);
        deleted += replaced.size();
    }

    private void writeAction(String verb, Version document, @Nullable Version before) throws IOException {
        ObjectNode line = Json.object();
        ObjectNode action = line.putObject(verb).put("_index", target).put("_id", document.id());
        if (document.routing() != null) action.put("routing", document.routing());
        if (before != null) action.put("if_seq_no", before.seqNo()).put("if_primary_term", before.term());
        else action.put("if_untouched_since_term", firstTerm);
        out.write(ExportFile.line(line.toString()));
    }

    private static boolean lacks(long[] sorted, Version version) {
        return Arrays.binarySearch(sorted, version.fingerprint()) < 0;
    }

    private static long[] fingerprints(Side side, int shard, Consumer<Version> listener)
            throws IOException, InterruptedException {
        LongStream.Builder all = LongStream.builder();
        scan(side, shard, withoutSources(), (version, _) -> {
            all.add(version.fingerprint());
            listener.accept(version);
        });
        return all.build().sorted().toArray();
    }

    private static ObjectNode withoutSources() {
        return Json.object().put("size", PAGE).put("_source", false);
    }

    /** A fenced index answers only a search that accepts any age. */
    private static void scan(Side side, int shard, ObjectNode search, Visitor visitor)
            throws IOException, InterruptedException {
        String parameters = "max_staleness=20000d&preference=_shards:" + shard + "%7C_primary";
        try (Scroll scroll = new Scroll(
                side.connection().client(),
                side.index(),
                parameters,
                search.put("seq_no_primary_term", true),
                side.definition())) {
            for (var page = scroll.next(); !page.isEmpty(); page = scroll.next()) {
                for (Map<String, RawJson> hit : page) visitor.visit(Version.of(hit), hit);
            }
        }
    }
}
