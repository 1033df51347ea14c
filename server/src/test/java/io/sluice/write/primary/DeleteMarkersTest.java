package io.sluice.write.primary;

import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.external;
import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Rebuild;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.SafetyTimes;
import io.sluice.shard.CommitPoint;
import io.sluice.write.Operation;
import io.sluice.write.WriteCondition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeleteMarkersTest {
    private static final long HOUR = 3_600_000;

    private ShardRig rig;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        rig = new ShardRig(folder, "{}", 16 << 20);
        rig.catalog.replaceSettings("{\"gc_deletes\": \"2h\"}");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    @Test
    void anyNumberOfThemLastTheirTimeThroughFailoversAndThenLeaveNothing() throws IOException {
        int count = 300_000;
        assertThat(each(count / 2, i -> delete("item-" + i, external(9))))
                .allMatch(result -> result.startsWith("NOT_FOUND"));
        rig.publish();
        rig.pass(HOUR);
        assertThat(each(count / 2, i -> delete("item-" + (count / 2 + i), external(9))))
                .allMatch(result -> result.startsWith("NOT_FOUND"));
        rig.failOver();
        rig.pass(HOUR - 1);
        rig.publish();
        rig.failOver();
        assertThat(each(count, i -> index("item-" + i, "{}", external(5)))).containsOnly("conflict");
        CommitPoint full = rig.publish();
        assertThat(full.writerState().length).isLessThan(20_000);
        assertThat(full.files()).hasSizeBetween(2, 20).allMatch(file -> file.length() < 3 << 20);

        rig.pass(2 * HOUR);
        assertThat(rig.primary.changed()).isTrue();
        assertThat(rig.publish().files()).isEmpty();
        assertThat(rig.write(index("item-1", "{}", external(5))).getFirst()).startsWith("CREATED v5");
    }

    @Test
    void recentOnesAreCountedAndLeaveTheHeapEarlyOnceTheNodeHasTooMany() throws IOException {
        MemoryBudget account = rig.budget.beside("writes.markers", 0);
        each(900, i -> delete("d" + i, external(9)));
        rig.publish();
        assertThat(account.usedBytes()).isGreaterThan(100_000);

        try (MemoryClaim otherShards = account.open()) {
            otherShards.force(account.limitBytes() + 1);
            rig.failOver();
            each(100, i -> delete("e" + i, external(9)));
        }
        assertThat(account.usedBytes()).isZero();
        assertThat(each(900, i -> index("d" + i, "{}", external(5)))).containsOnly("conflict");
    }

    @Test
    void manyRecentOnesLeaveAQuietShardsManifestAsTheyExpire() throws IOException {
        each(900, i -> delete("d" + i, external(9)));
        rig.publish();
        rig.pass(SafetyTimes.BATCH_OUTCOME_KEPT);
        rig.publish();
        rig.pass(2 * HOUR);
        assertThat(rig.primary.changed()).isTrue();
    }

    @Test
    void anInitialVersionPassesAMarkerOfVersionZeroButNoDocument() {
        var lowest = new WriteCondition(WriteCondition.Kind.EXTERNAL_GTE, 0, 0);
        var initial = new WriteCondition(WriteCondition.Kind.EXTERNAL_INITIAL, 5, 0);
        rig.write(index("live", "{}", lowest), delete("withdrawn", lowest), delete("deleted", external(1)));
        for (String id : List.of("live", "deleted"))
            assertThat(rig.write(index(id, "{}", initial))).as(id).containsExactly("conflict");
        for (String id : List.of("withdrawn", "new"))
            assertThat(rig.write(index(id, "{}", initial)).getFirst()).as(id).startsWith("CREATED v5");
    }

    @Test
    void aLongerSettingKeepsThoseThatHaveNotExpiredAndRevivesNoOther() {
        each(3_000, i -> delete("old-" + i, external(9)));
        rig.pass(HOUR);
        each(3_000, i -> delete("new-" + i, external(9)));
        rig.pass(HOUR);
        rig.catalog.replaceSettings("{\"gc_deletes\": \"7d\"}");
        rig.pass(100 * HOUR);
        assertThat(each(3_000, i -> index("new-" + i, "{}", external(5)))).containsOnly("conflict");
        assertThat(each(3_000, i -> index("old-" + i, "{}", external(5)))).doesNotContain("conflict");
    }

    @Test
    void aRebuildHoldsThoseThatHaveExpiredThroughAFailover() throws IOException {
        Rebuild rebuild = Rebuild.begun(1, "u1", "other", "{}");
        rig.catalog.update(catalog -> catalog.with(rebuild)).join();
        each(10_000, i -> delete("old-" + i, external(9)));
        rig.pass(3 * HOUR);
        rig.publish();
        each(10_000, i -> delete("new-" + i, external(9)));
        rig.failOver();
        rig.pass(1);
        assertThat(rig.write(index("old-1", "{}", external(5))).getFirst()).startsWith("CREATED v5");
        for (long start : new long[] {-1, 9_000, 19_990}) {
            SortedMap<Long, ChangeScan.Mark> read = new TreeMap<>();
            for (var more = rig.primary.markers().after(start);
                    !more.isEmpty();
                    more = rig.primary.markers().after(read.lastKey()))
                more.forEach(mark -> read.put(mark.seqNo(), mark));
            assertThat(read.values())
                    .hasSize((int) (19_999 - start))
                    .allMatch(mark -> (mark.shown() != null) == mark.key().id().startsWith("new"));
        }
        rig.catalog.update(catalog -> catalog.without(rebuild)).join();
        rig.pass(3 * HOUR);
        assertThat(rig.primary.markers().after(-1)).isEmpty();
    }

    /** Ids of "Aa" and "BB" all have one hash. */
    @Test
    void aDocumentOrALaterMarkerOutranksOneThatIsInAFile() throws IOException {
        Random random = new Random(1);
        Map<String, Integer> versions = new HashMap<>();
        for (int round = 0; round < 40; round++) {
            List<Operation> batch = new ArrayList<>();
            List<Boolean> newer = new ArrayList<>();
            for (int i = 0; i < 1_000; i++) {
                String id = Integer.toBinaryString(random.nextInt(4_096))
                        .replace("0", "Aa")
                        .replace("1", "BB");
                int version = round + random.nextInt(20);
                newer.add(version > versions.getOrDefault(id, -1));
                versions.merge(id, version, Math::max);
                batch.add(random.nextInt(4) == 0 ? index(id, "{}", external(version)) : delete(id, external(version)));
            }
            assertThat(rig.write(batch.toArray(Operation[]::new)).stream().map(result -> !result.equals("conflict")))
                    .isEqualTo(newer);
            if (round % 3 == 0) rig.publish();
            if (round % 7 == 0) rig.failOver();
        }
        assertThat(rig.publish().files()).anyMatch(file -> SegmentFiles.holdsMarkers(file.name()));
    }

    private List<String> each(int count, IntFunction<Operation> operation) {
        List<String> results = new ArrayList<>();
        for (int from = 0; from < count; from += 1_000)
            results.addAll(rig.write(
                    IntStream.range(from, from + 1_000).mapToObj(operation).toArray(Operation[]::new)));
        return results;
    }
}
