package io.sluice.rest.admin.indices;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
import io.sluice.mapping.AnalyzeRequest;
import io.sluice.mapping.Schema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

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

    /** Its documents hold the word {@code telly}, which a search for {@code tv} would not find. */
    @Test
    void oneFromAnEarlierReleaseReplacesNoMoreWordsUntilItIsChanged() {
        IndexMetadata old =
                new IndexMetadata("items", "uuid", 0, 1, 1, 1000, json(ANALYSIS), Json.object(), 1, Json.object());
        assertThat(tokens(old)).containsExactlyInAnyOrder("sofa", "couch", "telly", "mother");
        IndexMetadata another = updated(old.withClosed(true), "{'analysis.filter.other.type': 'trim'}");
        assertThat(tokens(updated(another, ANALYSIS))).contains("telly");
        assertThat(tokens(updated(another, ANALYSIS.replace("mum", "mom")))).contains("tv");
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
}
