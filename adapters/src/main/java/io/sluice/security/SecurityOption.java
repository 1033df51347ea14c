package io.sluice.security;

import io.sluice.option.Arguments;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --security} option, as a picocli mixin for every command that listens or connects. */
public final class SecurityOption {
    @Option(
            names = "--security",
            paramLabel = "DIR",
            description = "The folder that `sluice secure` wrote. Turns on TLS and authentication.")
    private @Nullable Path directory;

    /** Null if the option was not given. */
    public @Nullable Security security() {
        return directory == null ? null : new Security(directory);
    }

    /** As {@link #security}, for a process that will listen on the host. Beyond loopback the option is required. */
    public @Nullable Security securityToListenOn(String host) throws UnknownHostException {
        if (directory == null && !Stream.of(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress)) {
            throw new Arguments.MistakeException("refusing to listen on " + host + " without TLS and passwords. Run"
                    + " `sluice secure --dir DIR --hosts NAME,...` once, and pass `--security DIR` to every process.");
        }
        return security();
    }
}
