package io.sluice.job.byquery;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.ShardId;
import io.sluice.write.JobCounts;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobProgressTest {
    @Test
    void savedCountsOutliveAForgottenTally() {
        ShardId old = new ShardId("old", 0);
        ShardId target = new ShardId("target", 0);
        JobProgress saved = new JobProgress();
        saved.total = 200;
        saved.shards.putAll(Map.of(old, JobCounts.ofNoops(150), target, JobCounts.ofNoops(10)));
        JobProgress resumed = JobProgress.decode(saved.encode());
        resumed.noteClosed(Map.of(old, JobCounts.ofNoops(0), target, JobCounts.ofNoops(50)));
        assertThat(resumed.counts()).isEqualTo(JobCounts.ofNoops(200));
    }
}
