package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.WriteCondition;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** During a rebuild to fewer shards an id is deleted, and written again at that version with a field that the target refuses. */
@Timeout(120)
final class LeftOutInMergedShardsTest {
    @TempDir
    Path folder;

    @Test
    void theMendedDocumentIsTaken() throws IOException {
        assertThat(mendAfterTheSwitch(false)).startsWith("CREATED v10");
    }

    /** A known issue: it should be taken. In such a target the delete's marker may be another shard's, so it is not lowered. */
    @Test
    void theEarlierDeleteWinsIfTheRebuildBeganAtFeatureLevelOne() throws IOException {
        assertThat(mendAfterTheSwitch(true)).isEqualTo("conflict");
    }

    private String mendAfterTheSwitch(boolean beganAtLevelOne) throws IOException {
        try (var shop = new RebuiltShop(folder, 2, "1d")) {
            if (beganAtLevelOne) shop.beginRebuildAsLevelOneDid(1);
            else shop.beginRebuild(1);
            shop.change(
                    "items-2",
                    index -> index.withMappings(index.mappings().deepCopy().put("dynamic", "strict")));
            send(shop, Operations.delete("lamp", Operations.external(10)));
            var _ = shop.catchUp();
            var sameVersion = new WriteCondition(WriteCondition.Kind.EXTERNAL_GTE, 10, 0);
            assertThat(send(shop, Operations.index("lamp", "{'unmapped':1}", sameVersion)))
                    .startsWith("CREATED v10");
            shop.switchOver(true);

            assertThat(send(shop, Operations.get("lamp"))).isEqualTo("missing");
            assertThat(send(shop, Operations.index("lamp", "{}", Operations.external(9))))
                    .isEqualTo("conflict");
            return send(shop, Operations.index("lamp", "{}", Operations.external(10)));
        }
    }

    private static String send(RebuiltShop shop, Operation operation) {
        return Operations.describe(shop.send(shop.present().name(), operation));
    }
}
