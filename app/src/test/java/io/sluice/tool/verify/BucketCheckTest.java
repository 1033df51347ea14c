package io.sluice.tool.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Encoder;
import io.sluice.blob.BlobException;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.Definition;
import io.sluice.catalog.DefinitionChange;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.catalog.RetentionHolds;
import io.sluice.format.Head;
import io.sluice.format.JobPart;
import io.sluice.format.KeptBucket;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.StoredFile;
import io.sluice.history.HistoryEntry;
import io.sluice.history.HistoryManifest;
import io.sluice.json.Json;
import io.sluice.schema.UnknownFields;
import io.sluice.shard.HistoryContext;
import io.sluice.sim.InstantStore;
import io.sluice.snapshot.Borrowed;
import io.sluice.snapshot.PinList;
import io.sluice.teststore.StoreServer;
import io.sluice.teststore.TestStore;
import io.sluice.tool.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test damages the kept bucket in one way. */
class BucketCheckTest {
    private static StoreServer server;
    private static S3BlobStore store;

    private KeptBucket bucket;
    private Head head;
    private StoredFile file;

    @BeforeAll
    static void start(@TempDir Path directory) throws Exception {
        server = StoreServer.start(TestStore.localSettings(directory));
        store = new S3BlobStore(TestSettings.unsecured(List.of(server.url()), "test"));
    }

    @AfterAll
    static void stop() throws Exception {
        store.close();
        server.close();
    }

    @BeforeEach
    void load() throws IOException {
        bucket = KeptBucket.load();
        head = bucket.liveHead();
        file = bucket.manifests().getFirst().files().getFirst();
    }

    @Test
    void aStrayObjectIsListedButIsNoDamage() throws Exception {
        bucket.objects().put("notes.txt", new byte[1]);
        bucket.objects().put(Keys.nonce(7), new byte[1]);
        BucketCheck.Report report = check();
        assertThat(report.findings().damage).isEmpty();
        assertThat(report.unreferenced()).contains("notes.txt").doesNotContain(Keys.nonce(7));
        report.unreferenced().forEach(bucket.objects()::remove);
        assertThat(check().findings().damage)
                .as("without the unreferenced objects")
                .isEmpty();
    }

    @Test
    void findsOneFlippedBitInAFile() throws Exception {
        bucket.objects().get(file.key())[(int) file.offset() + 5] ^= 1;
        assertDamage(file.file().name() + " fails its checksum");
    }

    @Test
    void findsTheMissingOrderOfARebuild() throws Exception {
        CatalogObject stored = CatalogObject.decode(bucket.objects().get(Keys.CATALOG));
        String uuid = stored.catalog().indices().firstEntry().getValue().uuid();
        Catalog rebuilding = stored.catalog().with(Rebuild.begun(7, uuid, uuid, "{}"));
        bucket.objects().put(Keys.CATALOG, stored.next(rebuilding, 1).encode());
        assertDamage(Keys.JOB_ORDERS + "7 is missing");
        bucket.objects().put(Keys.JOB_ORDERS + 7, JobPart.encode(new byte[1]));
        assertDamage(Keys.JOB_RECORDS + "7 is missing");
    }

    @Test
    void findsAShortObject() throws Exception {
        bucket.objects().compute(file.key(), (_, bytes) -> Arrays.copyOf(bytes, (int) file.offset() + 1));
        assertDamage(file.key() + " cannot be read");
    }

    @Test
    void findsEachMissingOrSpoiltObject() throws Exception {
        Head.Entry entry = head.entries().getFirst();
        for (String key : List.of(
                Keys.CATALOG,
                Keys.owner(entry.shard()),
                Keys.head(head.writer()),
                entry.checkpoint().slice().key(),
                file.key(),
                Keys.log(head.writer(), head.logStart()))) {
            byte[] whole = bucket.objects().remove(key);
            assertDamage(key + " is missing");
            bucket.objects().put(key, new byte[whole.length]);
            assertDamage(key + ": ");
            bucket.objects().put(key, whole);
        }
    }

