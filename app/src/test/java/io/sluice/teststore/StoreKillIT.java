package io.sluice.teststore;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStore.Blob;
import io.sluice.blob.BlobStore.Body;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStoreContract;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.launch.PortBlock;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients race to raise counters by If-Match while the store's process is killed again and again. */
class StoreKillIT {
    private static final int COUNTERS = 4;
    private static final int CLIENTS = 12;
    private static final int KILLS = 4;

    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean running = new AtomicBoolean(true);

    @TempDir
    Path directory;

    @AutoClose
    private PortBlock ports;

    @Test
    void noAcknowledgedWriteIsLostOrTornAndTheJournalAgrees() throws Exception {
        ports = PortBlock.reserve();
        int port = ports.first();
        Process process = start(port);
        try (S3BlobStore client = new S3BlobStore(
                        TestSettings.unsecured(List.of(URI.create("http://127.0.0.1:" + port)), "test"));
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> racers = new ArrayList<>();
            try {
                for (int i = 0; i < CLIENTS; i++) {
                    int id = i;
                    racers.add(threads.submit(() -> race(client, "counter" + id % COUNTERS, id)));
                }
                for (int kill = 0; kill < KILLS; kill++) {
                    awaitMoreWrites();
                    process.destroyForcibly().waitFor();
                    process = start(port);
                }
                awaitMoreWrites();
            } finally {
                running.set(false);
            }
            for (Future<?> racer : racers) racer.get();
            checkAgainstJournal(client);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private void race(BlobStore client, String key, int id) {
        while (running.get()) {
            try {
                Blob seen = client.get(key)
                        .exceptionally(failure -> {
                            if (((BlobException) failure).kind() == Kind.NOT_FOUND) return null;
                            throw (BlobException) failure;
                        })
                        .join();
                int next = seen == null ? 1 : countIn(seen) + 1;
                Condition condition = seen == null ? Condition.ABSENT : new Condition.Matches(seen.etag());
                String etag =
                        client.put(key, Body.of(value(next, id)), condition).join();
                assertThat(acknowledged.add(key + "=" + next + etag))
                        .as("each count is acknowledged once")
                        .isTrue();
            } catch (CompletionException e) {
                assertThat(((BlobException) e.getCause()).kind()).isIn(Kind.UNKNOWN, Kind.CONDITION_FAILED);
                LockSupport.parkNanos(5_000_000);
            }
        }
    }

    /** The applied writes of each key form one unbroken chain, which holds every acknowledged one and ends at the object. */
    private void checkAgainstJournal(BlobStore client) throws IOException {
        Map<String, String> etags = new HashMap<>();
        Map<String, Integer> counts = new HashMap<>();
        Set<String> applied = new HashSet<>();
        int sequence = 0;
        for (JsonNode line : TestStore.readJournal(directory.resolve("journal"))) {
            assertThat(line.get("seq").asInt()).isEqualTo(++sequence);
            String key = line.get("key").asText();
            boolean conditionHeld = line.get("condition").asText().equals(etags.getOrDefault(key, "absent"));
            assertThat(line.get("outcome").asText().equals("applied"))
                    .as(line.toString())
                    .isEqualTo(conditionHeld);
            if (!conditionHeld) continue;
            etags.put(key, line.get("etag").asText());
            applied.add(key + "=" + counts.merge(key, 1, Integer::sum) + etags.get(key));
        }
        assertThat(applied).containsAll(acknowledged);
        counts.forEach(
                (key, count) -> assertThat(countIn(client.get(key).join())).isEqualTo(count));
    }

    private static byte[] value(int count, int writer) {
        return ByteBuffer.wrap(BlobStoreContract.randomBytes(100_000, count * 100L + writer))
                .putInt(count)
                .putInt(writer)
                .array();
    }

    private static int countIn(Blob blob) {
        ByteBuffer header = ByteBuffer.wrap(blob.bytes());
        assertThat(Arrays.mismatch(blob.bytes(), value(header.getInt(0), header.getInt(4))))
                .isEqualTo(-1);
        return header.getInt(0);
    }

    private void awaitMoreWrites() {
        int target = acknowledged.size() + 60;
        TestStore.eventually(() -> acknowledged.size() >= target);
    }

    private Process start(int port) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "io.sluice.cli.Main",
                        "store",
                        "--dir",
                        directory.resolve("store").toString(),
                        "--port",
                        Integer.toString(port),
                        "--latency",
                        "none",
                        "--journal",
                        directory.resolve("journal").toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("log").toFile()))
                .start();
    }
}
