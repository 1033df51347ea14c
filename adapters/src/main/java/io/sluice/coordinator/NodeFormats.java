package io.sluice.coordinator;

import io.sluice.cluster.Registration;
import io.sluice.security.Security;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;

/** What the running nodes have announced that they can read. */
public final class NodeFormats {
    private static final int CONNECT_SECONDS = 3;

    private NodeFormats() {}

    /** The newest format that each can read, by its name. Empty if the coordinator does not answer soon. */
    public static Optional<Map<String, Integer>> read(String connectString, @Nullable Security security) {
        try (CuratorFramework client = Session.newClient(connectString, security)) {
            client.start();
            if (!client.blockUntilConnected(CONNECT_SECONDS, TimeUnit.SECONDS)) return Optional.empty();
            Map<String, Integer> formats = new TreeMap<>();
            if (client.checkExists().forPath(Session.NODES) == null) return Optional.of(formats);
            for (String node : client.getChildren().forPath(Session.NODES)) {
                try {
                    formats.put(
                            node, Registration.readableFormat(client.getData().forPath(Session.NODES + "/" + node)));
                } catch (KeeperException.NoNodeException _) {
                    // It has just stopped.
                }
            }
            return Optional.of(formats);
        } catch (Exception _) {
            return Optional.empty();
        }
    }
}
