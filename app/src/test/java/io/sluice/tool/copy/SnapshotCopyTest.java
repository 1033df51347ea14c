package io.sluice.tool.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.RetryLimit;
import io.sluice.blob.StoreRequest;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.GlobalState;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.format.Extent;
import io.sluice.format.KeptBucket;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Orders;
import io.sluice.format.Pointer;
import io.sluice.format.Roll;
import io.sluice.format.StoredFile;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import io.sluice.sim.InstantStore;
import io.sluice.snapshot.PinnedShard;
import io.sluice.snapshot.SnapshotContent;
import io.sluice.tool.Progress;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy builds only on objects that it has checked. */
final class SnapshotCopyTest {
    private final Fibers fibers = new ThreadFibers();
    private final InstantStore source = new InstantStore();
    private final InstantStore backup = new InstantStore();
    private SnapshotEntry entry;
    private SnapshotContent.Index index;
    private PinnedShard shard;
    private Manifest manifest;

    @BeforeEach
    void copyOnce() throws IOException {
        KeptBucket.load("0.2.0-snapshot").objects().forEach(source::set);
        entry = catalog(source).holds().snapshots().getFirst();
        index = SnapshotContent.decode(source.bytes(Keys.snapshot(entry.uuid())))
                .indices()
                .getFirst();
        shard = index.shards().getFirst();
        manifest = fibers.supply(() -> shard.readManifest(requests(source))).join();
        assertThat(copy(entry.name()).skipped()).isZero();
        assertThat(copy(entry.name()).copied()).isZero();
    }

    @Test
    void aCopyHasTheAttachmentsThatItsSnapshotOnlyPins() {
        Attachment whole = Attachment.of("model", "m", new byte[] {7});
        Attachment pinned = new Attachment("model", "m", whole.tag(), whole.bytes(), null);
        source.set(whole.key(), whole.object());
        source.set(Keys.snapshot(entry.uuid()), new SnapshotContent(List.of(index), null, List.of(pinned)).encode());
        copy(entry.name());
        assertThat(SnapshotContent.decode(backup.bytes(Keys.snapshot(entry.uuid())))
                        .synonymSets())
                .singleElement()
                .satisfies(copied -> assertThat(copied.object()).isEqualTo(whole.object()));
    }

