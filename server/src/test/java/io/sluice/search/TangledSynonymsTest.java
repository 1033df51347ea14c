package io.sluice.search;

import static io.sluice.compare.Dice.json;
import static io.sluice.search.SearchRig.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.IndexResources;
import io.sluice.mapping.Schema;
import io.sluice.write.FakeCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Phrases and matches on real shards, under filters that tangle synonyms of several words. */
final class TangledSynonymsTest {
    private static final String MAPPINGS = """
            {"_source": {"excludes": ["secret"]}, "properties": {
              "title": {"type": "text", "copy_to": "all"}, "all": {"type": "text"}, "secret": {"type": "text"},
              "code": {"type": "keyword", "fields": {"words": {"type": "text"}}},
              "offers": {"type": "nested", "properties": {"name": {"type": "text"}, "seller": {"type": "keyword"}}}}}""";

    @TempDir
    Path root;

    private SearchRig open(String indexing, String searching) throws IOException {
        var catalog = new FakeCatalog(1, MAPPINGS);
        catalog.replaceSettings("""
                {"analysis": {"filter": {
                   "same": {"type": "synonym_graph", "synonyms": ["ny, big apple, new york, new york city", "tv, television set"]},
                   "plain": {"type": "synonym", "synonyms": ["ny, big apple, new york, new york city", "tv, television set"]},
                   "single": {"type": "synonym_graph", "synonyms": ["sofa, couch"]},
                   "brands": {"type": "synonym_graph", "synonyms": ["ytv, york tv", "tee, a shirt"]},
                   "places": {"type": "synonym_graph", "synonyms": ["東京都, 首都", "北京 => 北平"]},
                   "pairs": {"type": "shingle", "output_unigrams": false}},
                 "analyzer": {"default": {"tokenizer": "standard", "filter": ["%s"]},
                   "default_search": {"tokenizer": "standard", "filter": ["%s"]}}}}""".formatted(indexing.replace(" ", "\", \""), searching.replace(" ", "\", \"")));
        return new SearchRig(root, 2, new IndexResources(), catalog);
    }

    private static JsonNode search(SearchRig rig, String query, String rest) {
        return rig.node("client").search("", "{'query': " + query + rest + "}");
    }

    private static List<String> find(SearchRig rig, String field, String text) {
        return ids(search(rig, phrase(field, text), ""));
    }

    private static String phrase(String field, String text) {
        return "{'match_phrase': {'%s': '%s'}}".formatted(field, text);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            same               ; same         ; new york tv ; ny tv                ; ny cheap tv
            same flatten_graph ; same         ; york tv     ; new york tv          ; new york cheap tv
            same flatten_graph ; lowercase    ; york tv     ; new york tv          ; big apple tv
            stop               ; plain stop   ; tv in ny    ; television set in ny ; television set ny
            unique             ; same unique  ; ny tv       ; new york city tv     ; tv new york city
            shingle            ; same shingle ; new york tv ; ny tv                ; ny cheap tv
            pairs              ; same pairs   ; new york tv ; ny tv                ; ny cheap tv
            cjk_bigram         ; places cjk_bigram ; 首都大学 ; 東京都大学           ; 東京都の大学
            same cjk_bigram    ; same cjk_bigram ; york tv  ; new york tv 大学      ; new york cheap tv
            stop same          ; stop same    ; stand for tv ; stand for tv        ; stand tv
            stop               ; stop same    ; stand for tv ; stand for tv        ; stand tv
            stop same          ; stop same    ; stand tv    ; stand television set ; stand for tv
            stop same flatten_graph ; stop    ; stand tv    ; stand tv             ; stand for the tv
            stop plain         ; stop plain   ; stand tv    ; oak stand tv         ; stand for tv
            stop single        ; stop single  ; red couch   ; red sofa             ; red and sofa
            same flatten_graph ; same         ; big york    ; big york             ; ny
            plain              ; lowercase    ; television stand ; television stand ; tv stand
            """)
    void aPhraseFindsAndMarksItsText(String indexing, String searching, String text, String right, String wrong)
            throws IOException {
        try (SearchRig rig = open(indexing, searching)) {
            rig.load("{'title': '" + right + "'}", "{'title': '" + wrong + "'}");
            JsonNode answer =
                    search(rig, phrase("title", text), ", 'explain': true, 'highlight': {'fields': {'title': {}}}");
            assertThat(ids(answer)).containsExactly("0");
            JsonNode hit = answer.at("/hits/hits/0");
            assertThat(hit.at("/_explanation/value").asDouble())
                    .isPositive()
                    .isEqualTo(hit.path("_score").asDouble());
            assertThat(hit.at("/highlight/title/0").asText()).contains("<em>");
            assertThat(ids(search(rig, "{'bool': {'must_not': " + phrase("title", text) + "}}", "")))
                    .containsExactly("1");
            JsonNode counted = search(
                    rig,
                    "{'bool': {'filter': " + phrase("title", text) + "}}",
                    ", 'size': 0, 'aggs': {'all': {'missing': {'field': 'code'}}}");
            assertThat(counted.at("/aggregations/all/doc_count").asInt()).isOne();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            same flatten_graph ; brands            ; ytv oak         ; oak new york tv ; oak new york cheap tv
            plain              ; brands stop       ; the ytv oak     ; oak new york tv ; new york tv
            stop pairs         ; brands stop pairs ; red tee sale    ; red tee sale    ; red the shirt sale
            pairs              ; same pairs        ; old new york tv ; old ny tv       ; old ny lamp
            cjk_bigram         ; places cjk_bigram ; 首都 大学        ; 大学と東京都      ; 京都の大学
            cjk_bigram         ; places cjk_bigram ; 北京大学 tv      ; 北平大学 tv       ; 南京大学 tv
            """)
    void aMatchFindsAnotherFormOfItsWords(String indexing, String searching, String text, String right, String wrong)
            throws IOException {
        try (SearchRig rig = open(indexing, searching)) {
            rig.load("{'title': '" + right + "'}", "{'title': '" + wrong + "'}");
            for (String query : List.of(
                    "{'match': {'title': {'query': '%s', 'operator': 'and'}}}",
                    "{'match': {'title': {'query': '%s', 'minimum_should_match': '100%%'}}}",
                    "{'multi_match': {'query': '%s', 'fields': ['title', 'all'], 'type': 'cross_fields', 'operator': 'and'}}",
                    "{'query_string': {'query': '%s -code:x', 'fields': ['title'], 'minimum_should_match': '100%%'}}"))
                assertThat(ids(search(rig, query.formatted(text), ", 'highlight': {'fields': {'title': {}}}")))
                        .as(query)
                        .containsExactly("0");
        }
    }

