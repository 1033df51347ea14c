package io.sluice.write.primary;

import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.WriteCondition;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a change in place costs when it has very many edits. */
class ManyEditsTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final String NUMBERS = members(90, "{'type':'integer'}");
    private static final String MAPPINGS = "{'properties':{'tag':{'type':'keyword'}," + NUMBERS
            + ",'offers':{'type':'nested','properties':{" + NUMBERS + "}}}}";

    @TempDir
    Path folder;

    /** Each change takes more than the 2 MB for what is unflushed. The small documents make each flush show as a segment. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void editsAreFlushedBeforeTheyFillTheHeap(boolean replayed) throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPINGS, 16 << 20)) {
            rig.write(index("wide", listing("a", 20, 0)));
            rig.publish();
            for (int round = 1; round <= 3; round++) {
                rig.write(index("small" + round, "{}"), index("wide", listing("a", 20, round)));
                assertThat(wasInPlace(rig)).isTrue();
            }
            if (replayed) rig.failOverRecordByRecord();
            assertThat(rig.publish().files())
                    .filteredOn(file -> file.name().endsWith(SegmentFiles.DATA))
                    .hasSize(1 + 3);
            assertThat(rig.get("wide")).endsWith(listing("a", 20, 3));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplayWithNoRoomForAmendmentsIndexesDocumentsWhole(boolean recordByRecord) throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPINGS, 1 << 30)) {
            List<String> ids = List.of("changed", "replaced", "offers");
            rig.write(
                    index("changed", "{'f0':0,'f1':0}"),
                    index("replaced", "{'f0':0}"),
                    index("offers", listing("a", 1, 0)));
            rig.publish();
            for (int round = 1; round <= 3; round++) {
                rig.write(
                        index("changed", "{'f0':" + round + ",'f1':7}"),
                        index("replaced", "{'f0':" + round + "}"),
                        index("offers", listing("a", 1, round)));
                assertThat(wasInPlace(rig)).isTrue();
            }
            rig.write(index("replaced", "{'tag':'new'}"));
            List<String> acknowledged = ids.stream().map(rig::get).toList();

            MemoryLedger full = new MemoryLedger(8);
            rig.memory = new PrimaryMemory(full);
            if (recordByRecord) rig.failOverRecordByRecord();
            else rig.failOver();
            assertThat(ids.stream().map(rig::get)).isEqualTo(acknowledged);
            assertThat(full.balances())
                    .filteredOn(account -> account.name().equals("writes.amendments"))
                    .extracting(MemoryLedger.Balance::usedBytes)
                    .containsExactly(0L);
        }
    }

    /** It compares the CPU time of one thread. Joining edits by scanning them took about 70 times as long as indexing. */
    @Test
    void repeatedChangesOfEveryOfferDoNotCostFarMoreThanIndexingThem() throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPINGS, 1 << 30, 1)) {
            long whole = cpuNanosOf(() -> {
                for (int round = 0; round < 4; round++) rig.write(index("wide", listing("t" + round, 90, 9)));
                rig.publish();
            });
            long inPlace = cpuNanosOf(() -> {
                for (int round = 0; round < 4; round++) rig.write(index("wide", listing("t3", 90, round)));
                rig.publish();
            });
            assertThat(wasInPlace(rig)).isTrue();
            assertThat(rig.get("wide")).endsWith(listing("t3", 90, 3));
            assertThat(inPlace).isLessThan(15 * whole);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSmallChangeDoesNotPayForTheEarlierEditsOfOffers(boolean flushed) throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPINGS, 1 << 30, 1)) {
            rig.write(index("wide", listing("a", 50, 0)));
            rig.publish();
            rig.write(index("wide", listing("a", 50, 1)));
            if (flushed) rig.publish();
            int count = 1_000;
            long before = THREADS.getCurrentThreadAllocatedBytes();
            assertThat(rig.write(updates(count, 1))).allMatch(outcome -> outcome.startsWith("UPDATED"));
            assertThat((THREADS.getCurrentThreadAllocatedBytes() - before) / count)
                    .as("bytes for an update, against one for each earlier edit")
                    .isLessThan(50_000);
        }
    }

    @Test
    void editsWhoseNamesDwarfTheSourceAreLoggedAsTheSource() throws IOException {
        String path = "o".repeat(200);
        try (ShardRig rig = new ShardRig(folder, MAPPINGS.replace("offers", path), 1 << 30)) {
            for (int round = 0; round < 2; round++)
                rig.write(index("wide", listing("a", 5, round).replace("offers", path)));
            assertThat(rig.link.records.getLast()).hasSizeLessThan(2 * rig.link.records.getFirst().length);
        }
    }

    @Test
    void updatesOfManyNumbersClaimTheirMemory() throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPINGS, 1 << 30);
                MemoryClaim others = rig.budget.open()) {
            rig.write(index("wide", "{" + members(90, "0") + "}"));
            rig.publish();
            others.force(rig.budget.limitBytes() - (2 << 20));
            assertThat(rig.write(updates(1_000, 90))).endsWith("failed 429");
        }
    }

    private static Operation[] updates(int count, int fields) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(value -> Operations.json("{" + members(fields, "" + value) + "}"))
                .map(changes -> new Operation(
                        "wide", null, WriteCondition.NONE, new Operation.Update(changes, null, true, false)))
                .toArray(Operation[]::new);
    }

    private static boolean wasInPlace(ShardRig rig) {
        return LogRecord.parse(rig.link.records.getLast()).written().getLast().edits() != null;
    }

    private static long cpuNanosOf(IORunnable work) throws IOException {
        long before = THREADS.getCurrentThreadCpuTime();
        work.run();
        return THREADS.getCurrentThreadCpuTime() - before;
    }

    private static String listing(String tag, int fields, int value) {
        return "{'tag':'" + tag + "','f0':0,'offers':"
                + Collections.nCopies(1_000, "{" + members(fields, "" + value) + "}") + "}";
    }

    private static String members(int count, String value) {
        return IntStream.range(0, count).mapToObj(n -> "'f" + n + "':" + value).collect(Collectors.joining(","));
    }
}
