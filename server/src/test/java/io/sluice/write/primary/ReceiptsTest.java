package io.sluice.write.primary;

import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import io.sluice.runtime.SafetyTimes;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.message.BatchStamp;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A feed has a wrong date in nearly every document. */
class ReceiptsTest {
    private static final int ITEMS = 1_000;

    private final MemoryLedger memory = new MemoryLedger(8 << 20);
    private ShardRig rig;
    private int senders;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        rig = new ShardRig(folder, "{'properties':{'added':{'type':'date'}}}", 1 << 30);
        rig.memory = new PrimaryMemory(memory);
        rig.failOver();
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
        assertThat(countedBytes()).isZero();
    }

    private ShardRequest.Writes badBatch() {
        List<Operation> operations = IntStream.range(0, ITEMS)
                .mapToObj(i -> index("d" + i, i == 0 ? "{}" : "{'added':'31/12/2026'}"))
                .toList();
        return new ShardRequest.Writes(new BatchStamp(100 + senders++, 0, 0), 1, operations);
    }

    private long countedBytes() {
        return memory.balance("writes.receipts").usedBytes();
    }

    @Test
    void aRetryGetsEveryStatusThoughOnlyTheFirstReasonsAreKept() throws IOException {
        ShardRequest.Writes batch = badBatch();
        List<String> first = ShardRig.outcomes(rig.send(batch, false));
        assertThat(rig.publish().writerState().length).isLessThan(32 * ITEMS);
        rig.failOver();

        ShardReply.Done again = (ShardReply.Done) rig.send(batch, true).join();
        assertThat(ShardRig.outcomes(rig.send(batch, true))).isEqualTo(first);
        assertThat(((Outcome.Failed) again.outcomes().get(1)).cause()).hasMessageContaining("31/12/2026");
        assertThat(((Outcome.Failed) again.outcomes().getLast()).cause()).hasMessageContaining("Send it alone");
    }

    @Test
    void aQuietShardTakesThemOutOfItsManifest() throws IOException {
        rig.send(badBatch(), false).join();
        rig.publish();
        assertThat(countedBytes()).isGreaterThan(2 * 20 * ITEMS);

        rig.pass(SafetyTimes.BATCH_OUTCOME_KEPT);
        assertThat(rig.primary.changed()).isTrue();
        rig.publish();
        rig.pass(1_000);
        assertThat(rig.primary.changed()).isFalse();
        assertThat(countedBytes()).isZero();
    }

    @Test
    void largeBatchesAreRefusedWhileTheyFillTheirAccount() {
        while (rig.send(badBatch(), false).join() instanceof ShardReply.Done)
            assertThat(senders).isLessThan(100);

        assertThat(countedBytes()).isLessThan(memory.heapBytes() / 8);
        assertThat(rig.write(index("small", "{}"))).singleElement().asString().startsWith("CREATED");
        rig.pass(SafetyTimes.BATCH_OUTCOME_KEPT);
        assertThat(rig.send(badBatch(), false).join()).isInstanceOf(ShardReply.Done.class);
    }
}
