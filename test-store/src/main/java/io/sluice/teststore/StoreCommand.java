package io.sluice.teststore;

import static io.sluice.option.Arguments.require;

import io.sluice.blob.s3.StoreCredentials;
import io.sluice.security.Security;
import io.sluice.security.SecurityOption;
import io.sluice.teststore.fault.LatencyModel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "store", description = "Run a blob store that speaks S3 and injects faults.")
public final class StoreCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(StoreCommand.class);

    @Option(names = "--dir", required = true, description = "Where the objects are kept.")
    private Path directory;

    @Option(
            names = "--bind",
            defaultValue = "127.0.0.1",
            description = "Beyond loopback, it needs TLS and credentials.")
    private InetAddress bind;

    @Option(names = "--port", defaultValue = "9000", description = "The port to listen on.")
    private int port;

    @Option(
            names = "--rps",
            defaultValue = "3000",
            description = "Requests a second before 503 SlowDown, for the whole group; 0 for no cap.")
    private double requestsPerSecond;

    @Option(
            names = "--latency",
            defaultValue = "standard",
            description = "standard (like S3, and 90 MB/s a request), slow or none.")
    private LatencyModel latency;

    @Option(names = "--seed", defaultValue = "0", description = "Seeds latencies and faults.")
    private long seed;

    @Option(
            names = "--journal",
            paramLabel = "FILE",
            description = "Record every write and failed condition, as JSON lines.")
    private @Nullable Path journal;

    @Option(
            names = "--journal-bodies",
            description = "Keep every body that the journal names, even after it is deleted.")
    private boolean journalBodies;

    @Option(
            names = "--credentials",
            paramLabel = "FILE",
            description = "Sets " + StoreCredentials.ACCESS_KEY + " and " + StoreCredentials.SECRET_KEY
                    + ", one a line. Default: those environment variables.")
    private @Nullable Path credentials;

    @Option(names = "--tls-cert", paramLabel = "PEM", description = "The certificate chain to serve https with.")
    private @Nullable Path tlsCertificate;

    @Option(names = "--tls-key", paramLabel = "PEM", description = "Its private key.")
    private @Nullable Path tlsKey;

    @Option(
            names = "--group",
            split = ",",
            paramLabel = "URL",
            description = "Run as one of these processes, which split the keys and share the cap.")
    private List<URI> group = new ArrayList<>();

    @Option(names = "--member", defaultValue = "0", description = "This process's place in --group, from 0.")
    private int member;

    @Option(
            names = "--tls-ca",
            paramLabel = "PEM",
            description = "Certificates to trust when calling the other members.")
    private @Nullable Path trustedCa;

    @Option(names = "--far-clients", paramLabel = "NAME*", description = "These clients are in another region.")
    private String farClients = "";

    @Option(names = "--far-latency", paramLabel = "MS", description = "What that adds to each of their requests.")
    private long farLatencyMs = 90;

    @Mixin
    private SecurityOption securityOption;

    @Override
    public Integer call() throws IOException, InterruptedException {
        // There is no orderly stop: every answered write is already durable.
        try (StoreServer server = StoreServer.start(settings())) {
            LOG.info("serving {} at {}", directory, server.url());
            Thread.currentThread().join();
        }
        return 0;
    }

    StoreSettings settings() {
        require((tlsCertificate == null) == (tlsKey == null), "--tls-cert and --tls-key go together");
        require(!journalBodies || journal != null, "--journal-bodies needs --journal");
        StoreCredentials keys =
                StoreCredentials.load(credentials, System.getenv()).orElse(null);
        StoreSettings.Tls tls =
                tlsCertificate == null || tlsKey == null ? null : new StoreSettings.Tls(tlsCertificate, tlsKey);
        Path authority = trustedCa;
        Security security = securityOption.security();
        if (security != null) {
            if (keys == null) keys = StoreCredentials.of(security);
            if (tls == null) tls = new StoreSettings.Tls(security.identityFile(), security.identityFile());
            if (authority == null) authority = security.authorityFile();
        }
        return new StoreSettings(
                directory,
                new InetSocketAddress(bind, port),
                requestsPerSecond,
                latency,
                seed + member,
                journal == null ? null : new StoreSettings.JournalSettings(journal, journalBodies),
                keys,
                tls,
                new StoreSettings.Group(group, member, authority),
                new StoreSettings.Distance(farClients, farLatencyMs));
    }
}
