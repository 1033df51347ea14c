package io.sluice.launch;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.sluice.security.Security;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One entry of cluster.json. Scripts rely on the first five fields.
 *
 * @param pid of the latest start, which may since have ended; 0 before the first
 * @param arguments what {@code bin/sluice} is run with
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record ClusterProcess(
        String name,
        Role role,
        long pid,
        String url,
        String dataDir,
        String log,
        List<String> arguments,
        Map<String, String> environment) {

    static final String SECURITY = "--security";

    /** In the order of starting. */
    public enum Role {
        @JsonProperty("store")
        STORE,

        @JsonProperty("node")
        NODE,

        /** Sluice starts none. It is OpenSearch's cluster manager in a benchmark, or left from an earlier release. */
        @JsonProperty("coordinator")
        COORDINATOR
    }

    ClusterProcess withPid(long newPid) {
        return new ClusterProcess(name, role, newPid, url, dataDir, log, arguments, environment);
    }

    ClusterProcess withArguments(List<String> others) {
        return new ClusterProcess(name, role, pid, url, dataDir, log, others, environment);
    }

    /** What it was started with, which a client needs too; null if it is not secured. */
    public @Nullable Security security() {
        int option = arguments.indexOf(SECURITY);
        return option < 0 ? null : new Security(Path.of(arguments.get(option + 1)));
    }

    public int port() {
        return URI.create(url).getPort();
    }

    /**
     * The running process. A pid outlives its process in the file and may be reused, so it counts only while its
     * command line names this member's directory. That also leaves out a zombie. The space keeps node-1 apart from
     * node-10.
     */
    public Optional<ProcessHandle> process() {
        return ProcessHandle.of(pid)
                .filter(process -> process.info().commandLine().orElse("").contains(dataDir + " "));
    }

    /** The last lines of the log, which is where a process says why it ended. */
    public String logTail(int lines) {
        try (InputStream in = Files.newInputStream(Path.of(log))) {
            in.skipNBytes(Math.max(0, Files.size(Path.of(log)) - 500L * lines));
            List<String> all = new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            return String.join("\n", all.subList(Math.max(0, all.size() - lines), all.size()));
        } catch (IOException e) {
            return "(cannot read " + log + ")";
        }
    }
}
