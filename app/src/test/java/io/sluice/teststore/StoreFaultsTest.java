package io.sluice.teststore;

import static io.sluice.blob.BlobStoreContract.body;
import static io.sluice.blob.BlobStoreContract.randomBytes;
import static io.sluice.teststore.TestStore.eventually;
import static io.sluice.teststore.TestStore.failureOf;
import static io.sluice.teststore.TestStore.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStore.Body;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStore.Entry;
import io.sluice.blob.BlobStore.Upload;
import io.sluice.blob.s3.TestSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each injected fault, as the real client sees it. */
class StoreFaultsTest {
    private TestStore store;
    private BlobStore victim;
    private BlobStore healthy;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        store = new TestStore(TestStore.localSettings(directory));
        victim = store.client("victim");
        healthy = store.client("healthy");
    }

    @AfterEach
    void stop() throws IOException {
        store.close();
    }

    @Test
    void errorHitsOnlyItsClientsAndIsNeverRetried() {
        store.inject("{'clients':['victim'],'errorRate':1}");
        assertThat(failureOf(victim.put("a", body("x"), Condition.NONE))).isEqualTo(Kind.UNKNOWN);
        assertThat(failureOf(healthy.get("a"))).isEqualTo(Kind.NOT_FOUND);
        assertThat(store.stats().at("/clients/victim/requests").asInt()).isEqualTo(1);
        store.inject("{}");
        victim.put("a", body("x"), Condition.ABSENT).join();
    }

    @Test
    void errorsInsideA200AreNoticed() {
        Upload upload = new Upload("big", healthy.startUpload("big").join());
        List<String> parts = List.of(healthy.uploadPart(upload, 1, body("x")).join());
        for (String key : List.of("a", "b"))
            healthy.put(key, body("x"), Condition.NONE).join();
        store.inject("{'clients':['victim'],'errorRate':1}");

        assertThat(failureOf(victim.completeUpload(upload, parts))).isEqualTo(Kind.UNKNOWN);
        assertThat(failureOf(victim.delete(List.of("a", "b")))).isEqualTo(Kind.UNKNOWN);
        assertThat(healthy.list("", null).join().entries()).containsExactly(new Entry("a", 1));
    }

    @Test
    void lostReplyLeavesTheWriteInPlace() {
        store.inject("{'lostReplyRate':1}");
        assertThat(failureOf(victim.put("a", body("x"), Condition.ABSENT))).isEqualTo(Kind.UNKNOWN);
        assertThat(text(healthy, "a")).isEqualTo("x");
    }

    @Test
    void lateWriteLandsAfterItsConnectionClosed() {
        store.inject(
                "{'rules':[{'keyPattern':'soon','lateWriteRate':1,'lateWriteMs':100},{'keyPattern':'never','lateWriteRate':1,'lateWriteMs':3600000}]}");
        assertThat(failureOf(victim.put("never", body("x"), Condition.ABSENT))).isEqualTo(Kind.UNKNOWN);
        assertThat(failureOf(victim.put("soon", body("x"), Condition.ABSENT))).isEqualTo(Kind.UNKNOWN);
        eventually(() -> store.stats().get("objects").asInt() > 0);
        assertThat(healthy.list("", null).join().entries()).containsExactly(new Entry("soon", 1));
    }

    @Test
    void cutBodyFailsAndLeavesAPrefix() {
        byte[] bytes = randomBytes(1_000_000, 1);
        healthy.put("a", Body.of(bytes), Condition.NONE).join();
        store.inject("{'cutBodyRate':1}");
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        assertThat(failureOf(victim.read("a", 0, bytes.length, received::write)))
                .isEqualTo(Kind.UNKNOWN);
        assertThat(Arrays.mismatch(received.toByteArray(), bytes)).isEqualTo(received.size());
        assertThat(failureOf(victim.get("a"))).isEqualTo(Kind.UNKNOWN);
        assertThat(failureOf(victim.list("", null))).isEqualTo(Kind.UNKNOWN);
    }

    @Test
    void delayedListingShowsThePast(@TempDir Path directory) throws IOException {
        try (TestStore before = new TestStore(TestStore.localSettings(directory))) {
            before.client("a").put("old", body("x"), Condition.NONE).join();
        }
        try (TestStore after = new TestStore(TestStore.localSettings(directory))) {
            BlobStore client = after.client("a");
            client.delete(List.of("old")).join();
            client.put("new", body("x"), Condition.NONE).join();
            after.inject("{'listDelayMs':300000}");
            assertThat(client.list("", null).join().entries()).containsExactly(new Entry("old", 1));
            assertThat(text(client, "new")).isEqualTo("x");
            after.inject("{}");
            assertThat(client.list("", null).join().entries()).containsExactly(new Entry("new", 1));
        }
    }

    @Test
    void throttledRequestsChangeNothingAndAreCounted() {
        store.inject("{'rps':0.001}");
        victim.put("a", body("first"), Condition.NONE).join();
        assertThat(failureOf(victim.put("a", Body.of(new byte[20_000_000]), Condition.NONE)))
                .isEqualTo(Kind.THROTTLED);
        assertThat(failureOf(healthy.get("a"))).isEqualTo(Kind.THROTTLED);
        assertThat(store.stats().get("requests").asInt()).isEqualTo(3);
        assertThat(store.stats().get("throttled").asInt()).isEqualTo(2);
        store.inject("{}");
        assertThat(text(victim, "a")).isEqualTo("first");
    }

    @Test
    void outagesFailEveryCallAndApplyNothing() {
        store.inject(
                "{'rules':[{'clients':['victim'],'outage':'refuse'},{'clients':['impatient'],'outage':'blackhole'}]}");
        BlobStore impatient = impatientClient();
        assertThat(failureOf(victim.put("a", body("x"), Condition.NONE))).isEqualTo(Kind.UNKNOWN);
        assertThat(failureOf(impatient.get("a"))).isEqualTo(Kind.UNKNOWN);
        // Larger than the socket's buffers, so the client is stuck writing, which no read timeout would notice.
        assertThat(failureOf(impatient.put("a", Body.of(new byte[12_000_000]), Condition.NONE)))
                .isEqualTo(Kind.UNKNOWN);
        store.inject("{}");
        assertThat(failureOf(healthy.get("a"))).isEqualTo(Kind.NOT_FOUND);
    }

    @Test
    void aConditionalPutUnderWayLocksItsKeyAlone() {
        store.inject("{'quirks':['lockedKeys'],'rules':[{'hold':true,'clients':['victim']}]}");
        var conditional = victim.put("locked", body("x"), Condition.ABSENT);
        var plain = victim.put("free", body("x"), Condition.NONE);
        eventually(() -> store.stats().get("held").size() == 2);
        var read = healthy.get("locked");
        eventually(() -> store.stats().at("/clients/healthy/requests").asInt() == 1);
        assertThat(failureOf(healthy.get("free"))).isEqualTo(Kind.NOT_FOUND);
        assertThat(read).isNotDone();

        store.inject("{}");

        assertThat(read.join().etag()).isEqualTo(conditional.join());
        plain.join();
    }

    @Test
    void heldWriteIsJudgedWhenReleasedThoughItsClientHasGone() {
        Condition first = new Condition.Matches(
                healthy.put("writers/w/head", body("first"), Condition.NONE).join());
        store.inject("{'hold':true,'clients':['victim'],'methods':['PUT'],'keyPattern':'/(head|log/1)$'}");
        var head = victim.put("writers/w/head", body("deposed"), first);
        var log = victim.put("writers/w/log/1", body("late"), Condition.ABSENT);
        eventually(() -> store.stats().get("held").size() == 2);
        assertThat(store.stats().get("held").findValuesAsText("key"))
                .containsExactlyInAnyOrder("writers/w/head", "writers/w/log/1");
        log.cancel(true);
        victim.put("writers/w/packs/1", body("not held"), Condition.NONE).join();
        healthy.put("writers/w/head", body("sealed"), first).join();
        assertThat(failureOf(healthy.get("writers/w/log/1"))).isEqualTo(Kind.NOT_FOUND);

        store.inject("{}");

        assertThat(failureOf(head)).isIn(Kind.CONDITION_FAILED, Kind.UNKNOWN);
        eventually(() -> store.stats().get("objects").asInt() == 3);
        assertThat(text(healthy, "writers/w/log/1")).isEqualTo("late");
        assertThat(text(healthy, "writers/w/head")).isEqualTo("sealed");
    }

    @Test
    void slowDownloadOutlivesADeleteAndSpeedsUpWhenTheFaultEnds() {
        byte[] bytes = randomBytes(30_000_000, 2);
        healthy.put("shards/s/segments/1", Body.of(bytes), Condition.NONE).join();
        store.inject("{'keyPattern':'segments','bytesPerSecond':50000}");
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        var download = victim.read("shards/s/segments/1", 0, bytes.length, received::write);
        eventually(() -> received.size() > 0);
        healthy.delete(List.of("shards/s/segments/1")).join();
        assertThat(download).isNotDone();
        store.inject("{}");
        download.orTimeout(1, TimeUnit.MINUTES).join();
        assertThat(Arrays.mismatch(received.toByteArray(), bytes)).isEqualTo(-1);
    }

    @Test
    void trickleTimesOutButASlowSinkDoesNot() {
        healthy.put("a", Body.of(new byte[100_000]), Condition.NONE).join();
        BlobStore impatient = impatientClient();
        AtomicBoolean first = new AtomicBoolean(true);
        impatient
                .read("a", 0, 100_000, (_, _, _) -> {
                    if (first.getAndSet(false)) LockSupport.parkNanos(1_500_000_000);
                })
                .join();
        store.inject("{'bytesPerSecond':100}");
        assertThat(failureOf(impatient.get("a"))).isEqualTo(Kind.UNKNOWN);
    }

    @Test
    void cancellingFreesTheConnection() {
        BlobStore narrow = store.client(TestSettings.unsecured(store.urls(), "narrow", 1));
        store.inject("{'hold':true,'keyPattern':'stuck'}");
        var stuck = narrow.put("stuck", Body.of(new byte[40_000_000]), Condition.NONE);
        eventually(() -> store.stats().get("held").size() == 1);
        stuck.cancel(true);
        narrow.put("next", body("x"), Condition.NONE).join();
    }

    @Test
    void aClientLearnsToWaitForAStoreThatIsSlowerThanItsTimeout() {
        BlobStore impatient = impatientClient();
        impatient.put("slow", body("1"), Condition.NONE).join();
        store.send("PUT", "/_admin/faults", "{\"latencyMs\": 1800}");
        assertThat(failureOf(impatient.get("slow"))).isEqualTo(Kind.UNKNOWN);
        assertThat(impatient.get("slow").join().bytes()).hasSize(1);
    }

    @Test
    void countsByClientAndKind() {
        BlobStore named = store.client("nœud 1");
        named.put("writers/w/log/1", body("12345"), Condition.ABSENT).join();
        named.read("writers/w/log/1", 1, 3, (_, _, _) -> {}).join();
        named.put("catalog", body("12"), Condition.ABSENT).join();
        JsonNode stats = store.stats();
        assertThat(stats.get("objects").asInt()).isEqualTo(2);
        assertThat(stats.get("storedBytes").asInt()).isEqualTo(7);
        assertThat(stats.at("/clients/nœud 1/bytesIn").asInt()).isEqualTo(7);
        assertThat(stats.at("/clients/nœud 1/bytesOut").asInt()).isEqualTo(3);
        assertThat(stats.get("kinds").fieldNames())
                .toIterable()
                .containsExactlyInAnyOrder("PUT log", "GET log", "PUT catalog");
    }

    @Test
    void badFaultsAreRefusedByName() {
        Map.of(
                        "{\"errorRate\":2}",
                        "errorRate",
                        "{\"eror\":1}",
                        "eror",
                        "{\"outage\":\"x\"}",
                        "outage",
                        "{\"methods\":[\"put\"]}",
                        "methods",
                        "{\"keyPattern\":\"(\"}",
                        "Unclosed",
                        "null",
                        "object",
                        "{",
                        "end-of-input")
                .forEach((faults, cause) -> {
                    var reply = store.send("PUT", "/_admin/faults", faults);
                    assertThat(reply.statusCode()).isEqualTo(400);
                    assertThat(reply.body()).contains(cause);
                });
    }

    private BlobStore impatientClient() {
        return store.client(TestSettings.unsecured(store.urls(), "impatient", 8, Duration.ofSeconds(1)));
    }
}
