package io.sluice.indices.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.Formats;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.SnapshotTimetable;
import io.sluice.json.Json;
import io.sluice.mapping.AnalyzeRequest;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.Edition;
import io.sluice.mapping.field.MappedField;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexSettingsTest {
    private static final String ANALYSIS = """
            {'analysis': {'analyzer': {'default': {'tokenizer': 'standard', 'filter': ['stop', 'same']}},
              'filter': {'same': {'type': 'synonym', 'lenient': 'true',
                'synonyms': ['sofa, couch, seat for two', 'telly, box of light => tv', 'mum => mother']}}}}""";

    @Test
    void aNewLenientFilterLeavesOutOnlyTheUnusableEntries() {
        IndexMetadata index = IndexSettings.parse(json(ANALYSIS)).newIndex("items", "uuid", 0, Json.object());
        assertThat(tokens(index)).containsExactlyInAnyOrder("sofa", "couch", "tv", "mother");
        assertThat(tokens(updated(index, "{'refresh_interval': '2s'}"))).contains("tv");
        assertThat(IndexSettings.of(index).toJson(false).at("/index/analysis"))
                .isEqualTo(json(ANALYSIS).get("analysis"));
    }

    @Test
    void aRestoreIgnoresASettingThatIsNamedWithOrWithoutItsPrefix() {
        IndexMetadata blocked = IndexSettings.parse(json("{'blocks.write': true, 'gc_deletes': '5s'}"))
                .newIndex("items", "uuid", 0, Json.object());
        for (String pattern : List.of("index.blocks.*", "blocks.*"))
            assertThat(IndexSettings.parse(json("{}"))
                            .andDefaultsFor(blocked, List.of(pattern))
                            .values())
                    .containsOnlyKeys("blocks.write");
    }

    /** Its documents were indexed without those rules, and searches must go on finding them. */
    @Test
    void anIndexOfAnEarlierReleaseGoesOnLeavingOutWholeRules() {
        IndexMetadata old = ofAnEarlierRelease(ANALYSIS, "{}");
        assertThat(tokens(old)).containsExactlyInAnyOrder("sofa", "telly", "mother");
        assertThat(tokens(updated(old.withClosed(true), "{'analysis.filter.other.type': 'trim'}")))
                .containsExactlyInAnyOrder("sofa", "telly", "mother");
    }

    @Test
    void anIndexOfAnEarlierReleaseKeepsARuleThatFoldsToAStopWord() {
        IndexMetadata old = ofAnEarlierRelease("""
                {'analysis': {'analyzer': {'default': {'tokenizer': 'standard', 'filter': ['fold', 'stop', 'same']}},
                  'filter': {'fold': {'type': 'asciifolding', 'preserve_original': 'true'},
                    'same': {'type': 'synonym', 'synonyms': ['thé, sofa']}}}}""", "{}");
        assertThat(tokens(old)).contains("thé");
    }

    @Test
    void onlyANewIndexReadsRulesThroughAnEarlierSynonymGraph() {
        String analysis = """
                {'analysis': {'analyzer': {'default': {'tokenizer': 'standard', 'filter': ['first', 'second']},
                    'other': {'tokenizer': 'standard', 'filter': ['unrelated', 'second']}},
                  'filter': {'first': {'type': 'synonym_graph', 'synonyms': ['telly => tv']},
                    'unrelated': {'type': 'synonym_graph', 'synonyms': ['telly => box']},
                    'second': {'type': 'synonym_graph', 'synonyms': ['telly, screen']}}}}""";
        IndexMetadata created = IndexSettings.parse(json(analysis)).newIndex("items", "uuid", 0, Json.object());
        assertThat(tokens(created)).containsExactlyInAnyOrder("sofa", "tv", "screen", "mum");
        assertThat(AnalyzeRequest.answer(
                                Schema.of(created.settings(), created.mappings()),
                                json("{'text': 'screen', 'analyzer': 'other'}"))
                        .findValuesAsText("token"))
                .containsExactlyInAnyOrder("box", "screen");
        assertThat(tokens(ofAnEarlierRelease(analysis, "{}"))).containsExactly("sofa", "tv", "mum");
    }

    @Test
    void onlyANewIndexLeavesOutALenientEntryThatAnEarlierListBranches() {
        String analysis = """
                {'analysis': {'analyzer': {'default': {'tokenizer': 'standard', 'filter': ['first', 'second']}},
                  'filter': {'first': {'type': 'synonym_graph', 'synonyms': ['cafe, coffee shop']},
                    'second': {'type': 'synonym_graph', 'lenient': true, 'synonyms': ['mum, cafe owner, mother']}}}}""";
        IndexMetadata created = IndexSettings.parse(json(analysis)).newIndex("items", "uuid", 0, Json.object());
        assertThat(tokens(created)).containsExactlyInAnyOrder("sofa", "telly", "mum", "mother");

        created.settings().put(Edition.SETTING, "true");
        IndexMetadata older =
                IndexSettings.parse(json("{'number_of_replicas': 2}")).update(created, false);
        assertThat(tokens(older)).containsExactlyInAnyOrder("sofa", "telly", "mum", "mother", "cafe", "owner");
    }

    /** A node of an earlier release would index documents that {@code exists} then misses. */
    @Test
    @AtFeatureLevel(2)
    void onlyAnIndexThatNoOlderNodeCanWriteTrustsItsListsOfFields() {
        IndexSettings none = IndexSettings.parse(Json.object());
        assertThat(Edition.of(none.newIndex("early", "u1", 0, Json.object()).settings()))
                .isEqualTo(Edition.SINCE_0_4);
        Formats.learnOfLevel(3);
        assertThat(Edition.of(none.newIndex("late", "u2", 0, Json.object()).settings()))
                .isEqualTo(Edition.SINCE_0_6);
        IndexMetadata rebuilt = none.newIndex("next", "u3", 0, Json.object(), Edition.SINCE_0_4, Schema::ofNew);
        assertThat(Edition.of(rebuilt.settings())).isEqualTo(Edition.SINCE_0_6);
    }

    @Test
    void onlyANewIndexAnchorsAPatternAtItsLastMatch() {
        String analysis = """
                {'analysis': {'analyzer': {'default': {'char_filter': 'cut', 'tokenizer': 'standard', 'filter': 'cut'}},
                  'char_filter': {'cut': {'type': 'pattern_replace', 'pattern': '\\\\G[sl]'}},
                  'filter': {'cut': {'type': 'pattern_replace', 'pattern': '\\\\Gm'}}}}""";
        assertThat(tokens(IndexSettings.parse(json(analysis)).newIndex("items", "uuid", 0, Json.object())))
                .containsExactly("ofa", "telly", "um");
        assertThat(tokens(ofAnEarlierRelease(analysis, "{}"))).containsExactly("ofa", "tey", "u");
    }

    @Test
    void onlyANewIndexCorrectsADatePattern() {
        String mappings = "{'properties': {'day': {'type': 'date', 'format': 'YYYY-MM-DD'}}}";
        IndexMetadata old = ofAnEarlierRelease("{}", mappings);
        IndexMetadata created = IndexSettings.parse(json("{}")).newIndex("items", "uuid", 0, json(mappings));
        assertThat(fifthOfMarch(updated(old, "{'refresh_interval': '2s'}"))).isEqualTo("2020-01-05T00:00:00Z");
        assertThat(fifthOfMarch(updated(created, "{'refresh_interval': '2s'}"))).isEqualTo("2020-03-05T00:00:00Z");
        assertThat(IndexSettings.of(created).values()).containsOnlyKeys("number_of_shards", "number_of_replicas");
    }

    private static String fifthOfMarch(IndexMetadata index) {
        MappedField day = Objects.requireNonNull(
                Schema.of(index.settings(), index.mappings()).field("day"));
        return Instant.ofEpochMilli(day.format(null, null).docValue(new TextNode("2020-03-05"), () -> 0))
                .toString();
    }

    private static IndexMetadata ofAnEarlierRelease(String settings, String mappings) {
        return new IndexMetadata("items", "uuid", 0, 1, 1, 1000, json(settings), json(mappings), 1, Json.object());
    }

    private static IndexMetadata updated(IndexMetadata index, String settings) {
        return IndexSettings.parse(json(settings)).update(index, false);
    }

    private static List<String> tokens(IndexMetadata index) {
        return AnalyzeRequest.answer(Schema.of(index.settings(), index.mappings()), json("{'text': 'sofa telly mum'}"))
                .findValuesAsText("token");
    }

    private static ObjectNode json(String singleQuoted) {
        return (ObjectNode) Json.parse(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"snapshot.retention", "snapshot.interval", "history.retention", "gc_deletes", "refresh_interval"
            })
    void monthsAreRefusedAndNotReadAsMinutes(String setting) {
        assertThatThrownBy(() -> IndexSettings.parse(json("{'" + setting + "': '1M'}")))
                .hasMessageContaining("index." + setting)
                .hasMessageContaining("months");
    }

    @Test
    void monthsThatAnEarlierReleaseStoredKeepThingsForMonthsAndSlowNothingDown() {
        IndexMetadata index = Blueprint.stored(json("""
                {'settings': {'snapshot': {'retention': '1M', 'interval': '1d'}, 'history.retention': '1M',
                  'gc_deletes': '1M', 'refresh_interval': '1M'}}""")).newIndex("items", "uuid", 0);
        long month = Duration.ofDays(31).toMillis();
        assertThat(SnapshotTimetable.of(index.settings()).retentionMillis()).isEqualTo(month);
        assertThat(index.retentionMillis()).isEqualTo(month);
        assertThat(index.keepDeletes().toMillis()).isEqualTo(month);
        assertThat(index.refreshMillis()).isEqualTo(60_000);

        IndexMetadata often = ofAnEarlierRelease("{'snapshot': {'retention': '1M', 'interval': '2M'}}", "{}");
        assertThat(SnapshotTimetable.of(
                        updated(often, "{'number_of_replicas': 2}").settings()))
                .isEqualTo(new SnapshotTimetable(120_000, 168 * 120_000));
        IndexMetadata ofTemplate = Blueprint.stored(
                        json("{'settings': {'snapshot': {'retention': '1M', 'interval': '1h'}}}"))
                .newIndex("items", "uuid", 0);
        assertThat(SnapshotTimetable.of(ofTemplate.settings()).kept()).isEqualTo(168);
    }
}