    @Test
    void whatCleanupRemovedDuringOneLookIsNoDamage() {
        Findings findings = new Findings();
        Iterator<List<String>> looks = List.of(
                        List.of("pack 1 is missing"), List.of("pack 9 is missing"), List.<String>of())
                .iterator();
        findings.confirm("shard", problems -> problems.addAll(looks.next()));
        assertThat(findings.damage).isEmpty();
    }

    @Test
    void findsADefinitionThatOnlyALogRecordNames() throws Exception {
        bucket = KeptBucket.load("0.2.0");
        head = bucket.liveHead();
        Head.Entry entry = head.entries().getFirst();
        long version = bucket.manifests().getFirst().mappingVersion();
        byte[] record = new Encoder()
                .format()
                .number(1_000)
                .number(version)
                .fixedLong(7)
                .toBytes();
        long slot = head.logStart();
        while (bucket.objects().containsKey(Keys.log(head.writer(), slot))) slot++;
        bucket.objects()
                .put(
                        Keys.log(head.writer(), slot),
                        new LogSlot(false, List.of(new LogSlot.Item(entry.shard(), entry.term(), record))).encode());
        String key = Keys.definition(entry.shard().indexUuid(), version, 7);
        assertDamage(key + " is missing");
        bucket.objects()
                .put(
                        key,
                        bucket.matching("definitions/.*")
                                .findFirst()
                                .orElseThrow()
                                .clone());
        BucketCheck.Report whole = check();
        assertThat(whole.findings().damage).isEmpty();
        assertThat(whole.unreferenced()).doesNotContain(key);
        bucket.objects().get(key)[9] ^= 1;
        assertDamage(key + ": ");
        assertThat(check().unreferenced()).isEmpty();
    }

    @Test
    void findsADamagedListOfBorrowedObjects() throws Exception {
        bucket = KeptBucket.load("0.2.0");
        Catalog catalog =
                CatalogObject.decode(bucket.objects().get(Keys.CATALOG)).catalog();
        IndexMetadata index = catalog.indices().firstEntry().getValue();
        bucket.objects()
                .put(
                        Keys.CATALOG,
                        CatalogObject.first(catalog.with(
                                        catalog.holds().with(new RetentionHolds.Loan(index.uuid(), List.of("lender")))))
                                .encode());
        index.shardIds().forEach(shard -> bucket.objects().put(Keys.borrowed(shard), new Borrowed(List.of()).encode()));
        assertThat(check().findings().damage).isEmpty();
        bucket.objects().get(Keys.borrowed(index.shard(0)))[4] ^= 1;
        assertDamage(Keys.borrowed(index.shard(0)) + ": ");
    }

    @Test
    void findsAHistorysLostListAndDefinition() throws Exception {
        bucket = KeptBucket.load("0.4.0");
        Head.Entry entry = bucket.liveHead().entries().getFirst();
        var point = new HistoryEntry.Waypoint(
                1, true, entry.checkpoint(), List.of(), new HistoryContext.MappingId(0, 7), 0, 0);
        String list = Keys.history(entry.shard());
        bucket.objects().put(Keys.spareHistory(entry.shard()), HistoryManifest.NONE.encode());
        assertDamage(list + " is missing");
        bucket.objects().put(list, new HistoryManifest(1, entry.term(), "writer", 0, 0, List.of(point)).encode());
        String definition = Keys.definition(entry.shard().indexUuid(), 0, 7);
        assertDamage(definition + " is missing");
        bucket.objects().put(definition, definition(0, Json.object()).encode());
        assertThat(check().findings().damage).isEmpty();
        bucket.objects().get(definition)[9] ^= 1;
        assertDamage(definition + ": ");

        String present = bucket.objects().keySet().stream()
                .filter(key -> key.matches("definitions/.*/1-.*"))
                .findFirst()
                .orElseThrow();
        var change = new DefinitionChange(1, 0, new Definition.Id(0, 8));
        bucket.objects().compute(present, (_, bytes) -> change.encodeAfter(Definition.decode(bytes)));
        assertDamage(Keys.definition(entry.shard().indexUuid(), 0, 8) + " is missing");
    }

