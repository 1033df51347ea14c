package io.sluice.teststore;

import io.sluice.blob.s3.StoreCredentials;
import io.sluice.option.Arguments.MistakeException;
import io.sluice.teststore.fault.LatencyModel;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a store process runs.
 *
 * @param address port 0 picks a free one
 * @param requestsPerSecond the cap of the whole group; 0 for none
 */
public record StoreSettings(
        Path directory,
        InetSocketAddress address,
        double requestsPerSecond,
        LatencyModel latency,
        long seed,
        @Nullable JournalSettings journal,
        @Nullable StoreCredentials credentials,
        @Nullable Tls tls,
        Group group,
        Distance distance) {
    /** The clients whose names match the pattern are in another region, and each of their requests takes so much longer. */
    public record Distance(String clients, long latencyMs) {

        public Distance {
            if (latencyMs < 0) throw new MistakeException("--far-latency must not be negative");
        }
    }

    /** With no client far away. */
    public StoreSettings(
            Path directory,
            InetSocketAddress address,
            double requestsPerSecond,
            LatencyModel latency,
            long seed,
            @Nullable JournalSettings journal,
            @Nullable StoreCredentials credentials,
            @Nullable Tls tls,
            Group group) {
        this(
                directory,
                address,
                requestsPerSecond,
                latency,
                seed,
                journal,
                credentials,
                tls,
                group,
                new Distance("", 0));
    }

    public record JournalSettings(Path file, boolean keepBodies) {}

    /** PEM files. */
    public record Tls(Path certificate, Path key) {}

    /** Every member's URL in order, this process's place among them, and the PEM certificates that vouch for them. */
    public record Group(
            List<URI> members, int index, @Nullable Path trustedCa) {
        public Group {
            if (index < 0 || index >= Math.max(1, members.size())) {
                throw new MistakeException(
                        "--member counts from 0 and must name one of the " + members.size() + " URLs of --group");
            }
        }

        String partition() {
            return index + "/" + Math.max(1, members.size());
        }
    }

    public StoreSettings {
        if (!(requestsPerSecond >= 0)) throw new MistakeException("--rps must not be negative");
        if (!address.getAddress().isLoopbackAddress() && (credentials == null || tls == null)) {
            throw new MistakeException(
                    "refusing to listen on " + address.getHostString() + " without TLS and credentials."
                            + " Pass --security with the folder that `sluice secure` wrote, or give --tls-cert and --tls-key and set "
                            + StoreCredentials.ACCESS_KEY + " and " + StoreCredentials.SECRET_KEY + ".");
        }
    }
}
