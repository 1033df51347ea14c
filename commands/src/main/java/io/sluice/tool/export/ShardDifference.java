package io.sluice.tool.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.tool.Connection;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the bulk actions that take the state from which a new leader began, its <i>base</i>, to an old leader's last. Each is conditional on
 * its id being untouched since, so sending them undoes nothing that the new leader has written. It compares one shard at a time, in 16 bytes of
 * heap for each of its documents.
 */
final class ShardDifference {
    private static final int PAGE = 1_000;

    private static final String UNTOUCHED = "if_untouched_since_term";

    /** Sources may be large. */
    private static final int SOURCES_PAGE = 50;

    /** @param knowsVersions whether its cluster is at feature level 4, from which a write's version can be carried over */
    record Side(Connection connection, String index, SourceIndices definition, boolean knowsVersions) {}

    private record Version(String id, @Nullable String routing, long seqNo, long term, long number) {
        static Version of(Map<String, RawJson> hit) throws IOException {
            RawJson routing = hit.get("_routing");
            return new Version(
                    Scroll.member(hit, "_id").tree().asText(),
                    routing == null ? null : routing.tree().asText(),
                    Scroll.member(hit, "_seq_no").tree().asLong(),
                    Scroll.member(hit, "_primary_term").tree().asLong(),
                    Scroll.member(hit, "_version").tree().asLong());
        }

        /** The two regions give the same sequence numbers after a forced promotion, but never in the same term. */
        long fingerprint() {
            return seqNo * 0x9E3779B97F4A7C15L + term;
        }
    }

    private interface Listener {
        void accept(Version version) throws IOException;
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

    /**
     * @param lastKept the shard's last write that the new leader took over
     * @param isExact if not, the base is the new leader's index, of which only the writes up to that one count
     */
    void write(int shard, long lastKept, boolean isExact) throws IOException, InterruptedException {
        long[] inBase = isExact ? fingerprints(base, shard, _ -> {}) : new long[0];
        List<String> newer = new ArrayList<>();
        long[] inOld = fingerprints(old, shard, version -> {
            if (isExact ? !lacks(inBase, version) : version.seqNo() <= lastKept) return;
            if (version.seqNo() <= lastKept) throw wentBack(old.index());
            newer.add(version.id());
        });
        if (isExact && newer.isEmpty() && inOld.length == inBase.length) return;
        Map<String, Version> replaced = new TreeMap<>();
        scan(base, shard, withoutSources(base), (version, _) -> {
            if (lacks(inOld, version) && (isExact || version.seqNo() <= lastKept)) replaced.put(version.id(), version);
        });
        for (List<String> ids : inPages(newer))
            scanSources(shard, new LinkedHashSet<>(ids), (version, hit) -> {
                Version before = replaced.remove(version.id());
                if (!base.knowsVersions()) requireCounted(version, before, lastKept);
                writeAction(before == null ? "create" : "index", version, before, version.number());
                out.write(ExportFile.line(Scroll.member(hit, "_source").toString()));
                written++;
            });
        for (List<String> ids : inPages(List.copyOf(replaced.keySet()))) {
            JsonNode versions = versionsOfDeletes(shard, ids);
            for (String id : ids) {
                Version gone = Objects.requireNonNull(replaced.get(id));
                writeAction(
                        "delete",
                        gone,
                        gone,
                        versions.has(id) ? versions.get(id).asLong() : null);
            }
        }
        deleted += replaced.size();
    }

    static IOException wentBack(String index) {
        return new IOException(
                "[" + index + "] has lost writes that the new leader had from it, as when a bucket is put back"
                        + " from a backup. A file would undo those. Save the index with `sluice export`, and replay your feed");
    }

    private static List<List<String>> inPages(List<String> ids) {
        return ids.stream().gather(Gatherers.windowFixed(PAGE)).toList();
    }

    /** A scroll cannot change the size of its pages, so one for the ids that are left takes over if they are too large. */
    private void scanSources(int shard, Set<String> left, Visitor visitor) throws IOException, InterruptedException {
        for (int size = Math.min(SOURCES_PAGE, old.definition().largestPage()); ; size = Math.ceilDiv(size, 4)) {
            ObjectNode search = Json.object().put("size", size);
            search.putObject("query").putObject("ids").putPOJO("values", List.copyOf(left));
            try {
                scan(old, shard, search, (version, hit) -> {
                    visitor.visit(version, hit);
                    left.remove(version.id());
                });
                return;
            } catch (Scroll.PageTooLarge e) {
                if (size == 1) throw e;
            }
        }
    }

    private JsonNode versionsOfDeletes(int shard, List<String> ids) throws IOException, InterruptedException {
        if (!old.knowsVersions() || !base.knowsVersions()) return Json.object();
        String path = "/_plugins/_replication/" + Connection.segment(old.index()) + "/_deletes";
        String body = Json.object().put("shard", shard).putPOJO("ids", ids).toString();
        return old.connection().call("POST", path, body).path("versions");
    }

    /** A version that has risen by more than its shard has had writes is a feed's, and older writes of that would pass without it. */
    private static void requireCounted(Version version, @Nullable Version before, long lastKept) throws IOException {
        if (version.number() - (before == null ? 0 : before.number()) > version.seqNo() - lastKept)
            throw new IOException("[" + version.id() + "] seems to have an external version, which the new leader can"
                    + " take over only at feature level " + Formats.LINEAGE_LEVEL + ". Raise its level first");
    }

    private void writeAction(String verb, Version document, @Nullable Version before, @Nullable Long version)
            throws IOException {
        ObjectNode line = Json.object();
        ObjectNode action = line.putObject(verb).put("_index", target).put("_id", document.id());
        if (document.routing() != null) action.put("routing", document.routing());
        if (version != null && base.knowsVersions())
            action.put("version", version).put(UNTOUCHED, firstTerm);
        else if (before == null) action.put(UNTOUCHED, firstTerm);
        else action.put("if_seq_no", before.seqNo()).put("if_primary_term", before.term());
        out.write(ExportFile.line(line.toString()));
    }

    private static boolean lacks(long[] sorted, Version version) {
        return Arrays.binarySearch(sorted, version.fingerprint()) < 0;
    }

    private static long[] fingerprints(Side side, int shard, Listener listener)
            throws IOException, InterruptedException {
        LongStream.Builder all = LongStream.builder();
        scan(side, shard, withoutSources(side), (version, _) -> {
            all.add(version.fingerprint());
            listener.accept(version);
        });
        return all.build().sorted().toArray();
    }

    private static ObjectNode withoutSources(Side side) {
        return Json.object()
                .put("size", Math.min(PAGE, side.definition().largestPage()))
                .put("_source", false);
    }

    private static void scan(Side side, int shard, ObjectNode search, Visitor visitor)
            throws IOException, InterruptedException {
        String parameters = Scroll.ANY_AGE + "&preference=_shards:" + shard + "%7C_primary";
        try (Scroll scroll = new Scroll(
                side.connection().client(),
                side.index(),
                parameters,
                search.put("seq_no_primary_term", true).put("version", true),
                side.definition())) {
            for (var page = scroll.next(); !page.isEmpty(); page = scroll.next()) {
                for (Map<String, RawJson> hit : page) visitor.visit(Version.of(hit), hit);
            }
        }
    }
}
