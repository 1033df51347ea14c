package io.sluice.transport.tcp;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.http.VertxInternals;
import io.sluice.http.Vertxes;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.security.Security;
import io.sluice.security.SecurityFiles;
import io.sluice.transport.AddressBook;
import io.sluice.transport.DroppedReply;
import io.sluice.transport.Transport;
import io.sluice.transport.Transport.Action;
import io.sluice.transport.Transport.Lane;
import io.sluice.transport.UnreachableException;
import io.sluice.transport.Vetting;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TcpTransportTest {
    private static final Action ECHO = new Action("echo", Lane.SEARCH);
    private static final Action HANG = new Action("hang", Lane.SEARCH);
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final byte[] HELLO = {1, 2, 3};

    private final Vertx vertx = Vertxes.start();
    private final AddressBook addresses = new AddressBook();
    private final List<AutoCloseable> open = new CopyOnWriteArrayList<>();
    private final List<CompletableFuture<byte[]>> hanging = new CopyOnWriteArrayList<>();
    private final Map<String, MemoryBudget> budgets = new HashMap<>();
    private final TcpTransport a = start("a", null);
    private final TcpTransport b = start("b", null);

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : open) each.close();
        vertx.close().await();
    }

    @Test
    void concurrentCallsEachGetTheirOwnReply() {
        Random random = new Random(1);
        List<CompletableFuture<Boolean>> matches = new ArrayList<>();
        for (int i = 0; i < 5_000; i++) {
            byte[] request = new byte[i == 77 ? 8 << 20 : random.nextInt(2_000)];
            random.nextBytes(request);
            matches.add(a.call("b", ECHO, request, PATIENCE).thenApply(reply -> Arrays.equals(reply, request)));
        }
        assertThat(matches).allMatch(CompletableFuture::join);
        assertThat(a.bytesSent(Lane.SEARCH)).isGreaterThan(8 << 20);
        assertThat(a.bytesSent(Lane.WRITE)).isZero();
    }

    @Test
    void aWriteWaitsForNoLoopThatSearchesUse() {
        Action write = new Action("write", Lane.WRITE);
        b.register(write, (_, request) -> CompletableFuture.completedFuture(request));
        CompletableFuture<Void> crowdGone = new CompletableFuture<>();
        VertxInternals.eventLoops(vertx).forEach(loop -> loop.execute(crowdGone::join));
        try {
            assertThat(a.call("b", write, HELLO, PATIENCE))
                    .succeedsWithin(PATIENCE)
                    .isEqualTo(HELLO);
        } finally {
            crowdGone.complete(null);
        }
    }

    /** Threads write to the socket themselves, and take turns with its loop when a frame is large or the kernel is full. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void framesOfManyThreadsArriveWholeThoughTheReaderStalls(boolean tls, @TempDir Path directory) throws Exception {
        Security security = tls ? SecurityFiles.generate(directory.resolve("ours"), List.of("localhost")) : null;
        TcpTransport caller = start("caller", security);
        Action later = new Action("later", Lane.SEARCH);
        AtomicInteger taken = new AtomicInteger();
        ExecutorService threads = Executors.newFixedThreadPool(8);
        open.add(threads);
        start("called", security).register(later, (_, request) -> {
            if (taken.incrementAndGet() % 1_500 == 2) LockSupport.parkNanos(100_000_000);
            return CompletableFuture.supplyAsync(() -> request, threads);
        });
        caller.call("called", later, HELLO, PATIENCE).join();
        for (int round = 0; round < 3; round++) {
            Random random = new Random(round);
            List<CompletableFuture<Boolean>> matches = new ArrayList<>();
            for (int i = 0; i < 1_500; i++) {
                byte[] request = new byte[i > 1_000 && i % 50 == 0 ? 16_360 + i / 50 : random.nextInt(16_000)];
                random.nextBytes(request);
                matches.add(CompletableFuture.completedFuture(request)
                        .thenComposeAsync(_ -> caller.call("called", later, request, PATIENCE), threads)
                        .thenApply(reply -> Arrays.equals(reply, request)));
            }
            assertThat(matches).allMatch(CompletableFuture::join);
        }
        assertThat(caller.bytesSent(Lane.SEARCH)).isEqualTo(((TcpTransport) open.getLast()).bytesReceived(Lane.SEARCH));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void errorsArriveIntact(String node) {
        Action refuse = new Action("refuse", Lane.WRITE);
        (node.equals("a") ? a : b).register(refuse, (from, _) -> {
            throw SluiceException.indexNotFound(from);
        });
        SluiceException error = failureOf(a.call(node, refuse, HELLO, PATIENCE));
        assertThat(List.of(error.status(), error.type(), error.reason()))
                .containsExactly(404, "index_not_found_exception", "no such index [a]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void cancellingOrTimingOutCancelsTheHandler(String node) {
        CompletableFuture<byte[]> call = a.call(node, HANG, HELLO, PATIENCE);
        eventually(() -> assertThat(hanging).hasSize(1));
        call.cancel(false);
        var timeout = (UnreachableException) failureOf(a.call(node, HANG, HELLO, Duration.ofMillis(300)));
        assertThat(timeout.timedOut()).isTrue();
        eventually(() -> assertThat(hanging).hasSize(2).allMatch(CompletableFuture::isCancelled));
    }

    @Test
    void aStoppedPeerFailsCallsAtOnceAndItsSuccessorIsFound() {
        CompletableFuture<byte[]> pending = a.call("b", HANG, HELLO, PATIENCE);
        eventually(() -> assertThat(hanging).hasSize(1));
        b.close();
        assertThat(((UnreachableException) failureOf(pending)).timedOut()).isFalse();
        assertThat(((UnreachableException) failureOf(a.call("b", ECHO, HELLO, PATIENCE))).timedOut())
                .isFalse();
        start("b", null);
        assertThat(a.call("b", ECHO, HELLO, PATIENCE).join()).isEqualTo(HELLO);
    }

    @Test
    void aNodeOfAnotherNameIsNotCalled() {
        addresses.put("c", addresses.addressOf("b"));
        assertThat(failureOf(a.call("c", HANG, HELLO, PATIENCE))).hasMessageContaining("the node there is [b]");
        assertThat(failureOf(a.call("d", HANG, HELLO, PATIENCE))).hasMessageContaining("no address");
        assertThat(hanging).isEmpty();
    }

    @Test
    void aNodeWithoutMemorySkipsLargeMessagesAndTakesThoseBehindThem() {
        Action grow = new Action("grow", Lane.WRITE);
        Action control = new Action("control", Lane.CONTROL);
        byte[] large = new byte[3 << 20];
        b.register(grow, (_, _) -> CompletableFuture.completedFuture(large));
        b.register(control, (_, request) -> CompletableFuture.completedFuture(request));
        for (MemoryBudget budget : budgets.values()) {
            try (MemoryClaim all = budget.open()) {
                all.force(budget.limitBytes());
                SluiceException refused = failureOf(a.call("b", HANG, large, PATIENCE));
                assertThat(refused.status()).isEqualTo(429);
                assertThat(DroppedReply.caused(refused)).isFalse();
                assertThat(DroppedReply.caused(failureOf(a.call("b", grow, HELLO, PATIENCE))))
                        .isTrue();
                assertThat(a.call("b", ECHO, HELLO, PATIENCE).join()).isEqualTo(HELLO);
                assertThat(a.call("b", control, large, PATIENCE).join()).hasSameSizeAs(large);
            }
            assertThat(a.call("b", grow, large, PATIENCE).join()).hasSameSizeAs(large);
        }
        assertThat(hanging).isEmpty();
        eventually(() -> assertThat(budgets.values()).allMatch(budget -> budget.usedBytes() == 0));
    }

    @Test
    void bothEndsCountACallUntilItEnds() {
        CompletableFuture<byte[]> call = a.call("b", HANG, new byte[1 << 20], PATIENCE);
        eventually(() -> assertThat(hanging).hasSize(1));
        assertThat(budgets.values()).allMatch(budget -> budget.usedBytes() >= 1 << 20);
        call.cancel(false);
        eventually(() -> assertThat(budgets.values()).allMatch(budget -> budget.usedBytes() == 0));
    }

    @Test
    void aStrangerIsHungUpOn() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), b.port())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aSilentPeerCannotFillTheHeapAndItsConnectionIsReplaced() throws IOException {
        Proxy proxy = new Proxy(b.port());
        addresses.put("b", "127.0.0.1:" + proxy.listener.getLocalPort());
        a.call("b", ECHO, HELLO, PATIENCE).join();
        proxy.generation.incrementAndGet();
        proxy.cut = true;
        List<CompletableFuture<byte[]>> calls = Stream.generate(() -> a.call("b", ECHO, new byte[1 << 20], PATIENCE))
                .limit(100)
                .toList();
        assertThat(failureOf(calls.getLast()).status()).isEqualTo(429);
        eventually(() -> assertThat(addresses.unreachable()).containsExactly("b"));
        proxy.cut = false;
        eventually(() -> assertThat(a.call("b", ECHO, HELLO, PATIENCE).join()).isEqualTo(HELLO));
        assertThat(failureOf(calls.getFirst())).hasMessageContaining("fell silent");
        assertThat(addresses.unreachable()).isEmpty();
    }

    @Test
    void onlyTheClustersOwnCertificateGetsIn(@TempDir Path directory) throws IOException {
        Security ours = SecurityFiles.generate(directory.resolve("ours"), List.of("localhost"));
        Security theirs = SecurityFiles.generate(directory.resolve("theirs"), List.of("localhost"));
        start("secure", ours);
        byte[] large = new byte[1 << 20];
        assertThat(start("friend", ours).call("secure", ECHO, large, PATIENCE).join())
                .hasSameSizeAs(large);
        assertThat(failureOf(a.call("secure", HANG, HELLO, PATIENCE))).isInstanceOf(UnreachableException.class);
        // This one trusts the server, so that it is the server which refuses.
        Files.copy(ours.authorityFile(), theirs.authorityFile(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(failureOf(start("stranger", theirs).call("secure", HANG, HELLO, PATIENCE)))
                .isInstanceOf(UnreachableException.class);
        assertThat(hanging).isEmpty();
    }

    @Test
    void aReplacedCertificateCountsWithoutARestart(@TempDir Path directory) throws IOException {
        Security changing = SecurityFiles.generate(directory.resolve("changing"), List.of());
        Security old = SecurityFiles.generate(directory.resolve("old"), List.of());
        Security next = SecurityFiles.generate(directory.resolve("next"), List.of());
        copyCertificates(old, changing);
        start("secure", changing);
        TcpTransport former = start("former", old);
        TcpTransport friend = start("friend", next);
        assertThat(former.call("secure", ECHO, HELLO, PATIENCE).join()).isEqualTo(HELLO);

        copyCertificates(next, changing);
        eventually(
                () -> assertThat(friend.call("secure", ECHO, HELLO, PATIENCE)).succeedsWithin(PATIENCE));
        for (Transport.Lane lane : Transport.Lane.values()) {
            if (lane != ECHO.lane())
                assertThat(failureOf(former.call("secure", new Transport.Action(ECHO.name(), lane), HELLO, PATIENCE)))
                        .as("not even by resuming its session")
                        .isInstanceOf(UnreachableException.class);
        }
    }

    @Test
    void aRemovedAuthorityEndsTheOpenConnectionsOfItsCertificates(@TempDir Path directory) throws IOException {
        Security changing = SecurityFiles.generate(directory.resolve("changing"), List.of());
        Security old = SecurityFiles.generate(directory.resolve("old"), List.of());
        copyCertificates(old, changing);
        TcpTransport secure = start("secure", changing);
        TcpTransport former = start("former", old);
        List<Action> echoes = Stream.of(Lane.values())
                .map(lane -> new Action(ECHO.name(), lane))
                .toList();
        for (Action echo : echoes) {
            assertThat(former.call("secure", echo, HELLO, PATIENCE).join()).isEqualTo(HELLO);
            assertThat(secure.call("former", echo, HELLO, PATIENCE).join()).isEqualTo(HELLO);
        }

        copyCertificates(SecurityFiles.generate(directory.resolve("next"), List.of()), changing);
        for (Action echo : echoes) {
            eventually(() ->
                    assertThat(former.call("secure", echo, HELLO, PATIENCE)).failsWithin(PATIENCE));
            eventually(() ->
                    assertThat(secure.call("former", echo, HELLO, PATIENCE)).failsWithin(PATIENCE));
        }
    }

    @Test
    void aRemovedAuthorityFailsNoCallBetweenThoseWhoAreStillTrusted(@TempDir Path directory) throws IOException {
        Security ours = SecurityFiles.generate(directory.resolve("ours"), List.of());
        Security old = SecurityFiles.generate(directory.resolve("old"), List.of());
        String authority = Files.readString(ours.authorityFile());
        String both = authority + Files.readString(old.authorityFile());
        for (Security folder : List.of(ours, old)) Files.writeString(folder.authorityFile(), both);
        start("secure", ours);
        TcpTransport friend = start("friend", ours);
        TcpTransport former = start("former", old);
        former.call("secure", ECHO, HELLO, PATIENCE).join();
        // The second lane resumes the first one's session.
        friend.call("secure", new Action(ECHO.name(), Lane.WRITE), HELLO, PATIENCE)
                .join();
        CompletableFuture<byte[]> underWay = friend.call("secure", HANG, HELLO, PATIENCE);
        eventually(() -> assertThat(hanging).hasSize(1));

        Files.writeString(ours.authorityFile(), authority);
        eventually(
                () -> assertThat(former.call("secure", ECHO, HELLO, PATIENCE)).failsWithin(PATIENCE));
        assertThat(friend.call("secure", ECHO, HELLO, PATIENCE).join()).isEqualTo(HELLO);
        hanging.getFirst().complete(HELLO);
        assertThat(underWay.join()).isEqualTo(HELLO);
    }

    private static void copyCertificates(Security from, Security to) throws IOException {
        Files.copy(from.authorityFile(), to.authorityFile(), StandardCopyOption.REPLACE_EXISTING);
        Files.copy(from.identityFile(), to.identityFile(), StandardCopyOption.REPLACE_EXISTING);
    }

    @Test
    void aSessionServesEveryLaneAndANodeThatHasForgottenItIsStillReached(@TempDir Path directory) throws IOException {
        Security ours = SecurityFiles.generate(directory.resolve("ours"), List.of("localhost"));
        TcpTransport caller = start("caller", ours);
        for (int run = 0; run < 2; run++) {
            TcpTransport called = start("called_1", ours);
            for (Transport.Lane lane : Transport.Lane.values()) {
                var echo = new Transport.Action(ECHO.name(), lane);
                assertThat(caller.call("called_1", echo, HELLO, PATIENCE).join())
                        .isEqualTo(HELLO);
            }
            called.close();
        }
    }

    @Test
    void aSlowHandshakeIsNoCauseForComplaint(@TempDir Path directory) throws IOException {
        try (ServerSocket busy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            addresses.put("busy", "127.0.0.1:" + busy.getLocalPort());
            TcpTransport caller =
                    start("caller", SecurityFiles.generate(directory.resolve("ours"), List.of("localhost")));
            assertThat(failureOf(caller.call("busy", ECHO, HELLO, Duration.ofSeconds(5))))
                    .hasMessageContaining("did not answer");
            assertThat(addresses.unreachable()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noCallIsHandledUnlessBothEndsAgree(boolean callerAgrees) {
        Vetting oneSided = new Vetting() {
            @Override
            public CompletableFuture<Void> vet(Function<byte[], CompletableFuture<byte[]>> ask) {
                return ask.apply(HELLO).thenComposeAsync(ask).thenAcceptAsync(reply -> {
                    if (!callerAgrees) throw new UnreachableException("a stranger said " + reply.length, false);
                });
            }

            @Override
            public CompletableFuture<Answer> answer(byte[] question) {
                return CompletableFuture.supplyAsync(() -> new Answer(
                        Arrays.copyOf(question, question.length + 1), !callerAgrees && question.length > HELLO.length));
            }
        };
        start("called", null, oneSided);
        assertThat(failureOf(start("caller", null, oneSided).call("called", HANG, HELLO, PATIENCE)))
                .isInstanceOf(UnreachableException.class)
                .hasMessageContaining(callerAgrees ? "closed" : "a stranger said 5");
        assertThat(hanging).isEmpty();
    }

    private TcpTransport start(String name, Security security) {
        return start(name, security, Vetting.NONE);
    }

    private TcpTransport start(String name, Security security, Vetting vetting) {
        TcpTransport transport = new TcpTransport(
                vertx,
                name,
                "127.0.0.1",
                0,
                addresses,
                vetting,
                security,
                budgets.computeIfAbsent(name, _ -> new MemoryBudget(1 << 30)));
        addresses.put(name, "127.0.0.1:" + transport.port());
        transport.register(ECHO, (_, request) -> CompletableFuture.completedFuture(request));
        transport.register(HANG, (_, _) -> {
            CompletableFuture<byte[]> never = new CompletableFuture<>();
            hanging.add(never);
            return never;
        });
        open.add(transport);
        return transport;
    }

    private static SluiceException failureOf(CompletableFuture<byte[]> call) {
        return (SluiceException)
                Failures.unwrap(call.handle((_, failure) -> failure).join());
    }

    /** Connections of an earlier generation, and those made while it is cut, stay open and never carry another byte. */
    private final class Proxy {
        final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        final AtomicInteger generation = new AtomicInteger();
        volatile boolean cut;

        Proxy(int target) throws IOException {
            open.add(listener);
            untilClosed(() -> {
                while (true) {
                    Socket client = listener.accept();
                    open.add(client);
                    if (cut) continue;
                    Socket server = new Socket(InetAddress.getLoopbackAddress(), target);
                    open.add(server);
                    pump(client, server, generation.get());
                    pump(server, client, generation.get());
                }
            });
        }

        private void pump(Socket from, Socket to, int born) {
            untilClosed(() -> {
                byte[] buffer = new byte[8192];
                for (int read; (read = from.getInputStream().read(buffer)) > 0 && born == generation.get(); ) {
                    to.getOutputStream().write(buffer, 0, read);
                }
                return null;
            });
        }

        private static void untilClosed(Callable<Void> work) {
            Thread.startVirtualThread(new FutureTask<>(work));
        }
    }
}
