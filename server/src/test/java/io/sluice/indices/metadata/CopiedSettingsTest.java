package io.sluice.indices.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopiedSettingsTest {
    @ParameterizedTest
    @ValueSource(strings = {"""
            {'index': {'replication': {'type': 'DOCUMENT'}, 'routing': {'allocation': {'initial_recovery': {'_id': 'node'}}},
              'number_of_shards': '2', 'routing_partition_size': '1', 'provided_name': 'shrunk', 'number_of_replicas': '1',
              'resize': {'source': {'name': 'wide', 'uuid': 'other'}}, 'creation_date': '1799411869439', 'uuid': 'old',
              'version': {'created': '137267827', 'upgraded': '137267827'}}}""", """
            {'index.replication.type': 'DOCUMENT', 'index.routing.allocation.initial_recovery._id': null,
              'index.number_of_shards': '2', 'index.routing_partition_size': '1', 'index.history.uuid': 'restored',
              'index.verified_before_close': 'true', 'index.uuid': 'old', 'index.version.created': '137267827'}"""})
    void aCopyKeepsNothingThatDescribesItsOriginal(String shown) {
        IndexMetadata index = create(shown, "{}");
        assertThat(index.writeRefusal()).isNull();
        assertThat(index.shards()).isEqualTo(2);
        assertThat(IndexSettings.of(index).values())
                .containsOnlyKeys(
                        "number_of_shards", "number_of_replicas", "replication.type", "routing_partition_size");
    }

    @Test
    void hintsAreShownSoThatTheyCanBeCopiedAgain() {
        IndexSettings shown = IndexSettings.of(create("""
                {'codec': 'zstd', 'codec.compression_level': 4, 'merge.policy': 'tiered', 'merge.policy.floor_segment': '2mb',
                  'merge.scheduler.max_thread_count': 1, 'translog.durability': 'async', 'requests.cache.enable': true,
                  'similarity.default.type': 'BM25', 'routing.allocation.require._name': 'n1', 'auto_expand_replicas': '0-1'}""", "{}"));
        assertThat(shown.values()).hasSize(12);
        HintMistakes.refuse(shown);
        for (boolean flat : new boolean[] {false, true})
            assertThat(IndexSettings.parse(shown.toJson(flat))).isEqualTo(shown);
    }

    @ParameterizedTest
    @CsvSource({
        "routing_partition_size, 2",
        "similarity.default, DFR",
        "default_pipeline, enrich",
        "blocks.read, true",
        "store.type, remote_snapshot",
        "requests.cache.enable, perhaps",
        "number_of_shard, 2"
    })
    void whatWouldChangeAnAnswerOrIsAMistakeIsRefusedByName(String name, String value) {
        assertThatThrownBy(() -> create("{'" + name + "': '" + value + "'}", "{}"))
                .hasMessageContaining("index." + name);
    }

    @ParameterizedTest
    @CsvSource({"merge.policy.segmnts_per_tier, 5", "merge.policy.segments_per_tier, many", "translog.retention.age, 12"
    })
    void aSlipInAFamilyOfHintsIsRefusedInARequestButNotOnceItIsStored(String name, String value) {
        IndexSettings stored = IndexSettings.of(create("{'" + name + "': '" + value + "'}", "{}"));
        assertThatThrownBy(() -> HintMistakes.refuse(stored)).hasMessageContaining("index." + name);
        HintMistakes.refuse(IndexSettings.parse(json("{'" + name + "': null, 'merge.policy.of_a_later_release': 1}")));
    }

    @Test
    void anIndexIsNotClosedByItsSettings() {
        assertThatThrownBy(() -> IndexSettings.parse(json("{'verified_before_close': true}"))
                        .update(create("{}", "{}"), false))
                .hasMessageContaining("non dynamic");
    }

    @Test
    void theBlockOfAFullDiskRefusesWrites() {
        assertThat(create("{'blocks.read_only_allow_delete': true}", "{}").writeRefusal())
                .hasMessageContaining("read_only_allow_delete");
    }

    @Test
    void aTemplateForAnUnsupportedTypeRefusesOnlyTheDocumentsThatNeedIt() {
        IndexMetadata index = create(
                "{'analysis.analyzer.default': {'tokenizer': 'standard', 'language': 'english'}}",
                "{'dynamic_templates': [{'areas': {'match': 'area', 'mapping': {'type': 'xy_shape'}}}]}");
        Schema schema = Schema.of(index.settings(), index.mappings());
        DocumentParser.parse(schema, "1", Json.toBytes(json("{'title': 'lamp'}")));
        for (String area : new String[] {"'POINT (1 2)'", "{'type': 'point', 'coordinates': [1, 2]}"})
            assertThatThrownBy(() -> DocumentParser.parse(schema, "1", Json.toBytes(json("{'area': " + area + "}"))))
                    .hasMessageContaining("xy_shape");
    }

    private static IndexMetadata create(String settings, String mappings) {
        return IndexSettings.parse(json(settings)).newIndex("items", "uuid", 0, json(mappings));
    }

    private static ObjectNode json(String singleQuoted) {
        return (ObjectNode) RawJson.of(singleQuoted.replace('\'', '"')).tree();
    }
}
