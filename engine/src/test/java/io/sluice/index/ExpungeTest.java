package io.sluice.index;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class ExpungeTest extends ShardTestBase {
    private int deletedDocuments() throws IOException {
        refresh();
        try (ShardView view = replica.acquire()) {
            return view.reader().numDeletedDocs();
        }
    }

    @Test
    void onlyAShareAboveTheAllowedOneIsDropped() throws IOException {
        putRange(0, 100, "{}");
        refresh();
        writer.delete("item5");
        writer.expungeDeletes(10);
        assertThat(deletedDocuments()).isOne();
        writer.expungeDeletes(0);
        assertThat(deletedDocuments()).isZero();
    }

    /** Lucene passes over a segment that is being merged, and that merge has already copied the document. */
    @Test
    void aDocumentThatWasDeletedDuringAMergeIsDroppedToo() throws Exception {
        putRange(0, 50, "{}");
        refresh();
        putRange(50, 100, "{}");
        var written = new CompletableFuture<Void>();
        var admitted = new CompletableFuture<Void>();
        link.onMerge = _ -> {
            written.complete(null);
            return admitted;
        };
        FutureTask<?> merge = untilItWaits(() -> {
            writer.forceMerge(1);
            return "merged";
        });
        written.join();
        writer.delete("item5");
        FutureTask<?> expunge = untilItWaits(() -> {
            writer.expungeDeletes(0);
            return "expunged";
        });
        admitted.complete(null);
        merge.get();
        expunge.get();
        assertThat(deletedDocuments()).isZero();
    }

    private static FutureTask<?> untilItWaits(Callable<String> work) {
        var task = new FutureTask<>(work);
        Thread thread = Thread.ofPlatform().start(task);
        eventually(() -> assertThat(thread.getState())
                .isIn(Thread.State.WAITING, Thread.State.TIMED_WAITING, Thread.State.TERMINATED));
        return task;
    }
}
