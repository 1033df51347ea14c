package io.sluice.node;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.BlobException;
import io.sluice.blob.Bucket;
import io.sluice.blob.StoreRequest.Verb;
import io.sluice.catalog.BucketCatalog;
import io.sluice.catalog.CatalogMark;
import io.sluice.format.Keys;
import io.sluice.format.Roll.Vote;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import io.sluice.sim.InstantStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No cluster is founded on a bucket that has lost its catalog, though the store's listings are out of date. */
final class BucketOpenerTest {
    private final InstantStore store = new InstantStore();

    @TempDir
    Path folder;

    @BeforeEach
    void empty() {
        store.keys().forEach(store::remove);
    }

    private void open() throws Exception {
        Fibers fibers = new ThreadFibers();
        var opener = new BucketOpener(
                fibers,
                new Bucket(fibers, _ -> store, Bucket.PART_BYTES),
                () -> {},
                new ShardDisk(Files.createTempDirectory(folder, "disk")),
                null);
        fibers.supply(opener::open).get(30, TimeUnit.SECONDS);
    }

    private void assertRefusedFor(String key) throws IOException {
        assertThatThrownBy(this::open).hasMessageContaining("has no catalog, but it has " + key);
        assertThat(store.keys()).doesNotContain(Keys.CATALOG);
    }

    @Test
    void ifTheyShowNothing() throws IOException {
        store.freezeListings();
        store.set(Keys.ROLL.getLast(), new byte[1]);
        assertRefusedFor(Keys.ROLL.getLast());
    }

    @Test
    void ifTheyBeginWithAnObjectThatIsGone() throws IOException {
        List.of("a", "b").forEach(name -> store.set(Keys.snapshot(name), new byte[1]));
        store.freezeListings();
        store.remove(Keys.snapshot("a"));
        assertRefusedFor(Keys.snapshot("b"));
    }

    @Test
    void ifItIsABackupThatNoNodeHasRunOn() throws IOException {
        store.freezeListings();
        store.set(Keys.BACKUP_BEGUN, new byte[1]);
        assertRefusedFor(Keys.BACKUP_BEGUN);
    }

    @Test
    void orIfOneIsRefused() {
        store.set(Keys.snapshot("a"), new byte[1]);
        store.fault =
                (verb, key) -> verb == Verb.LIST && key.equals(Keys.SNAPSHOTS) ? BlobException.Kind.REFUSED : null;
        assertThatThrownBy(this::open).hasMessageContaining("see that the bucket is empty");
        assertThat(store.keys()).doesNotContain(Keys.CATALOG);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anEmptyBucketGetsItsClusterWhileOneKeyOfTheRollFails(int failing) throws Exception {
        store.fault = (_, key) -> key.equals(Keys.ROLL.get(failing)) ? BlobException.Kind.UNKNOWN : null;
        open();
        assertThat(store.keys()).contains(Keys.CATALOG);
    }

    @Test
    void aStartMarksTheKeysOfTheRollThatAnEarlierReleaseCreated() throws Exception {
        open();
        List<String> old = Keys.ROLL.subList(1, 3);
        old.forEach(key -> store.set(key, new Vote(7, 1, Vote.BLANK.accepted()).encode()));
        open();
        eventually(() -> assertThat(store.keys())
                .filteredOn(key -> key.startsWith(Keys.BEGUN))
                .containsExactlyInAnyOrderElementsOf(
                        old.stream().map(Keys::rollKeyBegun).toList()));
    }

    @Test
    void anOlderCatalogThatWasPutBackIsRefusedUntilItsMarkIsDeleted() throws Exception {
        Fibers fibers = new ThreadFibers();
        Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
        BucketCatalog catalogs =
                fibers.supply(() -> new BucketCatalog(fibers, bucket)).join();
        byte[] older = store.bytes(Keys.CATALOG);
        fibers.run(() -> catalogs.update(catalog -> catalog.withUnwanted(List.of(new ShardId("gone", 0)))))
                .join();
        fibers.start(() -> CatalogMark.keep(fibers, bucket, catalogs, () -> true));
        eventually(() -> assertThat(store.keys()).contains(Keys.CATALOG_MARK));
        open();

        store.set(Keys.CATALOG, older);
        assertThatThrownBy(this::open).hasMessageContaining("Put the last one back");
        store.remove(Keys.CATALOG_MARK);
        open();
    }

    /** A known issue: the start should be refused, but every node has died before the change was noted. */
    @Test
    void anOlderCatalogPassesIfTheLastChangeLeftNoMark() throws Exception {
        Fibers fibers = new ThreadFibers();
        Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
        BucketCatalog catalogs =
                fibers.supply(() -> new BucketCatalog(fibers, bucket)).join();
        byte[] older = store.bytes(Keys.CATALOG);
        fibers.run(() -> catalogs.update(catalog -> catalog.withUnwanted(List.of(new ShardId("gone", 0)))))
                .join();
        store.set(Keys.CATALOG, older);
        assertThatCode(this::open).as("an expected failure").doesNotThrowAnyException();
    }
}
