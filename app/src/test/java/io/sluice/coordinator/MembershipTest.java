package io.sluice.coordinator;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.cluster.Registration;
import io.sluice.launch.PortBlock;
import io.sluice.security.Security;
import io.sluice.security.SecurityFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against real ZooKeeper servers in this process. */
class MembershipTest {
    @TempDir
    Path directory;

    private final List<AutoCloseable> open = new ArrayList<>();
    private final Set<String> following = ConcurrentHashMap.newKeySet();
    private PortBlock ports;
    private Security security;

    @BeforeEach
    void reserve() throws IOException {
        ports = PortBlock.reserve();
        open.add(ports);
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : open.reversed()) each.close();
        // ZooKeeper's server settings end up as system properties.
        System.getProperties().keySet().removeIf(key -> key.toString().startsWith("zookeeper."));
    }

    @Test
    void aRestartedNodeDisplacesItsOldSessionButALiveOneIsRefused() throws Exception {
        coordinator(0, List.of());
        try (ServerSocket live = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Membership old = node("a", live.getLocalPort(), 1);
            eventually(() -> assertThat(old.leads()).isTrue());
            assertThatThrownBy(() -> node("a", 1, 2))
                    .hasMessageContaining("belongs to a live node at 127.0.0.1:" + live.getLocalPort());
            Membership restarted = node("a", live.getLocalPort(), 3);
            eventually(() ->
                    assertThat(restarted.registered().get("a").incarnation()).isEqualTo(3));
            eventually(() -> assertThat(old.leads()).isFalse());
            eventually(() -> assertThat(old.expulsion()).isDone());
            assertThat(restarted.expulsion()).isNotDone();
        }
    }

    @Test
    void anExpelledNodeDoesNotTakeItsNameBackWhileItStops() throws Exception {
        coordinator(0, List.of());
        Membership old = node("a", 1, 1);
        Membership successor = node("a", 1, 2);
        Membership other = node("b", 2, 3);
        eventually(() -> assertThat(old.expulsion()).isDone());
        successor.close();
        // It would have tried again several times by then.
        Thread.sleep(2_000);
        eventually(() -> assertThat(other.registered()).containsOnlyKeys("b"));
    }

    @Test
    void aNodeOfAnEarlierReleaseDoesNotHoldUpTheElection() throws Exception {
        coordinator(0, List.of());
        CuratorFramework client = Session.newClient("127.0.0.1:" + ports.first(), null);
        open.add(client);
        client.start();
        LeaderLatch old = new LeaderLatch(client, "/sluice/election", "old");
        open.add(old);
        old.start();
        eventually(() -> assertThat(old.hasLeadership()).isTrue());

        Membership upgraded = node("a", 1, 1);
        eventually(() -> assertThat(upgraded.leads()).isTrue());
    }

    @Test
    void nodesRegisterAgainWithACoordinatorThatHasForgottenThem() throws Exception {
        AutoCloseable first = coordinator(0, List.of());
        // A node that has had to wait for it would take that for an outage.
        eventually(() -> assertThat(childrenOf("/")).isNotEmpty());
        Membership a = node("a", 1, 1);
        Membership b = node("b", 2, 2);
        awaitOneLeader(a, b);
        awaitCandidates(2);
        Membership follower = a.leads() ? b : a;
        (a.leads() ? a : b).giveWay();
        eventually(() -> assertThat(follower.leads()).isTrue());
        assertThat(follower.isRefilling()).isFalse();
        first.close();
        eventually(() -> assertThat(follower.leads()).isFalse());
        coordinator(0, List.of());
        awaitOneLeader(a, b);
        assertThat(List.of(a, b)).allMatch(Membership::isRefilling);
    }

    @Test
    void aWorkingControllerIsElectedAgainAfterAnOutage() throws Exception {
        AutoCloseable first = coordinator(0, List.of());
        Membership controller = node("controller", 1, 1);
        awaitCandidates(1);
        for (int i = 0; i < 7; i++) {
            node("n" + i, 2 + i, 1);
            following.add("n" + i);
        }
        eventually(() -> assertThat(controller.registered()).hasSize(8));
        first.close();
        eventually(() -> assertThat(controller.leads()).isFalse());
        coordinator(0, List.of());
        eventually(() -> assertThat(controller.registered()).hasSize(8));
    }

    @Test
    void aSecuredEnsembleAdmitsOnlyItsOwnNodes() throws Exception {
        security = SecurityFiles.generate(directory.resolve("security"), List.of("localhost"));
        List<String> members = IntStream.of(4, 6, 8)
                .mapToObj(i -> "127.0.0.1:" + (ports.first() + i) + ":" + (ports.first() + i + 1))
                .toList();
        for (int id = 1; id <= 3; id++) coordinator(id, members);
        Membership a = node("a", 1, 1);
        Membership b = node("b", 2, 2);
        Security theirs = SecurityFiles.generate(directory.resolve("theirs"), List.of("localhost"));
        awaitOneLeader(a, b);
        Files.copy(security.authorityFile(), theirs.authorityFile(), StandardCopyOption.REPLACE_EXISTING);
        security = theirs;
        node("stranger", 3, 3);
        awaitOneLeader(a, b);
    }

    /** A node takes its place in the election in the background, after it has started. */
    private void awaitCandidates(int count) {
        eventually(() -> assertThat(childrenOf(Session.ELECTION)).hasSize(count));
    }

    private List<String> childrenOf(String path) throws Exception {
        try (CuratorFramework client = Session.newClient("127.0.0.1:" + ports.first(), null)) {
            client.start();
            return client.getChildren().forPath(path);
        }
    }

    private static void awaitOneLeader(Membership a, Membership b) {
        eventually(() -> {
            assertThat(a.leads()).isNotEqualTo(b.leads());
            assertThat((a.leads() ? a : b).registered()).containsOnlyKeys("a", "b");
        });
    }

    private AutoCloseable coordinator(int id, List<String> members) {
        int port = ports.first() + Math.max(0, id - 1);
        var server = new CoordinatorServer(
                new CoordinatorSettings(directory.resolve("zk" + id), "127.0.0.1", port, id, members, security));
        FutureTask<Void> run = new FutureTask<>(() -> {
            server.run();
            return null;
        });
        Thread.ofPlatform().daemon().start(run);
        AutoCloseable stop = () -> {
            server.close();
            run.get();
        };
        open.add(stop);
        return stop;
    }

    private Membership node(String name, int port, long incarnation) {
        var self = new Registration(name, "", "", "127.0.0.1:" + port, incarnation);
        Membership membership = new Membership(
                "127.0.0.1:" + ports.first(), security, "cluster", self, () -> following.contains(name), () -> {});
        open.add(membership);
        membership.start();
        return membership;
    }
}
