package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sluice.id.CheckpointId;
import io.sluice.index.folder.DiskHeadroom.Use;
import io.sluice.index.folder.DiskSpace;
import io.sluice.index.reader.ReaderState;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.NoRoomException;
import io.sluice.shard.ShardStorage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The disk has 100 MB, of which 45 are free at first. Its floor is 5. */
class NewCopyRoomTest {
    private static final int MB = 1_000_000;

    @TempDir
    Path folder;

    private final AtomicLong freeBytes = new AtomicLong(45 * MB);
    private final IndexResources resources = Unaudited.resources(_ -> new DiskSpace(freeBytes.get(), 100 * MB));
    private final List<LuceneStorage> opened = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        IOUtils.close(opened.stream().<Closeable>map(storage -> storage::close).toList());
        resources.close();
    }

    private LuceneStorage open(String shard) throws IOException {
        LuceneStorage storage = LuceneStorage.open(folder.resolve(shard), resources, _ -> {});
        opened.add(storage);
        return storage;
    }

    private void close(LuceneStorage storage) throws IOException {
        opened.remove(storage);
        storage.close();
    }

    private static List<IndexFile> segment(int megabytes) {
        return List.of(new IndexFile("_0.cfs", (long) megabytes * MB, 0));
    }

    private void downloadPart(LuceneStorage storage, List<IndexFile> segment, int megabytes) throws IOException {
        try (ShardStorage.Download download = storage.download(segment.getFirst(), 1)) {
            download.stripes().getFirst().append(new byte[megabytes * MB], 0, megabytes * MB);
        }
        freeBytes.addAndGet((long) -megabytes * MB);
    }

    private static void assertRefused(LuceneStorage storage, int megabytes, boolean forPrimary) {
        assertThatIOException()
                .isThrownBy(() -> storage.reserveLoad(segment(megabytes), forPrimary))
                .withMessageContaining("no room for a new copy");
    }

    private static boolean takesWrite(LuceneStorage storage, int megabytes) {
        boolean taken = storage.headroom().tryReserve((long) megabytes * MB, Use.WRITE) == null;
        storage.headroom().releaseOnceServed(0, taken ? (long) megabytes * MB : 0);
        return taken;
    }

    @Test
    void aNewCopyLeavesTheFloorAndTheRoomOfUnpublishedWrites() throws IOException {
        LuceneStorage live = open("live");
        LuceneStorage restored = open("restored");
        assertRefused(restored, 41, true);
        assertThat(resources.room().problem()).contains("no room for a new copy of shard restored");
        assertThat(takesWrite(live, 10)).isTrue();
        assertRefused(restored, 31, true);

        live.headroom().releaseAll();
        restored.reserveLoad(segment(40), true);
    }

    @Test
    void onlyAPrimaryMayTakeTheRoomForMerges() throws IOException {
        open("live").headroom().onServed(segment(8), 0);
        LuceneStorage copy = open("copy");
        assertRefused(copy, 25, false);
        copy.reserveLoad(segment(24), false);
        copy.reserveLoad(segment(40), true);
    }

    @Test
    void itsRoomIsCountedOnceAndKeptFromOthersUntilItCloses() throws IOException {
        LuceneStorage live = open("live");
        LuceneStorage first = open("first");
        LuceneStorage second = open("second");
        first.reserveLoad(segment(30), false);
        assertRefused(second, 11, false);
        assertThat(takesWrite(live, 11)).isFalse();

        downloadPart(first, segment(30), 4);
        assertThat(takesWrite(live, 10)).isTrue();
        first.reserveLoad(segment(30), false);
        assertRefused(second, 1, false);

        close(first);
        second.reserveLoad(segment(26), false);
    }

    @Test
    void aCopyThatIsRefusedKeepsNoFilesAndFetchesNoMerge() throws IOException {
        LuceneStorage copy = open("copy");
        freeBytes.set(55 * MB);
        downloadPart(copy, segment(50), 1);
        freeBytes.set(44 * MB);
        assertRefused(copy, 50, true);
        assertThat(copy.claimRoom(MB)).isNull();
        close(copy);
        assertThat(open("copy").isNew()).isTrue();
    }

    @Test
    void aCopyThatHasServedOrReturnsToItsFilesIsNotNew() throws IOException {
        LuceneStorage copy = open("copy");
        copy.reserveLoad(segment(40), false);
        copy.serve(
                new CheckpointId(1, 1),
                new CommitPoint(List.of(), new ReaderState(List.of()).encode(), new byte[0], -1, 0));
        assertThat(copy.isNew()).isFalse();
        assertThat(takesWrite(copy, 40)).isTrue();

        downloadPart(copy, segment(2), 1);
        close(copy);
        assertThat(open("copy").isNew()).isFalse();
    }

    @Test
    void aReturningCopyClaimsWhatItStillLacks() throws IOException {
        LuceneStorage copy = open("copy");
        downloadPart(copy, segment(40), 10);
        close(copy);
        LuceneStorage returned = open("copy");
        assertThat(returned.bytesLacking(segment(40))).isEqualTo(30 * MB);
        returned.reserveLoad(segment(40), false);
        assertThatIOException()
                .isThrownBy(() -> returned.reserveLoad(segment(41), true))
                .withMessageContaining("no room for the next checkpoint");
        assertThat(folder.resolve("copy/_0.cfs")).hasSize(10 * MB);
    }

    /** Such as a follower's, which no checkpoint has planned. */
    @Test
    void everyDownloadClaimsItsRoomUntilItEnds() throws IOException {
        LuceneStorage copy = open("copy");
        IndexFile other = new IndexFile("_1.cfs", 11 * MB, 0);
        try (ShardStorage.Download _ = copy.download(segment(30).getFirst(), 1)) {
            assertThatIOException().isThrownBy(() -> copy.download(other, 1)).isInstanceOf(NoRoomException.class);
        }
        copy.download(other, 1).close();
        assertThat(takesWrite(copy, 40)).isTrue();
    }

    @Test
    void aMergeThatUsesTheRoomForRewritingStopsNoWrites() throws IOException {
        LuceneStorage live = open("live");
        live.headroom().onServed(List.of(), -1);
        open("other").headroom().onServed(segment(8), 0);
        downloadPart(live, segment(16), 16);
        assertThat(takesWrite(live, 24)).isTrue();
        assertThat(takesWrite(live, 1)).isFalse();
    }
}
