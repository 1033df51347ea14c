package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected figures are worked out from the metrics' definitions. */
final class TemplateSearchTest {
    private SearchRig rig;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2);
        rig.load(
                "{'price': 0, 'brand': 'a'}",
                "{'price': 1, 'brand': 'a'}",
                "{'price': 2, 'brand': 'b'}",
                "{'price': 3, 'brand': 'a'}");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    /** The high-level Java client always sends that key. */
    @Test
    void aTemplateMayNameAPipelineOrNone() {
        JsonNode answer = rig.node("client").request("msearch_template", "", """
                {}
                {'source': {'size': 1}, 'search_pipeline': null}
                {}
                {'source': {'size': 1}, 'search_pipeline': 'absent'}
                """);
        assertThat(SearchRig.ids(answer.at("/responses/0"))).hasSize(1);
        assertThat(answer.at("/responses/1/error/reason").asText()).contains("absent");
    }

    @Test
    void aBadTemplateFailsOnlyItsSearch() {
        JsonNode answer = rig.node("client").request("msearch_template", "", """
                {}
                {'source': {'query': {'term': {'brand': '{{b}}'}}}, 'params': {'b': 'b'}}
                {}
                {'source': '{{#open}}'}
                {}
                {'id': 'absent'}
                {}
                {'source': '{{nothing}}'}
                """);
        assertThat(answer.findValuesAsText("status")).containsExactly("200", "400", "404", "400");
        assertThat(SearchRig.ids(answer.at("/responses/0"))).containsExactly("2");
    }

    /** The hits are rated 0, nothing, 3 and 1. A document rated 2 is not found. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'precision': {}                                           | 0.5
            'precision': {'ignore_unlabeled': true}                   | 0.666667
            'precision': {'k': 3, 'relevant_rating_threshold': 2}     | 0.333333
            'recall': {}                                              | 0.666667
            'mean_reciprocal_rank': {}                                | 0.333333
            'mean_reciprocal_rank': {'k': 2}                          | 0
            'dcg': {}                                                 | 3.930677
            'dcg': {'unknown_doc_rating': 1}                          | 4.561606
            'dcg': {'normalize': true}                                | 0.418478
            'expected_reciprocal_rank': {'maximum_relevance': 3}      | 0.295573
            """)
    void aMetricScoresTheSearchesThatRan(String metric, double expected) {
        JsonNode answer = rig.node("client").request("rank_eval", "", """
                {'metric': {%s}, 'templates': [{'id': 't', 'template': {'source': {'sort': '{{by}}'}}}], 'requests': [
                  {'id': 'bad', 'template_id': 't', 'params': {'by': 'title'}, 'ratings': []},
                  {'id': 'good', 'template_id': 't', 'params': {'by': 'price'}, 'ratings': [
                    {'_index': 'items', '_id': '0', 'rating': 0}, {'_index': 'items', '_id': '2', 'rating': 3},
                    {'_index': 'items', '_id': '3', 'rating': 1}, {'_index': 'other', '_id': '1', 'rating': 2}]}]}""".formatted(metric));
        assertThat(answer.get("metric_score").asDouble()).isCloseTo(expected, within(1e-6));
        assertThat(answer.at("/details/good/unrated_docs").findValuesAsText("_id"))
                .containsExactly("1");
        assertThat(answer.get("failures").fieldNames()).toIterable().containsExactly("bad");
    }

    @Test
    void hitsAreRatedThoughTheirSearchAsksForNoIds() {
        JsonNode answer = rig.node("client").request("rank_eval", "", """
                {'metric': {'precision': {'k': 1}}, 'requests': [{'id': 'q', 'request': {'sort': 'price', 'stored_fields': '_none_'},
                  'ratings': [{'_index': 'items', '_id': '0', 'rating': 1}]}]}""");
        assertThat(answer.get("metric_score").asDouble()).isOne();
    }
}
