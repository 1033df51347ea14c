package io.sluice.write.primary;

import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryClaim;
import io.sluice.shard.Primary;
import io.sluice.write.Operation;
import io.sluice.write.PublishedMatches;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A primary that cannot publish answers nothing from its last checkpoint, as its copies answer no search. */
class OverdueCheckpointTest {
    private static final ShardReply REFUSED = new ShardReply.Refused("it cannot publish");

    private ShardRig rig;

    @BeforeEach
    void fallBehind(@TempDir Path folder) throws IOException {
        rig = new ShardRig(folder, "{'properties':{'n':{'type':'long'}}}", 1 << 30);
        rig.write(index("lamp", "{'n':1}"));
        rig.publish();
        rig.write(index("lamp", "{'n':2}"));
        rig.link.cannotPublish = true;
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    @Test
    void aJobChoosesItsMatchesOnlyOnceTheShardHasPublished() throws IOException {
        assertThat(find()).isEqualTo(REFUSED);
        rig.publish();
        rig.link.cannotPublish = false;
        assertThat(((ShardReply.Chosen) find()).page().documents()).hasSize(1);
    }

    @Test
    void nothingReadsTheOldCheckpointWhileThisNodeHasYetToOpenTheNew() throws IOException {
        rig.pass(15_000);
        long begun = rig.nowMillis;
        rig.pass(5_000);
        Primary.Capture capture = rig.primary.capture();
        rig.primary.onPublishing();
        rig.link.cannotPublish = false;

        assertThat(List.of(find(false, begun), find(true, begun), get(false))).containsOnly(new ShardReply.NotHere());
        capture.release().run();
    }

    @Test
    void aDeletionThatHasWaitedTakesAllThatWasWrittenBeforeItAndNothingLater() throws IOException {
        rig.pass(9_000);
        Primary.Capture stuck = rig.primary.capture();
        rig.write(index("desk", "{'n':2}"));
        rig.pass(6_000);
        long begun = rig.nowMillis;
        rig.pass(5_000);
        rig.primary.onPublishing();
        stuck.release().run();
        rig.publish();
        rig.link.cannotPublish = false;
        rig.write(index("later", "{'n':2}"));
        rig.publish();

        ShardReply.Chosen chosen = (ShardReply.Chosen) find(true, begun);
        assertThat(chosen.matches().toArray()).containsExactly(1, 2);
        assertThat(chosen.isOlderThan(5_000)).isTrue();
    }

    @Test
    void onlyARealtimeGetIsAnswered() {
        assertThat(get(false)).isEqualTo(REFUSED);
        assertThat(get(true)).isInstanceOf(ShardReply.Done.class);
    }

    @Test
    void aDeposedPrimaryLeavesTheGetToItsSuccessor() {
        rig.link.seal();
        assertThat(get(false)).isEqualTo(new ShardReply.NotHere());
    }

    private ShardReply find() throws IOException {
        return find(true, Long.MAX_VALUE);
    }

    private ShardReply find(boolean forDeletion, long begunMillis) throws IOException {
        var newest = new PublishedMatches.OfQuery(
                new PublishedMatches.Paging(0, 10), "{\"term\":{\"n\":2}}", null, 0, forDeletion);
        return rig.primary
                .requests()
                .find(0, new ShardRequest.Find(1, newest), begunMillis, MemoryClaim.uncounted())
                .join();
    }

    private ShardReply get(boolean realtime) {
        var get = new Operation("lamp", null, WriteCondition.NONE, new Operation.Get(realtime));
        return rig.send(new ShardRequest.Reads(List.of(get)), false).join();
    }
}
