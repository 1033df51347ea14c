package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.id.CheckpointId;
import io.sluice.index.reader.ReaderState;
import io.sluice.shard.CommitPoint;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeletesTest extends ShardTestBase {
    private static ReaderState.Segment firstSegment(CommitPoint commitPoint) {
        return ReaderState.decode(commitPoint.readerState()).segments().getFirst();
    }

    @Test
    void aFewDeletesNeverCostAFile() throws IOException {
        // With no routing key, doc ids follow the order of writing, so each gap below takes one byte.
        for (int i = 0; i < 1000; i++)
            writer.put(Unmapped.document("item" + i, null, 1, i, 1, new byte[0]), List.of(), true);
        CommitPoint before = refresh();
        for (int i = 0; i < 20; i++) writer.delete("item" + i * 7);
        for (int i = 0; i < 1000; i++) writer.capture().release().run();
        CommitPoint after = refresh();
        assertThat(after.files()).isEqualTo(before.files());
        assertThat(after.readerState().length - before.readerState().length).isEqualTo(20);
        assertThat(Shards.documents(replica)).hasSize(980);
    }

    @Test
    void aDeltaIsFoldedIntoBitmapsThatHoldAcrossTerms() throws IOException {
        int size = 20_000;
        // No merge may drop the deletes.
        link.onMerge = _ -> new CompletableFuture<>();
        putRange(0, size, "red");
        CommitPoint commitPoint = refresh();
        Set<String> bitmaps = new HashSet<>();
        int deleted = 0;
        for (int term = 2; term <= 3; term++) {
            writer.close();
            bucket.fetch(primary, commitPoint.files());
            writer = primary.openWriter(term, commitPoint, Shards.ANALYZER, link);
            for (int round = 0; round < 60; round++) {
                for (int i = 0; i < 50; i++) writer.delete("item" + deleted++ * 7919 % size);
                commitPoint = refresh();
                ReaderState.Segment segment = firstSegment(commitPoint);
                assertThat(segment.delta().length).isLessThan(3000);
                if (segment.bitmap() != null) bitmaps.add(segment.bitmap());
            }
        }
        assertThat(bitmaps).hasSizeGreaterThanOrEqualTo(4);
        Set<String> expected = IntStream.range(deleted, size)
                .mapToObj(i -> "item" + i * 7919 % size)
                .collect(Collectors.toSet());
        assertThat(Shards.documents(replica).keySet().equals(expected)).isTrue();
        bucket.follow(primary, latest, commitPoint);
        assertThat(Shards.documents(primary).keySet().equals(expected)).isTrue();
        assertThat(Shards.filesIn(root.resolve("primary")).stream().filter(name -> name.endsWith(".del")))
                .hasSize(1);
    }

    @Test
    void aStateThatDoesNotAddUpIsRefused() throws IOException {
        putRange(0, 10, "red");
        CommitPoint good = refresh();
        String name = firstSegment(good).name();
        for (byte[] state : List.of(
                new byte[] {(byte) (Formats.CURRENT + 1), 0},
                new ReaderState(List.of(ReaderState.Segment.asWritten(name).withDeletes(2, null, new byte[] {3})))
                        .encode(),
                new ReaderState(List.of(ReaderState.Segment.asWritten(name).withDeletes(1, null, new byte[] {10})))
                        .encode())) {
            CommitPoint bad = new CommitPoint(good.files(), state, new byte[0], 0, 0);
            assertThatThrownBy(() -> replica.serve(new CheckpointId(1, 2), bad))
                    .isInstanceOf(CorruptDataException.class);
        }
        assertThat(Shards.documents(replica)).hasSize(10);
    }
}
