package io.sluice.write.primary;

import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryClaim;
import io.sluice.write.Document;
import io.sluice.write.PublishedMatches;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NearestThroughAliasTest {
    @Test
    void aJobFindsTheNearestAmongWhatItsAliasShows(@TempDir Path folder) throws IOException {
        try (var rig = new ShardRig(
                folder, "{'properties':{'n':{'type':'long'},'v':{'type':'knn_vector','dimension':2}}}", 1 << 30)) {
            rig.write(
                    index("hidden", "{'n':0,'v':[0,0]}"),
                    index("shown", "{'n':1,'v':[1,0]}"),
                    index("far", "{'n':1,'v':[2,0]}"));
            rig.publish();
            var nearest = new PublishedMatches.OfQuery(
                    new PublishedMatches.Paging(1, 9),
                    "{\"knn\":{\"v\":{\"vector\":[0,0],\"k\":1}}}",
                    "{\"term\":{\"n\":1}}",
                    0,
                    false);
            var chosen = (ShardReply.Chosen) rig.primary
                    .requests()
                    .find(0, new ShardRequest.Find(1, nearest), Long.MAX_VALUE, MemoryClaim.uncounted())
                    .join();
            assertThat(chosen.page().documents()).extracting(Document::id).containsExactly("shown");
        }
    }
}
