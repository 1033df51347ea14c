package io.sluice.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Makes random changes to a table and to a plain map. */
final class IndexTableTest {
    private static final List<String> ALIASES = List.of("all", "eu", "us");

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 60})
    void itAnswersAsASearchOfAllIndicesWould(int names) {
        IndexTable table = IndexTable.of(List.of());
        SortedMap<String, IndexMetadata> plain = new TreeMap<>();
        for (int step = 0; step < 300; step++) {
            List<IndexMetadata> changed = Stream.generate(() -> index(random.nextInt(names)))
                    .limit(random.nextInt(4))
                    .toList();
            List<String> removed = random.ints(random.nextInt(2), 0, names)
                    .mapToObj(n -> "shop-" + n)
                    .toList();
            IndexTable before = table;
            SortedMap<String, IndexMetadata> plainBefore = new TreeMap<>(plain);

            table = table.with(changed, removed);
            plain.keySet().removeAll(removed);
            changed.forEach(index -> plain.put(index.name(), index));

            assertAlike(table, plain, names);
            assertAlike(before, plainBefore, names);
            assertThat(table.notIn(before)).isEqualTo(notIn(plain, plainBefore));
            assertThat(before.notIn(table)).isEqualTo(notIn(plainBefore, plain));
        }
    }

    private static void assertAlike(IndexTable table, SortedMap<String, IndexMetadata> plain, int names) {
        List<IndexMetadata> all = List.copyOf(plain.values());
        assertThat(table).isEqualTo(plain).isEqualTo(IndexTable.of(all)).hasSameHashCodeAs(plain);
        assertThat(table.values()).isEqualTo(all);
        assertThat(table.subMap("shop-1", "shop-3")).isEqualTo(plain.subMap("shop-1", "shop-3"));
        IntStream.range(0, 2 * names)
                .mapToObj(number -> "u" + number)
                .forEach(uuid -> assertThat(table.byUuid(uuid))
                        .isSameAs(all.stream()
                                .filter(index -> index.uuid().equals(uuid))
                                .findAny()
                                .orElse(null)));
        for (String alias : ALIASES)
            assertThat(table.byAlias(alias))
                    .isEqualTo(all.stream()
                            .filter(index -> index.aliases().has(alias))
                            .toList());
        assertThat(table.aliasNames())
                .isEqualTo(ALIASES.stream()
                        .filter(alias -> !table.byAlias(alias).isEmpty())
                        .count());
        assertThat(table.totals())
                .isEqualTo(new IndexTable.Totals(
                        all.stream().mapToLong(IndexMetadata::shards).sum(),
                        all.stream().mapToInt(index -> index.aliases().size()).sum()));
        assertThat(table.damage())
                .isEqualTo(all.stream()
                        .map(index -> index.definition().damage())
                        .filter(Objects::nonNull)
                        .toList());
    }

    private static List<IndexMetadata> notIn(
            SortedMap<String, IndexMetadata> some, SortedMap<String, IndexMetadata> others) {
        return some.values().stream()
                .filter(index -> !others.containsValue(index))
                .toList();
    }

    /** Each name has two uuids, as if it were deleted and made again. */
    private IndexMetadata index(int number) {
        ObjectNode aliases = Json.object();
        ALIASES.stream().filter(_ -> random.nextInt(4) == 0).forEach(aliases::putObject);
        String uuid = "u" + (2 * number + random.nextInt(2));
        var index = new IndexMetadata(
                "shop-" + number, uuid, 0, 1 + random.nextInt(2), 1, 1_000, Json.object(), Json.object(), 1, aliases);
        return random.nextInt(20) == 0 ? index.with(index.definition().damaged(uuid + " is damaged")) : index;
    }
}
