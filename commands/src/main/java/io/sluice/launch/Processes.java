package io.sluice.launch;

import io.sluice.security.Security;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import javax.net.ssl.HttpsURLConnection;

/** Starts, signals and waits for the process of one member. */
final class Processes {
    private static final Duration POLL = Duration.ofMillis(25);

    /** Job control gives the child a process group of its own, so the launcher's Ctrl-C or hang-up misses it. */
    private static final String DETACH = "log=$1; shift; set -m; nohup \"$@\" >>\"$log\" 2>&1 </dev/null & echo $!";

    private Processes() {}

    /** Starts the member on the launcher's own JDK and classes. */
    static ClusterProcess spawn(ClusterProcess member) throws IOException {
        Files.createDirectories(Path.of(member.dataDir()));
        Files.createDirectories(Path.of(member.log()).getParent());
        String script = Path.of(System.getProperty("sluice.script", "bin/sluice"))
                .toAbsolutePath()
                .toString();
        List<String> command = new ArrayList<>(List.of("bash", "-c", DETACH, "bash", member.log(), script));
        command.addAll(member.arguments());
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
        Map<String, String> environment = builder.environment();
        environment.keySet().removeAll(List.of("SLUICE_HEAP", "SLUICE_JAVA_OPTS"));
        environment.put("JAVA_HOME", System.getProperty("java.home"));
        environment.put("SLUICE_CLASSPATH", System.getProperty("java.class.path"));
        environment.putAll(member.environment());
        try (InputStream output = builder.start().getInputStream()) {
            return member.withPid(Long.parseLong(new String(output.readAllBytes(), StandardCharsets.UTF_8).strip()));
        }
    }

    static boolean listens(ClusterProcess member) {
        return Ports.accepts(member.port());
    }

    static boolean isReady(ClusterProcess member) {
        if (member.role() != ClusterProcess.Role.NODE) return listens(member);
        try {
            var connection = (HttpURLConnection)
                    URI.create(member.url() + "/_ready").toURL().openConnection();
            Security security = member.security();
            if (security != null)
                ((HttpsURLConnection) connection)
                        .setSSLSocketFactory(security.clientContext().getSocketFactory());
            connection.setConnectTimeout(1000);
            connection.setReadTimeout(5000);
            int status = connection.getResponseCode();
            connection.disconnect();
            return status == 200;
        } catch (IOException notYet) {
            return false;
        }
    }

    /** Waits for a member that was just started, and fails with the end of its log if it ends or takes too long. */
    static void await(ClusterProcess member, Predicate<ClusterProcess> condition, Instant deadline)
            throws InterruptedException {
        // The command line is blank for an instant at each exec on the way to the JVM.
        int pollsWithoutProcess = 0;
        while (!condition.test(member)) {
            pollsWithoutProcess = member.process().isPresent() ? 0 : pollsWithoutProcess + 1;
            if (pollsWithoutProcess > 20) throw failedStart(member, "ended while starting");
            if (Instant.now().isAfter(deadline)) throw failedStart(member, "was not ready in time");
            Thread.sleep(POLL);
        }
    }

    private static IllegalStateException failedStart(ClusterProcess member, String what) {
        return new IllegalStateException(
                "%s %s. The end of %s:%n%s".formatted(member.name(), what, member.log(), member.logTail(15)));
    }

    /** Sends a signal, such as KILL or STOP, if the member is running. */
    static void signal(ClusterProcess member, String signal) throws IOException, InterruptedException {
        if (member.process().isEmpty()) return;
        new ProcessBuilder("bash", "-c", "kill -" + signal + " " + member.pid())
                .start()
                .waitFor();
    }

    /** Returns whether the member ended by the deadline. */
    static boolean awaitEnd(ClusterProcess member, Instant deadline) throws InterruptedException {
        while (member.process().isPresent()) {
            if (Instant.now().isAfter(deadline)) return false;
            Thread.sleep(POLL);
        }
        // The kernel drops a process's memory, and with it the command line, before it closes its sockets.
        for (int polls = 0; polls < 80 && !Ports.isFree(member.port()); polls++) Thread.sleep(POLL);
        return true;
    }
}