    @Test
    void damageInTheBackupIsMended() {
        StoredFile file = manifest.files().getFirst();
        for (var place : List.of(file.extent(), shard.checkpoint().manifest())) {
            byte[] whole = source.bytes(place.key());
            byte[] flipped = whole.clone();
            flipped[(int) place.offset() + 9] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, (int) place.end() - 1))) {
                backup.set(place.key(), damaged);
                assertThat(copy(entry.name()).mended()).isOne();
                assertThat(backup.bytes(place.key())).isEqualTo(whole);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aKeyThatAnEarlierSnapshotNeedsIsNotUsedForOtherBytes(boolean isListed) {
        String key = shard.checkpoint().slice().key();
        byte[] kept = backup.bytes(key);
        if (!isListed) backup.remove(key);
        backup.freezeListings();
        backup.set(key, kept);
        listTuesdayUnder(key);
        assertThatThrownBy(() -> copy("tuesday")).hasMessageContaining("other bytes under " + key);
        assertThat(backup.bytes(key)).isEqualTo(kept);
        assertThat(catalog(backup).holds().snapshot("tuesday")).isEmpty();
    }

    @Test
    void anObjectThatIsDeletedDuringTheCopyIsMissedThoughItIsStillListed() {
        String key = shard.checkpoint().slice().key();
        backup.freezeListings();
        backup.fault = (verb, written) -> {
            if (verb == StoreRequest.Verb.PUT && written.startsWith(Keys.SNAPSHOTS)) backup.remove(key);
            return null;
        };
        assertThatThrownBy(() -> copy(entry.name())).hasMessageContaining(key + " was deleted meanwhile");
    }

    @Test
    void aBackupThatAnOldReleaseStillNeedsIsNotRaisedPastIt() {
        backup.set(Keys.CATALOG, source.bytes(Keys.CATALOG));
        assertThatThrownBy(() -> copy(entry.name())).hasMessageContaining("Copy with that release");
        assertThat(backup.bytes(Keys.CATALOG)).isEqualTo(source.bytes(Keys.CATALOG));
    }

    @Test
    void aBackupIsMarkedBeforeItsFirstObject() {
        backup.keys().forEach(backup::remove);
        List<String> written = new CopyOnWriteArrayList<>();
        backup.fault = (verb, key) -> {
            if (verb == StoreRequest.Verb.PUT) written.add(key);
            return null;
        };
        assertThat(copy(entry.name()).copied()).isPositive();
        assertThat(written).startsWith(Keys.BACKUP_BEGUN);
    }

    @Test
    void aBucketThatWasJustEmptiedTakesACopy() {
        backup.set("notes.txt", new byte[1]);
        assertThatThrownBy(() -> copy(entry.name())).hasMessageContaining("notes.txt");
        backup.freezeListings();
        backup.keys().forEach(backup::remove);
        SnapshotCopy.Result result = copy(entry.name());
        assertThat(result.copied()).isPositive();
        assertThat(result.mended()).isZero();
    }

    @Test
    void aManifestThatIsMisreadOnTheWayIsNotCopied() {
        var place = shard.checkpoint().manifest();
        backup.remove(place.key());
        byte[] misread = source.bytes(place.key()).clone();
        misread[(int) place.offset() + 9] ^= 1;
        // The uploads are listed after the manifests are read, and before the objects are.
        backup.fault = (verb, _) -> {
            if (verb == StoreRequest.Verb.LIST_UPLOADS) source.set(place.key(), misread);
            return null;
        };
        assertThatThrownBy(() -> copy(entry.name())).hasMessageContaining("manifest");
        assertThat(backup.keys()).doesNotContain(place.key());
    }

    @Test
    void whatATestOfTheStoreHasLeftClosesNoBucket() {
        backup.set(Keys.PROBES + "late", new byte[1]);
        assertThat(copy(entry.name()).copied()).isZero();
    }

    /** Its cleanup would delete the snapshot's record, which the catalog does not list until the end. */
    @Test
    void aRunningClusterIsNoticedThoughItHasRetiredNothing() {
        backup.keys().forEach(backup::remove);
        backup.freezeListings();
        byte[] roll = Roll.Vote.accepting(new Roll.Version(
                        1, new Roll(1, 1, List.of(), 0, Orders.NONE, new Roll.Office("node", false, 1))))
                .encode();
        Keys.ROLL.forEach(key -> backup.set(key, roll));
        // As a controller does, it undoes any mark on its roll.
        backup.fault = (verb, key) -> {
            if (verb == StoreRequest.Verb.GET && Keys.ROLL.contains(key)) backup.set(key, roll);
            return null;
        };
        assertThatThrownBy(() -> copy(entry.name())).hasMessageContaining("a cluster is running");
        assertThat(backup.keys()).containsExactlyInAnyOrderElementsOf(Keys.ROLL);
    }

    @Test
    void aFullBucketTakesNoFurtherSnapshot() {
        RetentionHolds full = RetentionHolds.NONE;
        for (int n = 0; n < 500; n++)
            full = full.with(new SnapshotEntry(
                    "s" + n, "uuid" + n, entry.indices(), entry.shards(), "{}", 0, 0, entry.state(), "", true));
        backup.set(Keys.CATALOG, CatalogObject.first(catalog(backup).with(full)).encode());
        assertThatThrownBy(() -> copy(entry.name())).hasMessageContaining("500 snapshots");
    }

    /** As a bucket that was put back would: an empty checkpoint, in an object of the same name. */
    private void listTuesdayUnder(String key) {
        byte[] other = new Manifest(
                        manifest.shard(), manifest.id(), List.of(), new byte[0], "other".getBytes(UTF_8), -1, 0)
                .encode();
        source.set(key, other);
        PinnedShard empty = new PinnedShard(
                new Pointer(manifest.id(), new Extent(key, 0, other.length), other.length), List.of(key));
        var shards = Collections.nCopies(index.shards().size(), empty);
        source.set(
                Keys.snapshot("other"),
                new SnapshotContent(List.of(new SnapshotContent.Index(index.metadata(), shards)), GlobalState.NONE)
                        .encode());
        SnapshotEntry tuesday = new SnapshotEntry(
                "tuesday", "other", entry.indices(), entry.shards(), "{}", 0, 0, entry.state(), "", true);
        source.set(
                Keys.CATALOG,
                CatalogObject.first(catalog(source).with(RetentionHolds.NONE.with(tuesday)))
                        .encode());
    }

    private static Catalog catalog(InstantStore store) {
        return CatalogObject.decode(store.bytes(Keys.CATALOG)).catalog();
    }

    private SnapshotCopy.Result copy(String name) {
        return fibers.supply(
                        () -> new SnapshotCopy(fibers, requests(source), requests(backup), 2, new Progress()).run(name))
                .join();
    }

    private Requests requests(InstantStore store) {
        return new Bucket(fibers, _ -> store, Bucket.PART_BYTES)
                .requests(Priority.URGENT, () -> true)
                .givingUp(RetryLimit.AT_ONCE);
    }
}
