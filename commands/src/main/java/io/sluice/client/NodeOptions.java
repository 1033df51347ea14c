package io.sluice.client;

import io.sluice.launch.LocalCluster;
import io.sluice.option.Arguments;
import io.sluice.security.Security;
import io.sluice.security.SecurityOption;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which nodes a command talks to, and how it is let in, as a picocli mixin. */
public final class NodeOptions {
    private static final String PASSWORD_VARIABLE = "SLUICE_PASSWORD";

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "A local cluster's directory, for its URLs and its security folder.")
    private @Nullable Path clusterDirectory;

    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            description = "The nodes to send to. No other is contacted.")
    private List<URI> urls = new ArrayList<>();

    @Option(names = "--user", description = "Log in as this user, with the password in $" + PASSWORD_VARIABLE + ".")
    private @Nullable String user;

    @Option(names = "--ca", paramLabel = "PEM", description = "The certificate authority of the https URLs.")
    private @Nullable Path certificateAuthority;

    @Mixin
    private SecurityOption securityOption = new SecurityOption();

    public static NodeOptions of(Path clusterDirectory) {
        NodeOptions options = new NodeOptions();
        options.clusterDirectory = clusterDirectory;
        return options;
    }

    /** Other nodes, to which it logs in in the same way. */
    public NodeOptions forOthers(@Nullable Path otherCluster, List<URI> otherUrls) {
        NodeOptions options = new NodeOptions();
        options.clusterDirectory = otherCluster;
        options.urls = otherUrls;
        options.user = user;
        options.certificateAuthority = certificateAuthority;
        options.securityOption = securityOption;
        return options;
    }

    public @Nullable LocalCluster cluster() {
        return clusterDirectory == null ? null : new LocalCluster(clusterDirectory);
    }

    public List<Endpoint> nodes() {
        if (!urls.isEmpty()) return urls.stream().map(Endpoint::new).toList();
        LocalCluster cluster = cluster();
        if (cluster == null) throw new Arguments.MistakeException("name the servers with --url or --cluster");
        return cluster.nodes().stream()
                .map(node -> new Endpoint(URI.create(node.url())))
                .toList();
    }

    public Access access() {
        Security security = security();
        if (user == null) return new Access(security == null ? null : security.authorization("admin"), authority());
        String password = System.getenv(PASSWORD_VARIABLE);
        if (password == null) throw new Arguments.MistakeException("--user needs the password in " + PASSWORD_VARIABLE);
        return new Access(Security.basicAuthorization(user, password), authority());
    }

    /** A local cluster's password is not sent to URLs that were named apart from it. */
    public @Nullable Security security() {
        Security given = securityOption.security();
        LocalCluster cluster = cluster();
        return given != null || cluster == null || !urls.isEmpty()
                ? given
                : cluster.nodes().getFirst().security();
    }

    public @Nullable Path authority() {
        Security security = security();
        return certificateAuthority == null && security != null ? security.authorityFile() : certificateAuthority;
    }
}
