package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.CorruptDataException;
import io.sluice.id.CheckpointId;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import io.sluice.index.reader.ReaderState;
import io.sluice.shard.CommitPoint;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** How amendments travel, and what becomes of them. */
class AmendedFilesTest extends ShardTestBase {
    private final Map<String, String> expected = new HashMap<>();
    private long version;

    private void put(int from, int to) throws IOException {
        for (int i = from; i < to; i++) {
            expected.put("item" + i, "{\"version\":" + ++version + "}");
            Shards.put(writer, "item" + i, version, "{\"version\":" + version + "}");
        }
    }

    private void amend(int item) throws IOException {
        Shards.amend(writer, "item" + item, ++version);
        expected.put("item" + item, "{\"version\":" + version + "}");
    }

    private static ReaderState.Segment onlySegment(CommitPoint commitPoint) {
        List<ReaderState.Segment> segments =
                ReaderState.decode(commitPoint.readerState()).segments();
        assertThat(segments).hasSize(1);
        return segments.getFirst();
    }

    @Test
    void whatIsShippedAndHeldStaysBoundedHoweverOftenDocumentsChange() throws IOException {
        int docs = 3_000;
        int checkpoints = 1_500;
        int each = 60;
        put(0, docs);
        refresh();
        Random random = new Random(1);
        long sent = -bucket.bytesFetched();
        for (int checkpoint = 0; checkpoint < checkpoints; checkpoint++) {
            for (int i = 0; i < each; i++) amend(random.nextInt(docs));
            CommitPoint commitPoint = refresh();
            sent += commitPoint.readerState().length;
            List<ReaderState.RowFile> files = onlySegment(commitPoint).amended().files();
            assertThat(files).hasSizeLessThan(8);
            assertThat(files.stream().mapToInt(ReaderState.RowFile::rows).sum()).isLessThanOrEqualTo(2 * docs);
        }
        assertThat((sent + bucket.bytesFetched()) / checkpoints / each).isLessThan(150);
        assertThat(writer.amendedBytes()).isLessThan(30L * docs);
        assertThat(Shards.documents(replica)).isEqualTo(expected);
        Shards.eventually(
                () -> assertThat(Shards.filesIn(root.resolve("primary"))).hasSizeLessThan(11));
    }

    @Test
    void aFloodOfAmendmentsGoesInFilesOfLimitedSize() throws IOException {
        put(0, 70_000);
        refresh();
        for (int round = 0; round < 3; round++) {
            for (int item = round; item < 70_000; item++) amend(item);
            assertThat(onlySegment(refresh()).amended().files())
                    .hasSizeBetween(2, 4)
                    .allMatch(file -> file.rows() <= 65_536);
        }
        assertThat(Shards.documents(replica).equals(expected)).isTrue();
    }

    @Test
    void aCopyThatSkips200CheckpointsHasEveryAmendment() throws IOException {
        put(0, 2_000);
        refresh();
        Random random = new Random(2);
        for (int checkpoint = 0; checkpoint < 220; checkpoint++) {
            for (int i = 0; i < 30; i++) amend(random.nextInt(2_000));
            if (checkpoint < 20) refresh();
            else bucket.publish(primary, writer);
        }
        refresh();
        assertThat(Shards.documents(replica)).isEqualTo(expected);
    }

