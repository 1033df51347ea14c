package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sluice.binary.CorruptDataException;
import io.sluice.id.CheckpointId;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.folder.FileAudit;
import io.sluice.index.folder.FileRecords;
import io.sluice.index.writer.ShardWriter;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.FakeLink;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.lucene.index.Term;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalFilesTest {
    private static final int LARGE = 1_000_000;

    @TempDir
    Path folder;

    private final List<IOException> damage = new CopyOnWriteArrayList<>();
    private final IndexResources resources =
            new IndexResources(new IndexResources.Limits(LARGE, 1 << 30, Duration.ofMillis(10)));
    private LuceneStorage storage;

    @BeforeEach
    void open() throws IOException {
        storage = LuceneStorage.open(folder, resources, damage::add);
    }

    @AfterEach
    void close() throws IOException {
        storage.close();
        resources.close();
    }

    private static byte[] content(int length) {
        byte[] content = new byte[length];
        new Random(length).nextBytes(content);
        return content;
    }

    private static IndexFile file(int length) {
        return Shards.describe("_" + length + ".cfs", content(length));
    }

    /** Sends the file's bytes up to {@code end}, finishes if that is all, and returns where it began. */
    private long receive(IndexFile file, int end) throws IOException {
        try (ShardStorage.Download download = storage.download(file, 1)) {
            ShardStorage.Stripe stripe = download.stripes().getFirst();
            int start = (int) stripe.position();
            stripe.append(content((int) file.length()), start, end - start);
            if (end == file.length()) download.finish();
            return start;
        }
    }

    private IndexFile receiveLarge() throws IOException {
        IndexFile file = file(LARGE);
        receive(file, LARGE);

        // File times move in ticks of a few milliseconds, and what follows must not share the download's.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        return file;
    }

    private Path pathOf(IndexFile file) {
        return folder.resolve(file.name());
    }

    @Test
    void aSharedFileOutlivesItsLenderAndIsNeverWrittenThrough(@TempDir Path elsewhere) throws IOException {
        IndexFile file = receiveLarge();
        LuceneStorage borrower = LuceneStorage.open(elsewhere, resources, damage::add);
        assertThat(borrower.link(new IndexFile(file.name(), LARGE, file.checksum() + 1), storage))
                .isFalse();
        assertThat(borrower.link(file, storage)).isTrue();
        assertThat(Files.isSameFile(pathOf(file), elsewhere.resolve(file.name())))
                .isTrue();

        // After a restart, the lender takes its file for the start of a longer one.
        storage.close();
        open();
        assertThat(receive(Shards.describe(file.name(), content(2 * LARGE)), 2 * LARGE))
                .isZero();
        assertThat(elsewhere.resolve(file.name())).hasBinaryContent(content(LARGE));
        assertThat(borrower.has(file)).isTrue();
        borrower.close();
        assertThat(damage).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, LARGE})
    void aDownloadResumesInThisProcessAndTheNext(int length) throws IOException {
        IndexFile file = file(length);
        receive(file, length / 2);
        assertThat(storage.has(file)).isFalse();
        assertThat(receive(file, length / 10 * 9)).isEqualTo(length / 2);
        storage.close();
        open();
        assertThat(storage.has(file)).isFalse();
        assertThat(receive(file, length)).isEqualTo(length / 10L * 9);
        assertThat(storage.has(file)).isTrue();
        try (InputStream in = storage.read(file, 10, 500)) {
            assertThat(in.readAllBytes()).isEqualTo(Arrays.copyOfRange(content(length), 10, 510));
        }
    }

    /** Brings each stripe, last first, to that many tenths of its length, and returns how many bytes that took. */
    private long receiveStriped(IndexFile file, int count, int tenths) throws IOException {
        byte[] content = content((int) file.length());
        long sent = 0;
        try (ShardStorage.Download download = storage.download(file, count)) {
            for (ShardStorage.Stripe stripe : download.stripes().reversed()) {
                int length = (int) (stripe.end() - file.length() / count * (10 - tenths) / 10 - stripe.position());
                stripe.append(content, (int) stripe.position(), length);
                sent += length;
            }
            if (tenths == 10) download.finish();
        }
        return sent;
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 7, 16})
    void stripesResumeInThisProcessAndTheNext(int count) throws IOException {
        IndexFile file = file(100_003);
        long sent = receiveStriped(file, count, 5) + receiveStriped(file, count, 9);
        storage.close();
        open();
        assertThat(storage.has(file)).isFalse();
        assertThat(sent + receiveStriped(file, count, 10)).isEqualTo(file.length());
        assertThat(storage.has(file)).isTrue();
        assertThat(pathOf(file)).hasBinaryContent(content(100_003));
        assertThat(FileRecords.progressOf(pathOf(file))).doesNotExist();
    }

    @Test
    void aFileWithHolesIsNeverTakenForWhole() throws IOException {
        IndexFile file = file(1000);
        try (ShardStorage.Download download = storage.download(file, 2)) {
            download.stripes().getLast().append(content(1000), 500, 500);
        }
        storage.close();
        open();
        assertThat(storage.has(file)).isFalse();
        assertThat(receiveStriped(file, 2, 10)).isEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aFileThatIsDividedAnewStartsAgain(int count) throws IOException {
        IndexFile file = file(1000);
        receiveStriped(file, 4, 5);
        assertThat(receiveStriped(file, count, 10)).isEqualTo(1000);
    }

    @Test
    void stripesThatRottedBetweenProcessesAreDropped() throws IOException {
        IndexFile file = file(1000);
        receiveStriped(file, 4, 5);
        storage.close();
        Shards.flipBit(pathOf(file), 510);
        open();
        assertThatThrownBy(() -> receiveStriped(file, 4, 10))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("this node's disk")
                .hasNoCause();
        assertThat(folder).isEmptyDirectory();
        assertThat(receiveStriped(file, 4, 10)).isEqualTo(1000);
    }

    @Test
    void wrongBytesAreDropped() throws IOException {
        IndexFile file = file(1000);
        try (ShardStorage.Download download = storage.download(file, 1)) {
            ShardStorage.Stripe stripe = download.stripes().getFirst();
            assertThatThrownBy(() -> stripe.append(new byte[1001], 0, 1001)).isInstanceOf(CorruptDataException.class);
            stripe.append(new byte[1000], 0, 1000);
            assertThatThrownBy(download::finish).isInstanceOf(CorruptDataException.class);
        }
        assertThat(storage.has(file)).isFalse();
        assertThat(receive(file, 1000)).isZero();
    }

    @Test
    void aFileIsReceivedOnceAtATime() throws IOException {
        try (ShardStorage.Download _ = storage.download(file(1000), 1)) {
            assertThatThrownBy(() -> storage.download(file(1000), 1)).hasMessageContaining("already");
            assertThat(storage.has(file(1000))).isFalse();
        }
    }

    @Test
    void aLargeFileThatWasChangedIsNotTrusted() throws IOException {
        IndexFile file = receiveLarge();
        storage.close();
        Shards.flipBit(pathOf(file), 12_345);
        open();
        assertThat(storage.has(file)).isFalse();
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aLargeFileIsReadWholeBeforeARestartUsesIt() throws IOException {
        IndexFile file = receiveLarge();
        storage.close();
        open();
        assertThat(storage.has(file)).isTrue();
        assertThat(storage.bytesChecked()).isEqualTo(LARGE);
    }

    @Test
    void rotIsFoundThoughNothingReadsTheFile() throws IOException {
        IndexFile file = receiveLarge();
        Shards.rot(pathOf(file), 12_345, () -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100)));
        Shards.eventually(() -> assertThat(damage).hasSize(1));
        assertThat(storage.has(file)).isFalse();
    }

    @Test
    void aFileThatCannotBeOpenedJustNowIsNoDamage() throws IOException {
        IndexFile file = receiveLarge();
        storage.close();
        try (IndexResources idle = new IndexResources(new IndexResources.Limits(LARGE, 1 << 30, Duration.ofHours(1)))) {
            storage = LuceneStorage.open(folder, idle, damage::add);
            assertThat(storage.has(file)).isTrue();
            // A loop of links fails an open as a lack of descriptors does.
            Files.delete(pathOf(file));
            Files.createSymbolicLink(pathOf(file), pathOf(file));
            idle.audits().forEach(audit -> audit.patrol(Duration.ZERO));
            idle.audits().forEach(FileAudit::watch);
            assertThat(damage).isEmpty();
        }
    }

    /** The scrub reads past the page cache, and so would never find rot that is only there. */
    @Test
    void theFileThatFailedAReadIsCheckedAsSearchesSeeIt() throws IOException {
        try (IndexResources idle = Unaudited.resources()) {
            LuceneStorage shard = LuceneStorage.open(folder.resolve("shard"), idle, damage::add);
            ShardWriter writer = shard.openWriter(1, null, Shards.ANALYZER, new FakeLink());
            Shards.put(writer, "a", 1, "{}");
            CommitPoint commitPoint = new Bucket().publish(shard, writer);
            new Bucket().follow(shard, new CheckpointId(1, 1), commitPoint);
            Path segment = folder.resolve("shard")
                    .resolve(commitPoint.files().getFirst().name());
            int at = new String(Files.readAllBytes(segment), StandardCharsets.ISO_8859_1).indexOf("SluiceLeanPostings");
            Shards.rot(segment, at, () -> idle.audits().forEach(FileAudit::watch));
            try (ShardView view = Shards.view(shard)) {
                view.reportReadFailure(catchThrowable(() -> view.reader().docFreq(new Term(MetadataFields.ID, "a"))));
            }
            idle.audits().forEach(FileAudit::watch);
            shard.close();
            assertThat(damage).hasSize(1);
        }
    }

    @Test
    void aTouchedFileIsNoDamage() throws IOException {
        IndexFile file = receiveLarge();
        Files.setLastModifiedTime(pathOf(file), FileTime.fromMillis(0));
        resources.audits().forEach(FileAudit::watch);
        assertThat(storage.has(file)).isTrue();
        assertThat(damage).isEmpty();
    }

    @Test
    void aDamagedFileIsNotUploaded() throws IOException {
        IndexFile file = receiveLarge();
        try (InputStream whole = storage.read(file, 0, LARGE);
                InputStream part = storage.read(file, 0, 100)) {
            Shards.flipBit(pathOf(file), 50);
            assertThatThrownBy(part::readAllBytes).isInstanceOf(IOException.class);
            assertThatThrownBy(whole::readAllBytes).isInstanceOf(IOException.class);
        }
        Shards.eventually(() -> assertThat(damage).hasSize(1));
    }

    @Test
    @org.junit.jupiter.api.condition.EnabledOnOs(org.junit.jupiter.api.condition.OS.LINUX)
    void aFullDiskFailsTheDownloadAndLosesNothing() throws IOException {
        receive(file(1000), 1000);
        IndexFile file = file(2000);
        Files.createSymbolicLink(pathOf(file), Path.of("/dev/full"));
        assertThatThrownBy(() -> receive(file, 2000)).isInstanceOf(IOException.class);
        assertThat(storage.has(file)).isFalse();
        assertThat(storage.has(file(1000))).isTrue();
        Files.deleteIfExists(pathOf(file));
        receive(file, 2000);
        assertThat(storage.has(file)).isTrue();
    }

    @Test
    void keepOnlyDropsOtherFilesPartsAndStrays() throws IOException {
        storage.close();
        Files.writeString(folder.resolve("stray"), "x");
        Files.writeString(folder.resolve("gone.cfs.verified"), "x");
        open();
        receiveLarge();
        receive(file(1000), 1000);
        receive(file(2000), 100);
        receive(file(3000), 100);
        storage.keepOnly(Set.of(file(1000).name(), file(3000).name()));
        assertThat(folder.toFile().list())
                .containsExactlyInAnyOrder(file(1000).name(), file(3000).name());
        assertThat(receive(file(2000), 2000)).isZero();
        assertThat(receive(file(3000), 3000)).isEqualTo(100);
    }
}
