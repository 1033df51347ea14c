package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.StringHelper;
import org.junit.jupiter.api.Test;

final class SegmentIdsTest {
    @Test
    void eachRunHasTheSameIds() {
        assertThat(idsOfARun()).hasSize(3).doesNotHaveDuplicates().isEqualTo(idsOfARun());
    }

    private static List<String> idsOfARun() {
        World world = new World(1);
        var threads = new SimThreads().schedulerOf(new SimFibers(world)).threads("writer");
        List<String> ids = new ArrayList<>();
        for (int i = 0; i < 3; i++)
            threads.newThread(() -> ids.add(StringHelper.idToString(StringHelper.randomId())))
                    .start();
        world.runFor(1_000);
        return ids;
    }
}
