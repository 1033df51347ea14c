package io.sluice.coordinator;

import io.sluice.binary.Formats;
import io.sluice.cluster.Registration;
import io.sluice.security.Security;
import io.sluice.transport.FailureTimers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.curator.framework.recipes.cache.CuratorCacheListener;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderLatchListener;
import org.apache.curator.framework.state.ConnectionState;
import org.apache.curator.retry.RetryNTimes;
import org.apache.curator.utils.CloseableUtils;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * One ZooKeeper session and this node's entries in it. It is never repaired: {@link Membership} throws it away and opens
 * another. Only that class's thread may call what blocks.
 */
final class Session implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMillis(FailureTimers.STANDARD.session());

    static final String NODES = "/sluice/nodes";

    /** One for each format. A node of an earlier release that outlives an upgrade can lead nobody, and must not be elected for it. */
    static final String ELECTION = "/sluice/election-" + Formats.CURRENT;

    private final CuratorFramework client;
    private final Registration self;
    private final Runnable onChange;
    private volatile boolean lost;
    private volatile @Nullable LeaderLatch latch;
    private volatile @Nullable Map<String, Registration> registered;
    private @Nullable CuratorCache watcher;
    private boolean claimed;

    Session(String connectString, @Nullable Security security, Registration self, Runnable onChange) {
        this.self = self;
        this.onChange = onChange;
        this.client = newClient(connectString, security);
        client.getConnectionStateListenable().addListener((_, state) -> {
            if (state == ConnectionState.LOST) lost = true;
            onChange.run();
        });
        client.start();
    }

    static CuratorFramework newClient(String connectString, @Nullable Security security) {
        return CuratorFrameworkFactory.builder()
                .connectString(connectString)
                .sessionTimeoutMs((int) TIMEOUT.toMillis())
                .connectionTimeoutMs((int) TIMEOUT.toMillis() / 2)
                // With no retry at all, Curator cleans up after an interrupted election by recursion, and logs each
                // level.
                .retryPolicy(new RetryNTimes(1, 100))
                .ensembleTracker(false)
                .zkClientConfig(clientConfig(security))
                .build();
    }

    /** See {@link ClusterClaims#outvoting}. */
    @Nullable
    String clusterOutvoting(String own, boolean newcomer) throws Exception {
        if (!claimed) ClusterClaims.claim(client, own);
        claimed = true;
        return ClusterClaims.outvoting(client, own, newcomer);
    }

    boolean isConnected() {
        return client.getZookeeperClient().isConnected();
    }

    /** Also true when a coordinator that has forgotten everything turns the session away for having seen its future. */
    boolean isLost() {
        return lost;
    }

    boolean hasJoined() {
        return latch != null;
    }

    boolean leads() {
        LeaderLatch current = latch;
        return current != null && current.hasLeadership();
    }

    @Nullable
    Map<String, Registration> registered() {
        return leads() ? registered : null;
    }

    /** Takes this node's name and a place in the election. Returns null, or whoever holds the name and may not be displaced. */
    @Nullable
    Registration join(Predicate<Registration> mayDisplace) throws Exception {
        Stat stat = new Stat();
        byte[] entry = read(ownPath(), stat);
        if (entry != null) {
            Registration holder = Registration.fromEntry(entry);
            if (!mayDisplace.test(holder)) return holder;
            removeEntriesOf(self.name(), stat.getEphemeralOwner());
        }
        client.create().creatingParentsIfNeeded().withMode(CreateMode.EPHEMERAL).forPath(ownPath(), self.toEntry());
        requeue();
        return null;
    }

    /** Members that restart empty can lose an entry while its session lives on. */
    boolean entriesAreIntact() throws Exception {
        String place = Objects.requireNonNull(latch).getOurPath();
        long session = client.getZookeeperClient().getZooKeeper().getSessionId();
        return place != null && isOwnedBy(session, place) && isOwnedBy(session, ownPath());
    }

    /** Goes to the back of the election's queue. */
    void requeue() throws Exception {
        CloseableUtils.closeQuietly(latch);
        LeaderLatch next = new LeaderLatch(client, ELECTION, self.name());
        next.addListener(new LeaderLatchListener() {
            @Override
            public void isLeader() {
                onChange.run();
            }

            @Override
            public void notLeader() {
                onChange.run();
            }
        });
        latch = next;
        next.start();
    }

    /** Stops at this node's own place, or at the first node that does not pass the test. */
    void evictLeadersWhile(Predicate<Registration> isDead) throws Exception {
        while (true) {
            String leader = Objects.requireNonNull(latch).getLeader().getId();
            if (leader.isEmpty() || leader.equals(self.name())) return;
            Stat stat = new Stat();
            byte[] entry = read(NODES + "/" + leader, stat);
            if (entry == null || !isDead.test(Registration.fromEntry(entry))) return;
            removeEntriesOf(leader, stat.getEphemeralOwner());
        }
    }

    /** Only the leader watches the list of nodes, so that a change costs one notice and not one for each node. */
    void watchNodesWhileLeading() {
        if (leads() == (watcher != null)) return;
        if (watcher != null) {
            watcher.close();
            watcher = null;
            registered = null;
            return;
        }
        CuratorCache cache = CuratorCache.build(client, NODES);
        Runnable publish = () -> {
            registered = cache.stream()
                    .filter(entry -> !entry.getPath().equals(NODES))
                    .map(ChildData::getData)
                    .map(Registration::fromEntry)
                    .collect(Collectors.toUnmodifiableMap(Registration::name, node -> node));
            onChange.run();
        };
        cache.listenable()
                .addListener(CuratorCacheListener.builder()
                        .forAll((_, _, _) -> publish.run())
                        .forInitialized(publish)
                        .afterInitialized()
                        .build());
        registered = null;
        watcher = cache;
        cache.start();
    }

    @Override
    public void close() {
        CloseableUtils.closeQuietly(watcher);
        CloseableUtils.closeQuietly(latch);
        latch = null;
        client.close();
    }

    private void removeEntriesOf(String node, long session) throws Exception {
        List<String> places = new ArrayList<>();
        if (client.checkExists().forPath(ELECTION) != null) {
            places.addAll(client.getChildren().forPath(ELECTION));
        }
        // Each name ends in its place in the election. In that order, a dead leader is found at once.
        places.sort(Comparator.comparing(place -> place.substring(place.lastIndexOf('-'))));
        for (String place : places) {
            if (removeIfOwned(session, ELECTION + "/" + place)) break;
        }
        removeIfOwned(session, NODES + "/" + node);
    }

    private boolean removeIfOwned(long session, String path) throws Exception {
        boolean owned = isOwnedBy(session, path);
        if (owned) client.delete().quietly().forPath(path);
        return owned;
    }

    private boolean isOwnedBy(long session, String path) throws Exception {
        Stat stat = client.checkExists().forPath(path);
        return stat != null && stat.getEphemeralOwner() == session;
    }

    private byte @Nullable [] read(String path, Stat stat) throws Exception {
        try {
            return client.getData().storingStatIn(stat).forPath(path);
        } catch (KeeperException.NoNodeException e) {
            return null;
        }
    }

    private String ownPath() {
        return NODES + "/" + self.name();
    }

    private static ZKClientConfig clientConfig(@Nullable Security security) {
        ZKClientConfig config = new ZKClientConfig();
        config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
        if (security != null) {
            config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
            config.setProperty(ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
            ZooKeeperTls.settings("zookeeper.ssl.", security).forEach(config::setProperty);
        }
        return config;
    }
}
