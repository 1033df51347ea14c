package io.sluice.write.primary;

import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryClaim;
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
        var newest = new PublishedMatches.OfQuery("{\"term\":{\"n\":2}}", null, 0);
        return rig.primary
                .requests()
                .find(0, new ShardRequest.Find(1, newest), Long.MAX_VALUE, MemoryClaim.uncounted())
                .join();
    }

    private ShardReply get(boolean realtime) {
        var get = new Operation("lamp", null, WriteCondition.NONE, new Operation.Get(realtime));
        return rig.send(new ShardRequest.Reads(List.of(get)), false).join();
    }
}
