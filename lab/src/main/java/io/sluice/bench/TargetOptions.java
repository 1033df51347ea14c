package io.sluice.bench;

import io.sluice.blob.s3.StoreCredentials;
import io.sluice.client.Access;
import io.sluice.client.Endpoint;
import io.sluice.client.NodeOptions;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.LocalCluster;
import io.sluice.security.Security;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which servers to load, and which store to watch. */
final class TargetOptions {
    @Mixin
    NodeOptions servers = new NodeOptions();

    @Option(names = "--store-url", description = "The blob store, or any process of its group, for its request counts.")
    @Nullable
    URI storeUrl;

    @Option(
            names = "--follower",
            paramLabel = "DIR",
            description = "A local cluster that is to follow the index. It gets the searches, marker polls and audits.")
    @Nullable
    Path follower;

    NodeOptions searched() {
        return follower == null ? servers : servers.forOthers(follower, List.of());
    }

    List<Endpoint> stores() {
        LocalCluster cluster = servers.cluster();
        Stream<URI> urls = storeUrl == null && cluster != null
                ? cluster.members(ClusterProcess.Role.STORE).stream().map(member -> URI.create(member.url()))
                : Stream.ofNullable(storeUrl);
        return urls.map(Endpoint::new).toList();
    }

    Access storeAccess() {
        Security security = servers.security();
        Optional<StoreCredentials> keys = security == null
                ? StoreCredentials.load(null, System.getenv())
                : Optional.of(StoreCredentials.of(security));
        return new Access(keys.map(StoreCredentials::basicAuthorization).orElse(null), servers.authority());
    }
}
