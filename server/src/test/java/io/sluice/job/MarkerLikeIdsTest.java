package io.sluice.job;

import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.describe;
import static io.sluice.write.Operations.external;
import static io.sluice.write.Operations.get;
import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.Formats;
import io.sluice.write.Operation;
import io.sluice.write.Routing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ids that spell the names of a rebuild's markers for the id {@code lamp} are ids like any other. */
class MarkerLikeIdsTest {
    @TempDir
    Path folder;

    /** The source has two shards, and is rebuilt into one. */
    private static List<String> markerLikeIds() {
        List<String> ids = new ArrayList<>();
        String carried = "\uFFFF\0" + "2/1024 " + Routing.shardOf(2, "lamp") + " ";
        for (String prefix : List.of("\uFFFF\1", "\uFFFF\3", "\uFFFF\2\uFFFF\1", carried, carried + "\uFFFF\1"))
            ids.add(prefix + "lamp");
        return ids;
    }

    private static String send(RebuiltShop shop, Operation operation) {
        return describe(shop.send(shop.present().uuid(), operation));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    @AtFeatureLevel(2)
    void theirDeletesFollowARebuildAndStopOnlyTheirOwnOlderWrites(int level) throws IOException {
        Formats.learnOfLevel(level);
        try (var shop = new RebuiltShop(folder, 2, "1h")) {
            for (String id : markerLikeIds()) send(shop, index(id, "{'n':1}", external(5)));
            shop.beginRebuild(1);
            var _ = shop.catchUp();
            for (String id : markerLikeIds()) send(shop, delete(id, external(9)));
            shop.switchOver();

            for (String id : markerLikeIds()) {
                assertThat(send(shop, get(id))).isEqualTo("missing");
                assertThat(send(shop, index(id, "{}", external(8)))).isEqualTo("conflict");
            }
            assertThat(send(shop, index("lamp", "{}", external(2)))).startsWith("CREATED");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    @AtFeatureLevel(2)
    void markersOfAnotherIdLeaveTheirDocumentsAlone(int level) throws IOException {
        Formats.learnOfLevel(level);
        try (var shop = new RebuiltShop(folder, 2, "1h")) {
            for (String id : markerLikeIds()) send(shop, index(id, "{'n':1}"));
            send(shop, delete("lamp", external(3)));
            shop.beginRebuild(1);
            var _ = shop.catchUp();
            shop.change(
                    "items-2",
                    index -> index.withMappings(index.mappings().deepCopy().put("dynamic", "strict")));
            send(shop, index("lamp", "{'unfit':'text'}", external(7)));
            shop.switchOver(true);

            for (String id : markerLikeIds()) assertThat(send(shop, get(id))).startsWith("v1 ");
            assertThat(send(shop, index("lamp", "{}", external(6)))).isEqualTo("conflict");
        }
    }
}