    @ParameterizedTest
    @CsvSource({"default, 東京都, cjk_bigram", "own, tv, pairs"})
    void onlyAnOldIndexMayJoinTheSynonymsOfItsDocuments(String analyzer, String word, String joining) {
        String settings = """
                {"corrected": "%%s", "analysis": {"filter": {"pairs": {"type": "shingle", "output_unigrams": false},
                   "same": {"type": "synonym", "synonyms": ["%s, other"]}},
                 "analyzer": {"%s": {"tokenizer": "standard", "filter": ["same", "%s"]}}}}""".formatted(word, analyzer, joining);
        ObjectNode mappings = json("{'properties': {'title': {'type': 'text', 'analyzer': '" + analyzer + "'}}}");
        assertThat(Schema.of(json(settings.formatted("0.4")), mappings).field("title"))
                .isNotNull();
        assertThatThrownBy(() -> Schema.of(json(settings.formatted("0.6")), mappings))
                .hasMessageContainingAll("cannot index documents", "search_analyzer");
    }

    /** Shows a known issue of indices that are older than that rule. */
    @Test
    void suchAnIndexMissesAnotherForm() throws IOException {
        try (SearchRig rig = open("same pairs", "same pairs")) {
            rig.load("{'title': 'ny tv'}");
            assertThat(find(rig, "title", "ny tv")).containsExactly("0");
            assertThat(find(rig, "title", "new york tv")).isEmpty();
        }
    }

    @Test
    void aSloppyPhraseCountsTheWordsThatSynonymsHaveClosedUp() throws IOException {
        try (SearchRig rig = open("stop same", "stop same")) {
            rig.load("{'title': 'stand for tv'}", "{'title': 'stand for the tv'}");
            assertThat(ids(search(rig, "{'match_phrase': {'title': {'query': 'stand tv', 'slop': 1}}}", "")))
                    .containsExactly("0");
        }
    }

    @Test
    void itIsLookedForInEachValueThatTheFieldWasMadeOf() throws IOException {
        try (SearchRig rig = open("same flatten_graph", "same")) {
            rig.load(
                    "{'title': ['oak', 'new york tv'], 'secret': 'new york tv', 'code': 'new york tv'}",
                    "{'title': ['new york', 'tv'], 'secret': 'new york old tv', 'code': 'new york old tv', 'other': 'york tv'}");
            for (String field : List.of("title", "all", "secret", "code.words"))
                assertThat(find(rig, field, "york tv")).as(field).containsExactly("0");
        }
    }

    @Test
    void aNestedObjectMustHaveItItself() throws IOException {
        try (SearchRig rig = open("same flatten_graph", "same")) {
            rig.load(
                    "{'offers': [{'name': 'new york old tv', 'seller': 'ann'}, {'name': 'new york tv', 'seller': 'bob'}]}");
            String bySeller = "{'nested': {'path': 'offers', 'query': {'bool': {'must': ["
                    + phrase("offers.name", "york tv") + ", {'term': {'offers.seller': '%s'}}]}}}}";
            assertThat(ids(search(rig, bySeller.formatted("bob"), ""))).containsExactly("0");
            assertThat(ids(search(rig, bySeller.formatted("ann"), ""))).isEmpty();
        }
    }

    @Test
    void aPhraseOfMoreWordsThanAQueryHasClausesIsCheckedToItsEnd() throws IOException {
        var words = new StringBuilder("york tv");
        for (int i = 0; i < 1_100; i++) words.append(" w").append(i);
        try (SearchRig rig = open("same flatten_graph", "lowercase")) {
            rig.load("{'title': 'new " + words + " end'}", "{'title': 'new " + words + " other end'}");
            assertThat(find(rig, "title", words + " end")).containsExactly("0");
        }
    }
}
