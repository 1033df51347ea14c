package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.reader.LiveSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class KeptReadyTest extends ShardTestBase {
    @Test
    void aBuildGoesOnReadingASegmentThatIsMergedAwayMeanwhile() throws IOException {
        putRange(0, 10, "one");
        refresh();
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        CompletableFuture<Boolean> mergedAway = new CompletableFuture<>();
        CompletableFuture<Integer> references = new CompletableFuture<>();
        try (ShardView view = Shards.view(replica)) {
            LiveSegment.of(view.reader().leaves().getFirst().reader()).buildAside(segment -> {
                begun.complete(true);
                mergedAway.join();
                references.complete(segment.core().getRefCount());
            });
            begun.join();
        }
        putRange(10, 20, "two");
        writer.forceMerge(1);
        refresh();
        mergedAway.complete(true);
        assertThat(references.join()).isPositive();
    }

    @Test
    void whatSearchesUseIsBuiltOnceForAMergedSegmentBeforeItIsServed() throws IOException {
        putRange(0, 10, "one");
        refresh();
        putRange(10, 20, "two");
        refresh();
        List<Object> built = new ArrayList<>();
        try (ShardView view = Shards.view(replica)) {
            for (var leaf : view.reader().leaves()) {
                LiveSegment segment = LiveSegment.of(leaf.reader());
                segment.keepReady("broken", _ -> {
                    throw new IOException("it must not hold the merge back");
                });
                segment.keepReady("column", merged -> built.add(merged.coreKey().getKey()));
            }
        }
        writer.forceMerge(1);
        var merged = bucket.publish(primary, writer);
        bucket.fetch(replica, merged.files());
        replica.warm(merged.files());
        assertThat(built).hasSize(1);

        refresh();
        try (ShardView view = Shards.view(replica)) {
            assertThat(built)
                    .containsExactly(
                            LiveSegment.of(view.reader().leaves().getFirst().reader())
                                    .coreKey()
                                    .getKey());
        }
    }
}