    @Test
    void findsAnOutdatedListOfAHistoryThatIsStillKept() throws Exception {
        bucket = KeptBucket.load("0.4.0");
        Head.Entry entry = bucket.liveHead().entries().getFirst();
        var point = new HistoryEntry.Waypoint(
                1, true, entry.checkpoint(), List.of(), new HistoryContext.MappingId(0, 7), 0, 0);
        long earlierTerm = entry.checkpoint().id().term() - 1;
        for (String key : List.of(Keys.history(entry.shard()), Keys.spareHistory(entry.shard())))
            bucket.objects().put(key, new HistoryManifest(1, earlierTerm, "writer", 0, 0, List.of(point)).encode());
        assertThat(check().findings().damage).isEmpty();

        var settings = Json.object();
        settings.putObject("history").put("retention", "1d");
        bucket.objects()
                .replaceAll((key, bytes) -> key.startsWith("definitions/")
                        ? definition(Definition.decode(bytes).id().version(), settings)
                                .encode()
                        : bytes);
        assertDamage(Keys.history(entry.shard()) + " is outdated");
    }

    @Test
    void findsALostSlotThatOnlyAHistoryNeeds() throws Exception {
        var log = new Owner.LogRange(head.writer(), head.logStart() - 1, head.logStart());
        Head.Entry entry = head.entries().getFirst();
        Head keeping = new Head(
                head.writer(),
                head.counter(),
                false,
                head.logStart(),
                Head.LOG_OPEN,
                head.entries(),
                List.of(),
                List.of(new Head.Unarchived(entry.shard(), entry.term(), log)),
                null,
                List.of(),
                UnknownFields.NONE);
        bucket.objects().put(Keys.head(head.writer()), keeping.encode());
        bucket.objects().remove(Keys.log(head.writer(), log.from()));
        assertDamage(Keys.log(head.writer(), log.from()) + " is missing");
    }

    @Test
    void findsADamagedListOfPins() throws Exception {
        bucket = KeptBucket.load("0.2.0-snapshot");
        Catalog catalog =
                CatalogObject.decode(bucket.objects().get(Keys.CATALOG)).catalog();
        String key = Keys.pinList(catalog.holds().snapshots().getFirst().uuid());
        bucket.objects().put(key, new PinList(List.of()).encode());
        BucketCheck.Report whole = check();
        assertThat(whole.findings().damage).isEmpty();
        assertThat(whole.unreferenced()).doesNotContain(key);
        bucket.objects().get(key)[4] ^= 1;
        assertDamage(key + ": ");
    }

    @Test
    void aRefusalIsNoDamage() {
        InstantStore refusing = new InstantStore();
        bucket.objects().forEach(refusing::set);
        refusing.fault = (_, key) -> key.equals(file.key()) ? BlobException.Kind.REFUSED : null;
        assertThatThrownBy(() -> new BucketCheck(new BucketReader(refusing, 10_000), false, new Progress()).run())
                .hasRootCauseInstanceOf(BlobException.class);
    }

    private void assertDamage(String expected) throws Exception {
        assertThat(check().findings().damage).as(expected).anyMatch(line -> line.contains(expected));
    }

    private BucketCheck.Report check() throws Exception {
        bucket.upload(store);
        return new BucketCheck(new BucketReader(store, 10_000), false, new Progress()).run();
    }

    private static Definition definition(long version, ObjectNode settings) {
        return new IndexMetadata("items", "u", 0, 1, 0, 1_000, settings, Json.object(), version, Json.object())
                .definition();
    }
}
