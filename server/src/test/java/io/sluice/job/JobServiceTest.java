package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.blob.Bucket;
import io.sluice.cluster.FakeView;
import io.sluice.json.Json;
import io.sluice.load.Caller;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import io.sluice.sim.InstantStore;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two nodes that share a bucket, and cannot reach each other. */
class JobServiceTest {
    private final InstantStore store = new InstantStore();
    private final JobService first = node("first");
    private final JobService second = node("second");

    private record CutOff() implements Transport {
        @Override
        public CompletableFuture<byte[]> call(String node, Transport.Action action, byte[] request, Duration timeout) {
            return CompletableFuture.failedFuture(new IllegalStateException("cut off"));
        }

        @Override
        public void register(Transport.Action action, Transport.Handler handler) {}
    }

    private JobService node(String name) {
        Fibers fibers = new ThreadFibers();
        return new JobService(
                fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES), new CutOff(), new FakeView(name));
    }

    private JobService.Started start(JobKind kind) {
        return first.start("count", "", Caller.NONE, JobRecord.Wishes.UNLIMITED, new byte[] {5}, Json.object(), kind);
    }

    @AfterEach
    void close() {
        first.close();
        second.close();
    }

    @Test
    void aSuccessorGoesOnFromWhatWasSavedAndItsPredecessorCanSaveNoMore() {
        CompletableFuture<JobRun> saved = new CompletableFuture<>();
        CompletableFuture<ObjectNode> paused = new CompletableFuture<>();
        JobService.Started job = start((_, run) -> {
            run.putPart("part", new byte[] {6});
            run.save(new JobRecord.Progress(new byte[] {7}, Json.object(), 0));
            saved.complete(run);
            return paused.join();
        });
        JobRun replaced = saved.join();
        second.register(
                "count",
                (order, run) -> Json.object().put("saw", "" + order[0] + run.part("part")[0] + run.state()[0]));
        second.sweepParts();
        second.sweepResults(Long.MAX_VALUE);
        second.resumeOrphans();

        assertThatThrownBy(() -> replaced.save(new JobRecord.Progress(new byte[] {8}, Json.object(), 0)))
                .isInstanceOf(CancellationException.class);
        paused.complete(Json.object().put("saw", "too late"));
        assertThat(job.ending().get().result().path("saw").asText()).isEqualTo("567");
    }

    @Test
    void aResultIsKeptForItsTimeAndThenNothingIsLeft() {
        JobService.Started job = start((_, run) -> {
            run.putPart("part", new byte[1]);
            return Json.object();
        });
        long expiry = job.ending().get().atMillis() + JobService.KEEP_RESULTS.toMillis();
        second.resumeOrphans();
        second.sweepResults(expiry);
        assertThat(second.find(job.label().id())).isPresent();
        second.sweepResults(expiry + 1);
        assertThat(store.keys()).isEmpty();
    }
}
