package io.sluice.coordinator;

import io.sluice.security.Security;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Which cluster each running node belongs to, going by its bucket. A node that was given the wrong bucket must not be
 * given shards or be elected, so it stays out unless at least as many nodes agree with it as with any other.
 */
public final class ClusterClaims {
    private static final String ROOT = "/sluice/clusters";
    private static final int PEEK_SECONDS = 3;

    private ClusterClaims() {}

    /** The cluster that most running nodes belong to. Null if none runs, or the coordinator does not answer soon. */
    public static @Nullable String peek(String connectString, @Nullable Security security) {
        try (CuratorFramework client = Session.newClient(connectString, security)) {
            client.start();
            return client.blockUntilConnected(PEEK_SECONDS, TimeUnit.SECONDS)
                    ? largest(members(client, clusters(client)))
                    : null;
        } catch (Exception _) {
            // Joining asks again.
            return null;
        }
    }

    public static String mixUp(String running, String inBucket) {
        return "the running nodes belong to cluster " + running + ", but this node's bucket " + inBucket
                + ". Give it the same --store-url and --bucket as the others.";
    }

    /** It lasts as long as the session, and counts even while its node stays out. */
    static void claim(CuratorFramework client, String cluster) throws Exception {
        client.create()
                .creatingParentContainersIfNeeded()
                .withMode(CreateMode.EPHEMERAL_SEQUENTIAL)
                .forPath(ROOT + "/" + cluster + "/node-");
    }

    /** Another cluster that has more nodes, or as many if this node is a newcomer. */
    static @Nullable String outvoting(CuratorFramework client, String cluster, boolean newcomer) throws Exception {
        List<String> clusters = clusters(client);
        if (clusters.size() < 2) return null;
        Map<String, Integer> members = members(client, clusters);
        int own = Objects.requireNonNullElse(members.remove(cluster), 0);
        members.values().removeIf(count -> count < (newcomer ? own : own + 1));
        return largest(members);
    }

    private static List<String> clusters(CuratorFramework client) throws Exception {
        try {
            return client.getChildren().forPath(ROOT);
        } catch (KeeperException.NoNodeException _) {
            return List.of();
        }
    }

    private static Map<String, Integer> members(CuratorFramework client, List<String> clusters) throws Exception {
        Map<String, Integer> members = new TreeMap<>();
        for (String cluster : clusters) {
            Stat stat = client.checkExists().forPath(ROOT + "/" + cluster);
            if (stat != null && stat.getNumChildren() > 0) members.put(cluster, stat.getNumChildren());
        }
        return members;
    }

    private static @Nullable String largest(Map<String, Integer> members) {
        return members.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(null);
    }
}
