package io.sluice.tool.export;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.IndexMetadata;
import io.sluice.client.NodeOptions;
import io.sluice.client.Request;
import io.sluice.json.Json;
import io.sluice.tool.Connection;
import io.sluice.tool.Text;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sluice export-left-behind}. */
@Command(
        name = "export-left-behind",
        description =
                "Writes what a fenced index has and the region that was promoted by force lacks, as a body for _bulk. --url or --cluster names the old leader.")
public final class LeftBehindCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "INDEX", description = "The fenced index.")
    private String index;

    @Parameters(index = "1", paramLabel = "FILE", description = "It appears only once it is whole.")
    private Path file;

    @Option(
            names = "--new-url",
            split = ",",
            paramLabel = "URL",
            description = "The new leader's nodes. The same user logs in there, as an admin.")
    private List<URI> newUrls = new ArrayList<>();

    @Option(names = "--new-cluster", paramLabel = "DIR", description = "Or its directory, if it is local.")
    private @Nullable Path newCluster;

    @Option(
            names = "--this-index-only",
            description = "Go on even if another index has taken this one's place in either region.")
    private boolean thisIndexOnly;

    @Mixin
    private NodeOptions servers;

    @Override
    public Integer call() throws IOException, InterruptedException {
        require(newCluster != null || !newUrls.isEmpty(), "name the new leader with --new-url or --new-cluster");
        ExportFile exportFile = new ExportFile(file);
        try (Connection old = Connection.open(servers);
                Connection leader = Connection.open(servers.forOthers(newCluster, newUrls))) {
            JsonNode fenced = statusOf(old, index);
            if (!fenced.path("status").asText().equals("FENCED"))
                throw new IOException(
                        "[" + index + "] is not fenced. The new leader does that once it reaches this region's bucket");
            String name = fenced.path("leader_index").asText();
            JsonNode promotion = statusOf(leader, name).path("promotion");
            if (!uuidOf(leader, name).equals(fenced.path("leader_uuid").asText()) || promotion.isMissingNode())
                throw new IOException("[" + name + "] at the new leader is not the index that has taken over");
            String uuid = uuidOf(old, index);
            if (!promotion.path("old_leader_uuid").asText(uuid).equals(uuid))
                throw new IOException("[" + name + "] never followed [" + index
                        + "], which has taken the old leader's place since. Save it with `sluice export`");
            if (!promotion.path("old_leader_fenced").asBoolean())
                throw new IOException(
                        "the new leader is still fencing [" + index + "]. Run this again in a few seconds");
            if (promotion.path("old_leader_went_back").asBoolean()) throw ShardDifference.wentBack(index);
            boolean isRebuilt = promotion.has("rebuilt");
            String target = isRebuilt ? promotion.path("replaced_by").asText() : name;
            if (!thisIndexOnly) {
                requireNoMovedAlias(old, leader, target);
                if (!isRebuilt) requireNotReplaced(name, promotion);
            }
            // The new leader's snapshot then has writes that this index never had, which would look deleted or undone.
            boolean isMutual = fenced.path("led_by_force").asBoolean()
                    && !promotion.path("had_followed").asBoolean();
            Fork fork = isMutual ? ownFork(old, fenced.path("own_promotion"), name) : new Fork(leader, promotion);
            ShardDifference.Target into = new ShardDifference.Target(
                    target,
                    promotion.path("first_term").asLong(),
                    knowsVersions(leader),
                    isRebuilt,
                    promotion.at("/rebuilt/same_shards").asBoolean(true),
                    isRebuilt || isMutual ? latestOf(leader, name) : null);
            export(old, fork, name, into, exportFile);
        }
        return 0;
    }

    /** The promotion at which the two regions last had the same state, and the region that made it. */
    private record Fork(Connection cluster, JsonNode promotion) {
        String snapshot() {
            return promotion.path("snapshot").asText();
        }

        boolean hasSnapshot() throws InterruptedException {
            return !snapshot().isEmpty()
                    && cluster.client()
                                    .callPatiently(Request.get(pathOf(snapshot())))
                                    .status()
                            != 404;
        }
    }

    private Fork ownFork(Connection old, JsonNode promotion, String name) throws IOException, InterruptedException {
        Fork fork = new Fork(old, promotion);
        if (promotion.path("had_followed").asBoolean() && !promotion.has("old_leader_went_back") && fork.hasSnapshot())
            return fork;
        throw new IOException("both regions were promoted by force, [" + name + "] never followed [" + index
                + "] in between, and no snapshot is left of a state that both had. So no export would be exact. Keep ["
                + index + "] with _clone, and replay your feed");
    }

    private static void requireNotReplaced(String name, JsonNode promotion) throws IOException {
        if (promotion.has("replaced_by"))
            throw new IOException("[" + promotion.path("replaced_by").asText() + "] has taken the place of [" + name
                    + "] at the new leader, and cannot tell which of the file's writes are outdated. Replay your feed,"
                    + " or run this again with --this-index-only for a file to go through yourself");
    }

    /** A rebuild's switch or a rollover behind the cut link has sent the later writes to another index. */
    private void requireNoMovedAlias(Connection old, Connection leader, String name)
            throws IOException, InterruptedException {
        JsonNode there = old.call("GET", "/_alias");
        JsonNode aliases = leader.call("GET", "/" + Connection.segment(name) + "/_alias")
                .path(name)
                .path("aliases");
        for (Map.Entry<String, JsonNode> alias : aliases.properties()) {
            if (alias.getValue().equals(there.path(index).path("aliases").path(alias.getKey()))) continue;
            for (Map.Entry<String, JsonNode> other : there.properties()) {
                if (!other.getKey().equals(index)
                        && other.getValue().path("aliases").has(alias.getKey()))
                    throw new IOException("the old region has moved the alias [" + alias.getKey() + "] to ["
                            + other.getKey()
                            + "], whose writes would be missing from the file. "
                            + "Save that index with `sluice export`, and run this again with --this-index-only");
            }
        }
    }

    private void export(Connection old, Fork fork, String name, ShardDifference.Target target, ExportFile exportFile)
            throws IOException, InterruptedException {
        ShardDifference.Side fenced = latestOf(old, index);
        JsonNode promotion = fork.promotion();
        String snapshot = fork.snapshot();
        boolean restores = fork.hasSnapshot();
        if (!restores && promotion.path("forced").asBoolean())
            System.err.println(
                    "The promotion's snapshot is missing. So a delete is left out if the new leader has written that id since."
                            + (snapshot.isEmpty()
                                    ? ""
                                    : " It has forgotten its deletes too, and will refuse each create."));
        // The name is always the same, so that what a killed command has left goes with the next.
        String base = restores ? IndexMetadata.SCRATCH_PREFIX + snapshot : name;
        try (OutputStream out = exportFile.open()) {
            if (restores) restore(fork.cluster(), snapshot, base);
            ShardDifference difference = new ShardDifference(fenced, sideOf(fork.cluster(), base), target, out);
            for (JsonNode shard : promotion.path("shards"))
                difference.write(
                        shard.path("shard").asInt(), shard.path("last_seq_no").asLong(), restores);
            System.out.printf(
                    "%s written and %s deleted documents were left behind%n",
                    Text.count(difference.written()), Text.count(difference.deleted()));
            if (difference.outdated() > 0)
                System.out.printf(
                        "%s of them will get a 409, since the new leader's region has written those ids too%n",
                        Text.count(difference.outdated()));
        } finally {
            if (restores) delete(fork.cluster(), base);
        }
        exportFile.finish();
    }

    private static ShardDifference.Side sideOf(Connection cluster, String name)
            throws IOException, InterruptedException {
        return new ShardDifference.Side(cluster, name, SourceIndices.read(cluster, name, true), knowsVersions(cluster));
    }

    /** With every write that it has acknowledged. */
    private static ShardDifference.Side latestOf(Connection cluster, String name)
            throws IOException, InterruptedException {
        if (isClosed(cluster, name)) cluster.call("POST", "/" + Connection.segment(name) + "/_open");
        ShardDifference.Side side = sideOf(cluster, name);
        side.definition().refresh(cluster);
        return side;
    }

    private static boolean knowsVersions(Connection cluster) throws IOException, InterruptedException {
        return cluster.call("GET", "/_cluster/feature_level").path("level").asInt() >= Formats.LINEAGE_LEVEL;
    }

    private static void delete(Connection cluster, String name) throws InterruptedException {
        cluster.client().callPatiently(Request.of("DELETE", "/" + Connection.segment(name), ""));
    }

    /** It shares the index's files, so it takes little time or room. */
    private static void restore(Connection leader, String snapshot, String as)
            throws IOException, InterruptedException {
        ObjectNode body = Json.object()
                .put("rename_pattern", ".+")
                .put("rename_replacement", as)
                .put("include_aliases", false);
        body.putObject("index_settings").put("number_of_replicas", 0);
        body.putArray("ignore_index_settings")
                .add("auto_expand_replicas")
                .add("history.*")
                .add("snapshot.*")
                .add("max_result_window")
                .add("blocks.*");
        delete(leader, as);
        leader.call("POST", pathOf(snapshot) + "/_restore", body.toString());
        if (isClosed(leader, as)) leader.call("POST", "/" + Connection.segment(as) + "/_open");
    }

    private static String pathOf(String snapshot) {
        return "/_snapshot/bucket/" + Connection.segment(snapshot);
    }

    private static JsonNode statusOf(Connection cluster, String name) throws IOException, InterruptedException {
        return cluster.call("GET", "/_plugins/_replication/" + Connection.segment(name) + "/_status");
    }

    private static String uuidOf(Connection cluster, String name) throws IOException, InterruptedException {
        return settingsOf(cluster, name).path("uuid").asText();
    }

    private static boolean isClosed(Connection cluster, String name) throws IOException, InterruptedException {
        return settingsOf(cluster, name).has("verified_before_close");
    }

    private static JsonNode settingsOf(Connection cluster, String name) throws IOException, InterruptedException {
        return cluster.call("GET", "/" + Connection.segment(name) + "/_settings")
                .path(name)
                .at("/settings/index");
    }
}
