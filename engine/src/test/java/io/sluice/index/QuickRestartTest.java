package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.id.CheckpointId;
import io.sluice.index.writer.ShardWriter;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.FakeLink;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restart serves a large segment without reading it first, and still no answer comes from a damaged byte. */
final class QuickRestartTest {
    private static final CheckpointId FIRST = new CheckpointId(1, 1);

    @TempDir
    Path folder;

    private final IndexResources resources =
            new IndexResources(new IndexResources.Limits(1 << 20, 1 << 30, Duration.ofDays(1), 0));
    private final List<IOException> damage = new CopyOnWriteArrayList<>();
    private LuceneStorage storage;
    private CommitPoint commitPoint;
    private IndexFile segment;
    private Path path;
    private Map<String, String> right;

    @BeforeEach
    void writeOneSegment() throws IOException {
        storage = LuceneStorage.open(folder, resources, damage::add);
        ShardWriter writer = storage.openWriter(1, null, Shards.ANALYZER, new FakeLink());
        for (int i = 0; i < 3; i++) Shards.put(writer, "item" + i, 1, "{\"n\":" + i + "}");
        commitPoint = new Bucket().publish(storage, writer);
        new Bucket().follow(storage, FIRST, commitPoint);
        segment = commitPoint.files().getFirst();
        path = folder.resolve(segment.name());
        right = Shards.documents(storage);
    }

    @AfterEach
    void close() throws IOException {
        storage.close();
        resources.close();
    }

    private void restart() throws IOException {
        storage.close();
        storage = LuceneStorage.open(folder, resources, damage::add);
    }

    @Test
    void aWholeSegmentIsServedUnread() throws IOException {
        restart();
        assertThat(storage.has(segment)).isTrue();
        storage.serve(FIRST, commitPoint);
        assertThat(Shards.documents(storage)).isEqualTo(right);
        assertThat(storage.bytesChecked()).isZero();
    }

    /** As after a bucket was put back to an earlier day, and a name was used again. */
    @Test
    void anotherFileOfTheSameNameAndLengthIsNotTaken() throws IOException {
        restart();
        assertThat(storage.has(new IndexFile(segment.name(), segment.length(), segment.checksum() + 1)))
                .isFalse();
    }

    @Test
    void whicheverByteIsDamagedTheAnswerIsRightOrTheReadFails() throws IOException {
        byte[] whole = Files.readAllBytes(path);
        int served = 0;
        for (int at = 0; at < whole.length; at++) {
            for (int bits : new int[] {0x01, 0xC0}) {
                byte[] damaged = whole.clone();
                damaged[at] ^= (byte) bits;
                storage.close();
                Files.deleteIfExists(path);
                Files.write(path, damaged);
                storage = LuceneStorage.open(folder, resources, damage::add);
                if (servesRightly()) served++;
            }
        }
        assertThat(served).isBetween(1, whole.length);
    }

    private boolean servesRightly() throws IOException {
        if (!storage.has(segment)) return false;
        try {
            storage.serve(FIRST, commitPoint);
            assertThat(Shards.documents(storage)).isEqualTo(right);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    @Test
    void damageThatNoReadMeetsIsFoundSoon() throws IOException {
        Shards.flipBit(path, 100);
        restart();
        assertThat(storage.has(segment)).isTrue();
        resources.audits().forEach(audit -> audit.scrub(Duration.ofHours(1)));
        assertThat(damage).isEmpty();
        resources.audits().forEach(audit -> audit.scrub(Duration.ZERO));
        assertThat(damage).hasSize(1);
        assertThat(storage.has(segment)).isFalse();
    }

    @Test
    void noPartOfItIsUploadedUnchecked() throws IOException {
        Shards.flipBit(path, 100);
        restart();
        assertThat(storage.has(segment)).isTrue();
        try (InputStream part = storage.read(segment, 0, 200)) {
            assertThatThrownBy(part::readAllBytes).hasMessageContaining("is damaged");
        }
    }
}
