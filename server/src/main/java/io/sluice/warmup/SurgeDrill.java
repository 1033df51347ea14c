package io.sluice.warmup;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.sluice.capacity.LowPriority;
import io.sluice.http.Vertxes;
import io.sluice.load.Admission;
import io.sluice.memory.MemoryBudget;
import io.sluice.rest.RestServer;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Has the code compiled that only a surge runs often: taking a connection, and refusing a search. Clients open a connection for each
 * search that waits. Cold, one costs as much as a search, so that taking them makes the next ones wait (journal/admission.md). It uses a
 * port of its own on loopback, which refuses everything.
 */
final class SurgeDrill {
    /** The cost of one has stopped falling by then. */
    static final int CONNECTIONS = 3_000;

    /** One at a time, each would find its threads asleep and their caches cold. */
    private static final int AT_ONCE = 100;

    /** A node that is less busy can take three times its load, and no search waits. */
    private static final double BUSY_SHARE = 0.25;

    /** Between bursts. */
    static final Duration PAUSE = Duration.ofSeconds(1);

    /** For so many it must have been that busy. */
    private static final int PAUSES_WATCHED = 10;

    private static final byte[] SEARCH = """
            POST /drill/_search?routing=1 HTTP/1.1\r
            Host: drill\r
            Content-Type: application/json\r
            Content-Length: 2\r
            \r
            {}""".getBytes(StandardCharsets.US_ASCII);

    private SurgeDrill() {}

    /** It first waits until the node is busy. Returns how many searches were refused, as all should be. */
    static int run(int connections, Duration pause, BooleanSupplier wanted) throws IOException {
        if (!becomesBusy(pause.multipliedBy(PAUSES_WATCHED), wanted)) return 0;
        Route refusing = Route.named("search", Role.READ)
                .on("POST", "/{index}/_search")
                .params("routing")
                .body()
                .shedUnless(_ -> false)
                .to(_ -> CompletableFuture.failedFuture(Admission.refusal()));
        InetAddress loopback = InetAddress.getLoopbackAddress();
        Vertx vertx = Vertxes.start(new VertxOptions().setEventLoopPoolSize(1));
        try (RestServer server = RestServer.start(
                vertx,
                new RestServer.Options(loopback.getHostAddress(), 0, null, MemoryBudget.UNLIMITED)
                        .lingering(Duration.ofMillis(1)),
                List.of(refusing),
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                () -> true)) {
            int refused = 0;
            for (int i = 0; i < connections && wanted.getAsBoolean(); i++) {
                if (isRefusedAt(loopback, server.port())) refused++;
                if (i % AT_ONCE == AT_ONCE - 1) LockSupport.parkNanos(pause.toNanos());
            }
            return refused;
        } finally {
            vertx.close().await();
        }
    }

    /** For half a minute, the drill would add a fifth to what a lightly loaded node uses (journal/second-minute.md). */
    private static boolean becomesBusy(Duration window, BooleanSupplier wanted) {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        while (wanted.getAsBoolean()) {
            long before = workedNanos(system);
            LockSupport.parkNanos(window.toNanos());
            double busyNanos = (double) (workedNanos(system) - before) / system.getAvailableProcessors();
            if (busyNanos >= BUSY_SHARE * (double) window.toNanos()) return true;
        }
        return false;
    }

    /** Compiling is no sign of load. Its time is by the clock, and so says nothing where the compiler has a low priority. */
    private static long workedNanos(OperatingSystemMXBean system) {
        long compiledMillis = LowPriority.HAS_CORES_TO_SPARE ? WarmUp.compiledMillis() : 0;
        return system.getProcessCpuTime() - TimeUnit.MILLISECONDS.toNanos(compiledMillis);
    }

    private static boolean isRefusedAt(InetAddress address, int port) throws IOException {
        try (Socket socket = new Socket(address, port)) {
            socket.setSoTimeout((int) ScratchNode.PATIENCE.toMillis());
            socket.getOutputStream().write(SEARCH);
            byte[] answer = new byte[1_024];
            int length = Math.max(0, socket.getInputStream().read(answer));
            String text = new String(answer, 0, length, StandardCharsets.US_ASCII);
            return text.startsWith("HTTP/1.1 429") && text.contains("retry-after: 1");
        }
    }
}