    @Test
    void aMergeFoldsInEarlierAmendmentsAndKeepsThoseMadeWhileItWaits() throws Exception {
        put(0, 100);
        refresh();
        put(100, 200);
        for (int item = 0; item < 200; item += 2) amend(item);
        refresh();
        CompletableFuture<Void> waiting = new CompletableFuture<>();
        CompletableFuture<Void> admitted = new CompletableFuture<>();
        link.onMerge = _ -> {
            waiting.complete(null);
            return admitted;
        };
        Thread merging = Thread.ofPlatform().start(() -> {
            try {
                writer.forceMerge(1);
            } catch (IOException e) {
                link.fail(e);
            }
        });
        waiting.join();
        for (int item = 0; item < 10; item++) amend(item);
        refresh();
        for (int item = 5; item < 15; item++) amend(item);
        writer.delete("item3");
        expected.remove("item3");
        admitted.complete(null);
        merging.join();
        // The deleted document's row was carried over before the merge knew of the delete.
        assertThat(onlySegment(refresh()).amended().count()).isEqualTo(15);
        assertThat(Shards.documents(replica)).isEqualTo(expected);
        assertThat(link.failures).isEmpty();
    }

    /** No refresh has to do that work, which takes seconds for each million. */
    @Test
    void aMergeCarriesOverWhatWasAmendedWhileItWaited() throws Exception {
        put(0, 100);
        refresh();
        put(100, 200);
        refresh();
        CompletableFuture<Void> admitted = new CompletableFuture<>();
        link.onMerge = _ -> admitted;
        FutureTask<Boolean> merge = new FutureTask<>(() -> {
            writer.forceMerge(1);
            return true;
        });
        Thread.ofPlatform().start(merge);
        Shards.eventually(() -> assertThat(writer.mergeStats().held()).isOne());
        for (int item = 0; item < 200; item++) amend(item);
        put(0, 10);
        refresh();
        long held = writer.amendedBytes();
        admitted.complete(null);
        merge.get();
        assertThat(writer.amendedBytes()).isGreaterThan(held);
        for (int item = 5; item < 15; item++) amend(item);
        refresh();
        assertThat(Shards.documents(replica)).isEqualTo(expected);
    }

    @Test
    void positionsTellWhatDiffersInEitherOrder() throws IOException {
        for (int i = 0; i < 5_000; i++) Shards.put(writer, "item" + i, 35, "{\"version\":35}");
        version = 100;
        amend(7);
        refresh();
        try (ShardView earlier = Shards.view(replica)) {
            assertThat(LiveSegment.of(earlier.reader().leaves().getFirst().reader())
                            .followChanges())
                    .isTrue();
            amend(4_500);
            writer.delete("item1100");
            refresh();
            try (ShardView later = Shards.view(replica)) {
                LiveSegment then =
                        LiveSegment.of(earlier.reader().leaves().getFirst().reader());
                LiveSegment now =
                        LiveSegment.of(later.reader().leaves().getFirst().reader());
                Position was = then.position();
                Position is = now.position();
                assertThat(now.changesSince(then.mark()).docs()).containsExactly(1_100, 4_500);
                assertThat(now.amendedSince(then.mark().amendedThrough(), "version"))
                        .containsExactly(4_500);
                assertThat(then.amendedSince(now.mark().amendedThrough(), "_seq_no"))
                        .containsExactly(4_500);
                assertThat(now.amendedSince(then.mark().amendedThrough(), "text"))
                        .isEmpty();
                assertThat(now.amendedSince(-1, "version")).containsExactly(7, 4_500);
                assertThat(was.values("version").get(4_500, 35)).isEqualTo(35);
                assertThat(is.values("version").get(4_500, 35)).isEqualTo(102);
            }
        }
    }

    @Test
    void aStateWhoseAmendmentsDoNotAddUpIsRefused() throws IOException {
        put(0, 10);
        amend(3);
        CommitPoint good = refresh();
        ReaderState.Segment segment = onlySegment(good);
        var tooMany = new ReaderState.Amended(
                2, version + 1, List.of(), segment.amended().recent());
        CommitPoint bad = new CommitPoint(
                good.files(), new ReaderState(List.of(segment.with(tooMany))).encode(), new byte[0], 0, 0);
        assertThatThrownBy(() -> replica.serve(new CheckpointId(1, 2), bad)).isInstanceOf(CorruptDataException.class);
        assertThat(Shards.documents(replica)).isEqualTo(expected);
    }
}
