package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.write.Operations;
import io.sluice.write.WriteCondition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.SequencedSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeScanTest {
    @Test
    void shortScansMeetEachDocumentOnceInTheOrderOfItsLastWrite(@TempDir Path folder) throws IOException {
        SequencedSet<String> expected = new LinkedHashSet<>();
        List<String> read = new ArrayList<>();
        Random random = new Random(1);
        try (ShardRig rig = new ShardRig(
                folder,
                "{'properties':{'offers':{'type':'nested','properties':{'price':{'type':'long'}}}}}",
                64 << 20)) {
            for (int write = 1; write <= 300; write++) {
                String id = "" + random.nextInt(100);
                expected.addLast(id);
                rig.write(Operations.index(
                        id, "{\"offers\":[{\"price\":1},{\"price\":" + write + "}]}", WriteCondition.NONE));
                if (write % 50 == 0) rig.publish();
            }
            for (long cursor = -1; cursor < rig.primary.maxSeqNo(); ) {
                try (ChangeScan scan = new ChangeScan(rig.storage.acquire(), cursor, List.of(), Long.MAX_VALUE, 7)) {
                    do {
                        ChangeRun run = scan.next(new ChangeRun.Size(3, Long.MAX_VALUE));
                        run.changes().forEach(change -> read.add(change.key().id()));
                        assertThat(run.left()).isEqualTo(expected.size() - read.size());
                        cursor = run.throughSeqNo();
                    } while (!scan.isOver());
                }
            }
        }
        assertThat(read).containsExactlyElementsOf(expected);
    }

    /** The target would refuse it for ever. */
    @Test
    void noRunIsOlderThanARetryThatWasSentBeforeIt(@TempDir Path folder) throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{}", 64 << 20);
                ShardChanges changes = rig.queue.changes()) {
            var one = new ChangeRun.Size(1, Long.MAX_VALUE);
            rig.write(Operations.index("refused", "{}"), Operations.index("next", "{}"));
            rig.publish();
            changes.open();
            long cursor = changes.publishedAfter(-1, one).throughSeqNo();
            rig.write(Operations.index("later", "{}"));
            rig.publish();
            ChangeRun retry = changes.latestOf(List.of("refused"), cursor, one);
            assertThat(changes.publishedAfter(cursor, one).asOfSeqNo()).isEqualTo(retry.asOfSeqNo());
        }
    }
}
