package io.sluice.bench;

import io.sluice.bench.client.Access;
import io.sluice.bench.client.Endpoint;
import io.sluice.blob.s3.StoreCredentials;
import io.sluice.launch.LocalCluster;
import io.sluice.launch.Member;
import io.sluice.security.Security;
import io.sluice.security.SecurityOption;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which servers to load, and how to be let in. */
final class TargetOptions {
    private static final String PASSWORD_VARIABLE = "SLUICE_PASSWORD";

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "A local cluster's directory, for its URLs and its processes' CPU time.")
    @Nullable
    Path clusterDirectory;

    @Option(names = "--url", split = ",", description = "The nodes to send to. No other is contacted.")
    List<URI> urls = new ArrayList<>();

    @Option(names = "--store-url", description = "The blob store, or any process of its group, for its request counts.")
    @Nullable
    URI storeUrl;

    @Option(names = "--user", description = "Log in as this user, with the password in $" + PASSWORD_VARIABLE + ".")
    @Nullable
    String user;

    @Option(names = "--ca", paramLabel = "PEM", description = "The certificate authority of the https URLs.")
    @Nullable
    Path certificateAuthority;

    @Mixin
    SecurityOption securityOption = new SecurityOption();

    @Nullable
    LocalCluster cluster() {
        return clusterDirectory == null ? null : new LocalCluster(clusterDirectory);
    }

    List<Endpoint> nodes() {
        List<Endpoint> nodes = endpoints(urls, Member.Role.NODE);
        if (nodes.isEmpty()) throw new IllegalArgumentException("name the servers with --url or --cluster");
        return nodes;
    }

    List<Endpoint> stores() {
        return endpoints(Stream.ofNullable(storeUrl).toList(), Member.Role.STORE);
    }

    Access nodeAccess() {
        Security security = securityOption.security();
        if (user == null) return new Access(security == null ? null : security.authorization("admin"), authority());
        String password = System.getenv(PASSWORD_VARIABLE);
        if (password == null) throw new IllegalArgumentException("--user needs the password in " + PASSWORD_VARIABLE);
        return new Access(Access.basic(user, password), authority());
    }

    Access storeAccess() {
        Security security = securityOption.security();
        Optional<StoreCredentials> keys = security == null
                ? StoreCredentials.load(null, System.getenv())
                : Optional.of(new StoreCredentials(security.storeAccessKey(), security.storeSecretKey()));
        return new Access(keys.map(StoreCredentials::basicAuthorization).orElse(null), authority());
    }

    private @Nullable Path authority() {
        Security security = securityOption.security();
        return certificateAuthority == null && security != null ? security.authorityFile() : certificateAuthority;
    }

    private List<Endpoint> endpoints(List<URI> given, Member.Role role) {
        LocalCluster cluster = cluster();
        Stream<URI> chosen = given.isEmpty() && cluster != null
                ? cluster.members(role).stream().map(member -> URI.create(member.url()))
                : given.stream();
        return chosen.map(Endpoint::new).toList();
    }
}
