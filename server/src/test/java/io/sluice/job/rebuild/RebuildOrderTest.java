package io.sluice.job.rebuild;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.indices.metadata.Blueprint;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.IndexSettings;
import io.sluice.indices.metadata.PassedSettings;
import io.sluice.json.Json;
import io.sluice.mapping.analysis.Edition;
import io.sluice.write.rebuild.RebuildIndices;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The definition that a rebuild's target gets from its source. */
final class RebuildOrderTest {
    private static final String ANALYSIS = "{'analysis':{'analyzer':{'own':{'tokenizer':'standard'}}}}";

    private static final String SYNONYMS = "{'analysis':{'filter':{'own':{'type':'synonym','synonyms':['a, b']}}}}";

    /** Release 0.1.0 took this {@code copy_to}, and a new mapping may not have it. */
    private static final IndexMetadata OLD = new IndexMetadata(
            "old",
            "u1",
            0,
            1,
            0,
            1000,
            json(ANALYSIS),
            json(
                    "{'properties':{'a':{'type':'text','copy_to':'b.raw'},'b':{'type':'text','fields':{'raw':{'type':'keyword'}}}}}"),
            1,
            Json.object());

    private static IndexMetadata target(String body) {
        return new RebuildOrder(RebuildOrder.Kind.REBUILD, "old", "u1", "new", "u2", json(body))
                .successorOf(OLD, Blueprint.read(json(body)));
    }

    private static Catalog rebuilding(String body) {
        return new Catalog("cluster", 1, new TreeMap<>(), List.of())
                .with(OLD)
                .with(target(body))
                .with(Rebuild.begun(7, "u1", "u2", "{}"));
    }

    private static Catalog changed(Catalog before, String settings) {
        IndexMetadata source =
                IndexSettings.parse(json(settings)).update(before.byUuid("u1").withClosed(true), false);
        return PassedSettings.afterChange(before, before.with(source.withClosed(false)));
    }

    private static Edition editionOfTarget(String settings, String mappings, String body) {
        var source = new IndexMetadata("old", "u1", 0, 1, 0, 1000, json(settings), json(mappings), 1, Json.object());
        return Edition.of(new RebuildOrder(RebuildOrder.Kind.REBUILD, "old", "u1", "new", "u2", json(body))
                .successorOf(source, Blueprint.read(json(body)))
                .settings());
    }

    @Test
    void whatIsInheritedIsReadAsInTheSource() {
        for (String analysis :
                List.of(SYNONYMS, "{'analysis':{'filter':{'own':{'type':'pattern_replace','pattern':'\\\\Ga'}}}}")) {
            assertThat(editionOfTarget(analysis, "{}", "{'settings':{'number_of_shards':2}}"))
                    .isEqualTo(Edition.BEFORE_0_3);
            assertThat(editionOfTarget(analysis, "{}", "{'mappings':{}}")).isEqualTo(Edition.BEFORE_0_3);
            assertThat(editionOfTarget(analysis, "{}", "{'mappings':{},'settings':" + analysis + "}"))
                    .isEqualTo(Edition.NEWEST);
        }
        String dates = "{'properties':{'day':{'type':'date','format':'yyyy-MM-DD'}}}";
        assertThat(editionOfTarget("{}", dates, "{}")).isEqualTo(Edition.BEFORE_0_3);
        assertThat(editionOfTarget("{}", dates, "{'mappings':" + dates + "}")).isEqualTo(Edition.NEWEST);
    }

    @Test
    void anOldIndexGetsNewerTypesByARebuildOrIsToldWhatStandsInTheWay() {
        String body = "{'mappings':{'properties':{'a':{'type':'search_as_you_type'}}}}";
        assertThat(Edition.of(target("{}").settings())).isEqualTo(Edition.NEWEST);
        assertThat(Edition.of(target(body).settings())).isEqualTo(Edition.NEWEST);
        assertThatThrownBy(() -> editionOfTarget(SYNONYMS, "{}", body))
                .hasMessageContainingAll("index.analysis.filter.own.synonyms", "in the rebuild's body");
    }

