package io.sluice.job.byquery;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.access.Scope;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.Decoder;
import io.sluice.binary.Formats;
import io.sluice.id.ShardId;
import io.sluice.indices.IndexExpression;
import io.sluice.job.JobState;
import io.sluice.schema.Records;
import io.sluice.write.JobCounts;
import io.sluice.write.WriteCondition;
import java.util.Base64;
import java.util.List;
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

    @Test
    void whatFeatureLevelOneSavedGoesOn() {
        JobProgress resumed =
                JobProgress.decode(Base64.getDecoder().decode("AQAAAAAAAAAAAcgByAEyAAAAAAAAAAAAAAAAAAAA"));
        assertThat(resumed.state).isEqualTo(JobState.WORKING);
        assertThat(resumed.partSizes).containsExactly(200L);
        assertThat(JobProgress.decode(resumed.encode()).done).isEqualTo(50);
    }

    /** Release 0.5.0 wrote it. */
    @Test
    @AtFeatureLevel(2)
    void anOrderKeepsItsBytesAtLevelTwoAndGainsRequireAliasAtThree() {
        byte[] stored = Base64.getDecoder()
                .decode("AgEFaXRlbXMAAQEAAQFyAnt9AAkBAAUG//////////kBBGNvcHkBBGtlZXABAWEBAWIBBWl0ZW1zAnUxAAAAAAAA//"
                        + "////////8=");
        Decoder in = Decoder.message(stored);
        QueryOrder order = Records.read(in, QueryOrder.class);
        List<MatchSource> sources = MatchSource.readAll(in);
        assertThat(order.copy()).isEqualTo(copy(false));
        assertThat(JobRoom.stored(order, sources)).isEqualTo(stored);

        Formats.learnOfLevel(3);
        var strict = new QueryOrder(
                order.verb(), order.indices(), List.of(), "{}", null, 9, true, false, 5, 6, -7, copy(true));
        in = Decoder.message(JobRoom.stored(strict, sources));
        assertThat(Records.read(in, QueryOrder.class)).isEqualTo(strict);
        assertThat(MatchSource.readAll(in)).isEqualTo(sources);
    }

    @Test
    @AtFeatureLevel(3)
    void theNodeThatResumesAJobKeepsToItsSendersScope() {
        Scope own = new Scope(List.of(new Scope.Limit("read", List.of("a-*"))));
        var copy = new QueryOrder.Copy(
                "a-copy", WriteCondition.Kind.NONE, "keep", List.of(), List.of(), false, Scope.NOTHING);
        var order = new QueryOrder(
                QueryOrder.Verb.REINDEX,
                IndexExpression.EVERYTHING.within(own),
                List.of(),
                "{}",
                null,
                9,
                true,
                false,
                5,
                6,
                -7,
                copy);

        assertThat(Records.read(Decoder.message(JobRoom.stored(order, List.of())), QueryOrder.class))
                .isEqualTo(order);
    }

    private static QueryOrder.Copy copy(boolean requiresAlias) {
        return new QueryOrder.Copy(
                "copy", WriteCondition.Kind.ABSENT, "keep", List.of("a"), List.of("b"), requiresAlias, null);
    }
}
