package io.sluice.catalog;

import static io.sluice.catalog.CatalogRules.WITH_ANY_SHARDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.schema.Records;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChangeBatchTest {
    private final ChangeBatch batch = new ChangeBatch(1 << 20);

    @Test
    void textThatWouldBeReadBackChangedIsRefusedAlone() {
        ObjectNode half = Json.object().put("pattern", "\ud83d[\ude00-\ude4f]");
        ObjectNode whole = Json.object().put("pattern", "\ud83d\ude00");
        List<CompletableFuture<CatalogDelta>> refused = List.of(
                create("settings", half, whole, whole),
                create("mappings", whole, half, whole),
                create("aliases", whole, whole, Json.object().set("a", half)));
        var _ = create("fine", whole, whole, Json.object().set("a", whole));

        Catalog empty = Catalog.empty(new Random(1));
        Catalog stored = batch.applyTo(empty, WITH_ANY_SHARDS);
        batch.onStored(CatalogDelta.between(empty, stored));

        assertThat(stored.indices()).containsOnlyKeys("fine");
        for (var outcome : refused) assertThatThrownBy(outcome::join).hasMessageContaining("unpaired surrogate");
    }

    @Test
    void suchTextOfAnEarlierReleaseIsKeptAndStopsNoChange() {
        ObjectNode half = Json.object().put("rule", "\\\ud83d=>\ud83d\ude00\ude00");
        var old = new IndexMetadata(
                "a", "ua", 0, 1, 0, 1_000, half, half, 1, Json.object().set("b", half));
        IndexMetadata read = Records.fromBytes(Records.toBytes(old), IndexMetadata.class);
        assertThat(List.of(read.settings(), read.mappings(), read.aliases().path("b")))
                .containsOnly(half);

        var _ = batch.add(catalog -> catalog.with(read.withClosed(true)));
        restore(read.copy("c", "uc", 0));
        Catalog stored = batch.applyTo(Catalog.empty(new Random(1)).with(read), WITH_ANY_SHARDS);
        assertThat(stored.indices()).containsOnlyKeys("a", "c");
        assertThat(stored.indices().get("a").closed()).isTrue();
    }

    @Test
    void aRestoreHasAllTheRoomThatItsIndexCouldHaveHad() {
        ObjectNode large = Json.object().put("_meta", "x".repeat(100_000));
        for (String name : List.of("a", "b", "c", "d"))
            restore(new IndexMetadata(name, "u" + name, 0, 1, 0, 1_000, Json.object(), large, 1, Json.object()));

        assertThat(batch.applyTo(Catalog.empty(new Random(1)), WITH_ANY_SHARDS).indices())
                .containsOnlyKeys("a", "b", "c");
    }

    @Test
    void definitionsCannotOutgrowTheHeap() {
        ObjectNode large = Json.object().put("_meta", "x".repeat(100_000));
        for (String name : List.of("a", "b")) {
            var _ = create(name, Json.object(), large, Json.object());
        }
        var third = create("c", Json.object(), large, Json.object());

        Catalog empty = Catalog.empty(new Random(1));
        Catalog stored = batch.applyTo(empty, WITH_ANY_SHARDS);
        batch.onStored(CatalogDelta.between(empty, stored));

        assertThat(stored.indices()).containsOnlyKeys("a", "b");
        assertThatThrownBy(third::join).hasMessageContaining("Delete some indices");
    }

    @Test
    void norCanTheFiltersOfAliases() {
        ObjectNode aliases = Json.object();
        ArrayNode sellers = aliases.withArray("/sellers/filter/terms/seller");
        for (int n = 0; n < 500; n++) sellers.add("seller" + n);
        var _ = create("a", Json.object(), Json.object(), aliases);
        var second = create("b", Json.object(), Json.object(), aliases);

        Catalog empty = Catalog.empty(new Random(1));
        Catalog stored = batch.applyTo(empty, WITH_ANY_SHARDS);
        batch.onStored(CatalogDelta.between(empty, stored));

        assertThat(stored.indices()).containsOnlyKeys("a");
        assertThatThrownBy(second::join).hasMessageContaining("mappings and aliases");
    }

    @Test
    void norCanSmallChangesAddUpWithoutEnd() {
        var _ = create("a", Json.object(), Json.object(), Json.object());
        for (int n = 0; n < 1_000; n++) {
            String alias = "alias" + n;
            var _ = batch.add(old -> {
                IndexMetadata index = old.indices().get("a");
                return old.with(index.withAliases(index.aliases().deepCopy().set(alias, Json.object())));
            });
        }
        var _ = batch.add(old -> old.with(old.indices().get("a").withClosed(true)));

        IndexMetadata stored = batch.applyTo(Catalog.empty(new Random(1)), WITH_ANY_SHARDS)
                .indices()
                .get("a");
        assertThat(stored.aliases().size()).isBetween(400, 500);
        assertThat(stored.closed()).isTrue();
    }

    @Test
    void norSmallChangesOfAMapping() {
        var _ = create("a", Json.object(), Json.object(), Json.object());
        for (int n = 0; n < 400; n++) {
            String key = n + "x".repeat(1_000);
            var _ = batch.add(old -> {
                IndexMetadata index = old.indices().get("a");
                return old.with(index.withMappings(index.mappings().deepCopy().put(key, 1)));
            });
        }
        var _ = batch.add(old -> old.with(old.indices().get("a").withClosed(true)));

        IndexMetadata stored = batch.applyTo(Catalog.empty(new Random(1)), WITH_ANY_SHARDS)
                .indices()
                .get("a");
        assertThat(stored.definition().heapBytes()).isBetween(1L << 18, (1L << 20) / 16 * 5 + 1_000);
        assertThat(stored.closed()).isTrue();
    }

    private void restore(IndexMetadata index) {
        var _ = batch.add(old ->
                old.with(index).with(old.holds().with(new RetentionHolds.Loan(index.uuid(), List.of("u")))));
    }

    private CompletableFuture<CatalogDelta> create(
            String name, ObjectNode settings, ObjectNode mappings, ObjectNode aliases) {
        return batch.add(
                old -> old.with(new IndexMetadata(name, "u" + name, 0, 1, 0, 1_000, settings, mappings, 1, aliases)));
    }
}