    @Test
    void theSettingsDifferFromTheSourcesOnlyInWhatWasAskedFor() {
        List<String> changes = List.of(
                "blocks.write true",
                "blocks.write false",
                "blocks.read_only true",
                "number_of_replicas 2",
                "gc_deletes 1h",
                "history.retention 1d",
                "snapshot.interval 1d",
                "refresh_interval 5s",
                "max_result_window 5",
                "analysis.analyzer.other.tokenizer keyword",
                "analysis.analyzer.own.filter lowercase");
        List<String> asked = List.of("index.number_of_shards", "index.refresh_interval");
        Catalog catalog = rebuilding("{'settings':{'number_of_shards':2,'refresh_interval':'30s'}}");
        Random random = new Random(1);
        for (int step = 0; step < 200; step++) {
            String[] change = changes.get(random.nextInt(changes.size())).split(" ", -1);
            catalog = changed(
                    catalog, "{'" + change[0] + "':" + (random.nextBoolean() ? "'" + change[1] + "'}" : "null}"));
            assertThat(IndexSettings.of(catalog.byUuid("u2")).filter(name -> !asked.contains(name)))
                    .isEqualTo(IndexSettings.of(catalog.byUuid("u1")).filter(name -> !asked.contains(name)));
            assertThat(catalog.byUuid("u2").refreshMillis()).isEqualTo(30_000);
        }
    }

    @Test
    void aSettingThatWasAskedForStaysEvenIfTheSourceHadTheSame() {
        Catalog catalog = rebuilding("{'settings':{'refresh_interval':'1s'}}");
        assertThat(changed(catalog, "{'refresh_interval':'-1'}").byUuid("u2").refreshMillis())
                .isEqualTo(1_000);
    }

    @Test
    void aTargetThatStaysUnfinishedIsClosedEvenIfItHasAnAlias() {
        Catalog catalog = rebuilding("{}").with(target("{}").withAliases(json("{'trial':{}}")));
        assertThat(Rebuild.cancelled(catalog, 7).byUuid("u2").closed()).isTrue();
        assertThat(CatalogEditor.withDeleted(catalog, OLD).byUuid("u2").closed())
                .isTrue();
    }

    @Test
    void onlyATargetThatBeganOpenCanBeOpenedWhileItIsFilled() {
        IndexMetadata closed = target("{}").withClosed(true);
        Catalog catalog = rebuilding("{}").with(closed);
        RebuildOrder.requireMayOpen(closed, catalog.with(catalog.job(7).withCreated(target("{}"))));
        assertThatThrownBy(() -> RebuildOrder.requireMayOpen(
                        closed, catalog.with(catalog.job(7).withCreated(closed))))
                .hasMessageContaining("still being filled");
    }

    @Test
    void aChangeThatTheTargetCannotTakeIsRefused() {
        Catalog catalog = rebuilding("{'mappings':{'properties':{'a':{'type':'text','analyzer':'own'}}}}");
        assertThatThrownBy(() -> changed(catalog, "{'analysis.analyzer.own.tokenizer':null}"))
                .hasMessageContainingAll("[new], which cannot take", "own");
    }

    private static Catalog switchedWithFilterOn(String name, String ownAliases) {
        Catalog catalog = new Catalog("cluster", 1, new TreeMap<>(), List.of())
                .with(OLD.withAliases(json("{'items':{},'shop':{'filter':{'term':{'_index':'" + name + "'}}}}")))
                .with(target("{}"))
                .with(Rebuild.begun(7, "u1", "u2", json(ownAliases).toString()));
        return RebuildOrder.finish(catalog, RebuildIndices.of(catalog, 7), true);
    }

    @Test
    void anAliasMovesOnlyIfItsFilterMeansTheSameUnderTheNewName() {
        for (String name : List.of("old", "o*", "new"))
            assertThatThrownBy(() -> switchedWithFilterOn(name, "{}")).hasMessageContaining("filter of alias [shop]");
        for (String name : List.of("items", "*", "other"))
            assertThat(switchedWithFilterOn(name, "{}").byUuid("u2").aliases().has("shop"))
                    .isTrue();
        assertThat(switchedWithFilterOn("old", "{'shop':{}}")
                        .byUuid("u2")
                        .aliases()
                        .has("shop"))
                .isTrue();
    }
}
