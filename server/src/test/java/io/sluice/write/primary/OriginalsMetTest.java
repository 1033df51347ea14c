package io.sluice.write.primary;

import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.Formats;
import io.sluice.shard.WriteCounts;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.ReplacedOriginal;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OriginalsMetTest {
    /** Their markers fill several files. */
    private static final int DOCUMENTS = 3_000;

    @TempDir
    Path folder;

    private ShardRig switchedSource() throws IOException {
        var rig = new ShardRig(folder, "{'properties':{'n':{'type':'long'}}}", 1 << 30);
        rig.write(IntStream.range(0, DOCUMENTS)
                .mapToObj(id -> index("" + id, "{'n':0}"))
                .toArray(Operation[]::new));
        rig.publish();
        rig.lastOriginal = DOCUMENTS - 1;
        return rig;
    }

    private static List<Long> replacedIn(ShardRig rig) {
        List<Operation> gets = IntStream.rangeClosed(0, DOCUMENTS)
                .mapToObj(id -> new Operation(
                        "" + id, null, ReplacedOriginal.madeAfter(rig.lastOriginal), new Operation.Get(true)))
                .toList();
        var reply =
                (ShardReply.Done) rig.send(new ShardRequest.Reads(gets), false).join();
        return reply.outcomes().stream()
                .filter(Outcome.Found.class::isInstance)
                .map(found ->
                        ReplacedOriginal.of(((Outcome.Found) found).document()).seqNo())
                .toList();
    }

    @Test
    void onlyTheFirstChangeOfAnOriginalIsNoted() throws IOException {
        try (var rig = switchedSource()) {
            rig.write(
                    update("0", "{'n':0}"),
                    update("1", "{'n':1}"),
                    delete("2", WriteCondition.NONE),
                    index("2", "{}"),
                    index("" + DOCUMENTS, "{}"));
            assertThat(RecordSummaries.of(rig.link.records.getLast()).writes()).isEqualTo(new WriteCounts(2, 1, 1));
            rig.write(index("1", "{}"));
            assertThat(replacedIn(rig)).containsExactly(1L, 2L);

            rig.lastOriginal = rig.primary.maxSeqNo();
            assertThat(replacedIn(rig)).as("since a second switch").isEmpty();
        }
    }

    @Test
    void theNotesOutlastFailoversAndOtherMarkersButNotADay() throws IOException {
        try (var rig = switchedSource()) {
            for (int id = 0; id < DOCUMENTS; id++) {
                rig.write(delete("" + id, WriteCondition.NONE));
                if (id % 1_000 == 0) rig.publish();
                if (id % 100 == 0) rig.pass(120_000);
            }
            rig.failOver();
            rig.pass(120_000);
            assertThat(replacedIn(rig))
                    .isEqualTo(LongStream.range(0, DOCUMENTS).boxed().toList());
            rig.pass(OriginalsMet.KEEP_MILLIS);
            assertThat(replacedIn(rig)).isEmpty();
        }
    }

    @Test
    void theNotesTakeNoSequenceNumbersAndAreNoChangesToCopy() throws IOException {
        try (var rig = switchedSource()) {
            rig.write(index("0", "{}"), delete("1", WriteCondition.NONE));
            assertThat(rig.primary.maxSeqNo()).isEqualTo(rig.lastOriginal + 2);
            rig.failOver();
            rig.write(update("2", "{'n':1}"));

            assertThat(rig.primary.maxSeqNo()).isEqualTo(rig.lastOriginal + 3);
            assertThat(replacedIn(rig)).containsExactly(0L, 1L, 2L);
            assertThat(((PrimaryShard) rig.primary).markers().after(-1))
                    .extracting(mark -> mark.key().id())
                    .containsExactly("1");
        }
    }

    /** Before feature level 3, a note's record names it as that id. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    @AtFeatureLevel(2)
    void aReplayTellsANoteFromTheDeleteOfAnIdThatSpellsItsName(int level) throws IOException {
        Formats.learnOfLevel(level);
        try (var rig = switchedSource()) {
            rig.write(index("\uFFFF\3" + 0, "{}"), index("\uFFFF\3" + 1, "{}"));
            rig.publish();
            rig.write(index("0", "{}"), delete("\uFFFF\3" + 1, WriteCondition.NONE));
            rig.failOver();

            assertThat(rig.get("\uFFFF\3" + 0)).startsWith("v1 ");
            assertThat(rig.get("\uFFFF\3" + 1)).isEqualTo("missing");
            assertThat(replacedIn(rig)).containsExactly(0L);
        }
    }
}
