package io.sluice.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.id.ShardId;
import io.sluice.id.Token;
import io.sluice.indices.IndexTarget;
import io.sluice.json.Json;
import io.sluice.shard.Freshness;
import io.sluice.write.FirstSeqNo;
import io.sluice.write.Lineage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Items-1 was rebuilt twice at feature level 1, and then once at level 2. An index's uuid is its name. */
final class SwitchedTokensTest {
    private static final long ACCEPTED_MILLIS = 300_000;

    private static IndexMetadata index(String name) {
        return new IndexMetadata(name, name, 0, 1, 0, 1000, Json.object(), Json.object(), 1, Json.object());
    }

    @ParameterizedTest
    @CsvSource({
        "items-1, items-2, true",
        "items-1, items-3, true",
        "items-1, items-4, true",
        "deleted, items-2, true",
        "items-2, items-2, false",
        "items-4, items-4, false",
        "deleted, items-1, false"
    })
    void aTokenNeedsAFreshCopyOnlyOfAnIndexThatMayHaveReplacedItsOwn(String written, String searched, boolean fresh) {
        IndexMetadata first = index("items-1");
        IndexMetadata second = FirstSeqNo.beyond(first, index("items-2"));
        IndexMetadata third = FirstSeqNo.beyond(second, index("items-3"));
        Catalog catalog = new Catalog("cluster", 1, new TreeMap<>(), List.of())
                .with(first)
                .with(second)
                .with(third)
                .with(Lineage.descend(third, FirstSeqNo.beyond(third, index("items-4"))));
        Token token = Token.of(Map.of(new ShardId(written, 0), 7L));
        List<IndexTarget> targets = List.of(new IndexTarget(catalog.byUuid(searched), List.of()));
        assertThat(SwitchedTokens.maxAgeMillis(
                        ACCEPTED_MILLIS, token, targets.stream().map(IndexTarget::index), catalog))
                .isEqualTo(fresh ? Freshness.LIMIT_MILLIS : ACCEPTED_MILLIS);
    }
}
