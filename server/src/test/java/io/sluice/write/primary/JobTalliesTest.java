package io.sluice.write.primary;

import static io.sluice.write.Operations.script;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.JobCounts;
import io.sluice.write.JobTally;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.message.Addressing;
import io.sluice.write.message.JobStep;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobTalliesTest {
    private ShardRig rig;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        rig = new ShardRig(folder, "{'properties':{'n':{'type':'long'}}}", 1 << 30);
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    /** Adds one to the document of each position, with no condition that would stop a second time. */
    private JobTally add(long from, long to) {
        List<Long> positions = LongStream.range(from, to).boxed().toList();
        return send(
                new JobStep(7, "items", from, positions, to, false),
                positions.stream()
                        .map(id -> script("" + id, "ctx._source.n = ctx._source.getOrDefault('n', 0) + 1", "{}"))
                        .toList());
    }

    private JobTally send(JobStep step, List<Operation> operations) {
        var writes = new ShardRequest.Writes(step, 1, Addressing.BY_NAME, operations);
        Encoder out = new Encoder();
        writes.writeTo(out);
        return ((ShardReply.Tallied) rig.send(ShardRequest.readFrom(new Decoder(out.toBytes())), false)
                        .join())
                .tally();
    }

    @Test
    void stepsThatRepeatOverlapAndOvertakeThroughFailoversApplyEachPositionOnce() throws IOException {
        Random random = new Random(1);
        long next = 0;
        for (int i = 0; i < 120; i++) {
            long from = Math.max(0, next + random.nextInt(-6, 3));
            long to = from + random.nextInt(1, 8);
            if (from <= next) next = Math.max(next, to);
            assertThat(add(from, to)).isEqualTo(new JobTally(7, next, new JobCounts(next, 0, 0, 0, 0, List.of())));
            if (random.nextInt(8) == 0) rig.publish();
            if (random.nextInt(8) == 0) rig.failOver();
            if (random.nextInt(8) == 0) rig.pass(Duration.ofDays(1).toMillis());
        }
        for (long id = 0; id < next; id++) assertThat(rig.get("" + id)).endsWith("{'n':1}");
        assertThat(rig.get("" + next)).isEqualTo("missing");
    }

    @Test
    void beyondItsWritesAStepPassesOnlyOverWhatChangesNothing() {
        add(0, 4);
        List<Operation> operations = List.of(
                script("0", "ctx._source.n++", "{}"),
                script("1", "ctx.op = \"noop\"", "{}"),
                script("2", "ctx._source.n++", "{}"),
                script("3", "ctx._source.no.n++", "{}"));
        JobStep step = new JobStep(7, "items", 4, List.of(4L, 5L, 6L, 7L), 8, true);

        for (int again = 0; again < 2; again++)
            assertThat(send(step.writingBelow(5), operations))
                    .isEqualTo(new JobTally(7, 6, new JobCounts(4, 1, 0, 1, 0, List.of())));
        assertThat(rig.get("2")).endsWith("{'n':1}");
        assertThat(send(step.writingBelow(7), operations))
                .isEqualTo(new JobTally(7, 7, new JobCounts(4, 2, 0, 1, 0, List.of())));
    }

    @Test
    void aClosedTallyLetsNoLateStepIn() throws IOException {
        send(new JobStep(7, "items", 0, List.of(), JobTally.CLOSED, false), List.of());
        rig.failOver();
        rig.pass(Duration.ofMinutes(9).toMillis());
        assertThat(add(0, 1).counts()).isEqualTo(JobCounts.NONE);
        assertThat(rig.get("0")).isEqualTo("missing");
    }

    @Test
    void aFailureOutlastsItsPrimaryAndStopsLaterSteps() throws IOException {
        send(new JobStep(7, "items", 0, List.of(0L), 1, true), List.of(Operations.index("bad", "{'n':'x'}")));
        rig.failOver();
        assertThat(add(1, 2).counts().failures())
                .extracting(JobCounts.Mishap::id)
                .containsExactly("bad");
        assertThat(rig.get("1")).isEqualTo("missing");
    }
}
