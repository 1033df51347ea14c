package io.sluice.coordinator;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.ServerConfig;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.ZooKeeperServerMain;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An embedded ZooKeeper that forgets everything when it starts. An old disk, an empty disk and a plain restart are then one
 * case, which every restart exercises.
 */
public final class CoordinatorServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorServer.class);
    private static final int OUT_OF_QUORUM_SECONDS = 10;

    private final CoordinatorSettings settings;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    public CoordinatorServer(CoordinatorSettings settings) {
        this.settings = settings;
    }

    /** Serves until {@link #close}, and throws if it cannot. */
    public void run() throws Exception {
        Files.createDirectories(settings.directory());
        try (FileChannel lock = FileChannel.open(
                settings.directory().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null)
                throw new IllegalStateException("another coordinator is using " + settings.directory());
            while (!closed.isDone()) runFromEmpty();
        }
    }

    @Override
    public void close() {
        closed.complete(null);
    }

    private void runFromEmpty() throws Exception {
        QuorumPeerConfig config = forgetAndConfigure();
        var purger =
                new DatadirCleanupManager(config.getDataDir(), config.getDataLogDir(), config.getSnapRetainCount(), 1);
        purger.start();
        try {
            if (settings.members().isEmpty()) runAlone(config);
            else runAsMember(config);
        } finally {
            purger.shutdown();
        }
    }

    private QuorumPeerConfig forgetAndConfigure() throws IOException, QuorumPeerConfig.ConfigException {
        Path state = Files.createDirectories(settings.directory().resolve("version-2"));
        try (Stream<Path> files = Files.list(state)) {
            for (Path file : files.toList()) Files.delete(file);
        }
        Files.writeString(settings.directory().resolve("myid"), Integer.toString(settings.id()));
        QuorumPeerConfig config = new QuorumPeerConfig();
        config.parseProperties(settings.toZooKeeperProperties());
        return config;
    }

    private void runAlone(QuorumPeerConfig config) throws Exception {
        ServerConfig serverConfig = new ServerConfig();
        serverConfig.readFrom(config);
        new ZooKeeperServerMain() {
            @Override
            protected void serverStarted() {
                LOG.info("serving on {}:{}", settings.bindHost(), settings.port());
                closed.thenRun(this::close);
            }
        }.runFromConfig(serverConfig);
    }

    private void runAsMember(QuorumPeerConfig config) throws Exception {
        new QuorumPeerMain() {
            @Override
            protected QuorumPeer getQuorumPeer() throws SaslException {
                return new QuorumPeer() {
                    @Override
                    public synchronized void start() {
                        super.start();
                        Thread.ofVirtual().name("coordinator-watch").start(() -> stopWhenStuck(this));
                    }
                };
            }
        }.runFromConfig(config);
    }

    /**
     * If two members restart and form a quorum without the third, their epoch is below the one that it has accepted, and it
     * would refuse their leader for ever. Starting empty lets it in. Each member waits a different time, so that members
     * who are only looking for each other do not keep restarting together.
     */
    private void stopWhenStuck(QuorumPeer peer) {
        int outOfQuorumSeconds = 0;
        boolean wasServing = false;
        while (!closed.isDone() && outOfQuorumSeconds < OUT_OF_QUORUM_SECONDS + settings.id()) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            ZooKeeperServer server = peer.getActiveServer();
            boolean serving = server != null && server.isRunning();
            if (serving && !wasServing)
                LOG.info("serving on {}:{}, {}", settings.bindHost(), settings.port(), peer.getServerState());
            wasServing = serving;
            outOfQuorumSeconds = serving ? 0 : outOfQuorumSeconds + 1;
        }
        if (!closed.isDone()) LOG.warn("no quorum for {} s; starting afresh", outOfQuorumSeconds);
        peer.shutdown();
    }
}
