package io.sluice.tool.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.tool.Connection;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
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

    /**
     * The index that the file is for.
     *
     * @param firstTerm of the new leader
     * @param isRebuilt whether it is the target of the promoted index's rebuild
     * @param promoted that index, if the target cannot tell by itself what has been written since the base
     */
    record Target(
            String name,
            long firstTerm,
            boolean knowsVersions,
            boolean isRebuilt,
            boolean hasSameShards,
            @Nullable Side promoted) {}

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
    private final Target target;
    private final OutputStream out;
    private long written;
    private long deleted;
    private long outdated;

    ShardDifference(Side old, Side base, Target target, OutputStream out) {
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

    /** How many of those are known already to get a 409. */
    long outdated() {
        return outdated;
    }

    /**
     * @param lastKept the shard's last write that both regions have
     * @param isExact if not, the base is the new leader's index, of which only the writes up to that one count
     */
    void write(int shard, long lastKept, boolean isExact) throws IOException, InterruptedException {
        long[] inBase = isExact ? fingerprints(base, shard, _ -> {}) : new long[0];
        Set<String> newer = new LinkedHashSet<>();
        long[] inOld = fingerprints(old, shard, version -> {
            requireRoutable(version.id(), version.routing());
            if (isExact ? !lacks(inBase, version) : version.seqNo() <= lastKept) return;
            if (version.seqNo() <= lastKept) throw wentBack(old.index());
            newer.add(version.id());
        });
        Map<String, Version> deletes = new TreeMap<>();
        if (target.knowsVersions()) scanDeletes(old, shard, lastKept, delete -> deletes.put(delete.id(), delete));
        deletes.keySet().removeAll(newer);
        if (isExact && newer.isEmpty() && deletes.isEmpty() && inOld.length == inBase.length) return;
        Map<String, Version> replaced = new TreeMap<>();
        scan(base, shard, withoutSources(base), (version, _) -> {
            requireRoutable(version.id(), version.routing());
            if (lacks(inOld, version) && (isExact || version.seqNo() <= lastKept)) replaced.put(version.id(), version);
        });
        Set<String> touched =
                touchedAmong(shard, lastKept, replaced, id -> newer.contains(id) || deletes.containsKey(id));
        for (List<String> ids : inPages(List.copyOf(newer)))
            scanSources(shard, new LinkedHashSet<>(ids), (version, hit) -> {
                Version before = replaced.remove(version.id());
                if (!target.knowsVersions()) requireCounted(version, before, lastKept);
                if (touched.contains(version.id())) writeOutdated("index", version);
                else writeAction(before == null ? "create" : "index", version, before, version.number());
                out.write(ExportFile.line(Scroll.member(hit, "_source").toString()));
                written++;
            });
        for (Version gone : replaced.values()) {
            Version delete = deletes.remove(gone.id());
            if (touched.contains(gone.id())) writeOutdated("delete", gone);
            else writeAction("delete", gone, gone, delete == null ? null : delete.number());
        }
        // These find nothing to delete, but their versions stop older writes.
        for (Version delete : deletes.values()) {
            requireRoutable(delete.id(), delete.routing());
            if (touched.contains(delete.id())) writeOutdated("delete", delete);
            else writeAction("delete", delete, null, delete.number());
        }
        deleted += replaced.size() + deletes.size();
    }

    /** The ids that the new leader's region has written or deleted at a time which the target cannot tell from the base's. */
    private Set<String> touchedAmong(int shard, long lastKept, Map<String, Version> replaced, Predicate<String> isNew)
            throws IOException, InterruptedException {
        Set<String> touched = new HashSet<>();
        Side promoted = target.promoted();
        if (promoted == null) return touched;
        Listener listener = version -> {
            if (version.seqNo() > lastKept && isNew.test(version.id())) touched.add(version.id());
        };
        long[] inPromoted = fingerprints(promoted, shard, listener);
        scanDeletes(promoted, shard, lastKept, listener);
        replaced.values().stream()
                .filter(before -> lacks(inPromoted, before))
                .forEach(before -> touched.add(before.id()));
        return touched;
    }

    /** An id is unique only within a shard, so in other shards an action could meet another document than it did. */
    private void requireRoutable(String id, @Nullable String routing) throws IOException {
        if (!target.hasSameShards() && routing != null && !routing.equals(id))
            throw new IOException("[" + id + "] has a routing key, and [" + target.name()
                    + "] has other shards than the index that was promoted. Save [" + old.index()
                    + "] with `sluice export`, and replay your feed");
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

    /** Below feature level 4 it finds none. */
    private static void scanDeletes(Side side, int shard, long lastKept, Listener listener)
            throws IOException, InterruptedException {
        String path = "/_plugins/_replication/" + Connection.segment(side.index()) + "/_deletes";
        for (long after = lastKept; side.knowsVersions(); ) {
            String body = Json.object().put("shard", shard).put("after", after).toString();
            JsonNode page = side.connection().call("POST", path, body).path("deletes");
            if (page.isEmpty()) return;
            for (JsonNode delete : page) {
                after = delete.path("seq_no").asLong();
                listener.accept(new Version(
                        delete.path("id").asText(),
                        delete.path("routing").asText(),
                        after,
                        0,
                        delete.path("version").asLong()));
            }
        }
    }

    /** A version that has risen by more than its shard has had writes is a feed's, and older writes of that would pass without it. */
    private static void requireCounted(Version version, @Nullable Version before, long lastKept) throws IOException {
        if (version.number() - (before == null ? 0 : before.number()) > version.seqNo() - lastKept)
            throw new IOException("[" + version.id() + "] seems to have an external version, which the new leader can"
                    + " take over only at feature level " + Formats.LINEAGE_LEVEL + ". Raise its level first");
    }

    private void writeAction(String verb, Version document, @Nullable Version before, @Nullable Long version)
            throws IOException {
        ObjectNode condition = Json.object();
        if (target.isRebuilt())
            // A delete that has lost its version is given the one that it would get.
            condition
                    .put("version", version == null ? Math.max(document.number(), document.number() + 1) : version)
                    .put("if_untouched_since_switch", true);
        else if (version != null && target.knowsVersions())
            condition.put("version", version).put(UNTOUCHED, target.firstTerm());
        else if (before == null) condition.put(UNTOUCHED, target.firstTerm());
        else condition.put("if_seq_no", before.seqNo()).put("if_primary_term", before.term());
        writeLine(verb, document, condition);
    }

    /** It stays in the file, and gets a 409 as any other outdated write does. No write has the last term of an era. */
    private void writeOutdated(String verb, Version document) throws IOException {
        writeLine(verb, document, Json.object().put("if_seq_no", 0).put("if_primary_term", target.firstTerm() - 1));
        outdated++;
    }

    private void writeLine(String verb, Version document, ObjectNode condition) throws IOException {
        ObjectNode line = Json.object();
        ObjectNode action = line.putObject(verb).put("_index", target.name()).put("_id", document.id());
        if (document.routing() != null) action.put("routing", document.routing());
        action.setAll(condition);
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
