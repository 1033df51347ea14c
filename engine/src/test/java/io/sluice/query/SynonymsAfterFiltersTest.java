package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.mapping.Schema;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code synonym_graph} after filters that leave gaps in a text, or make a graph of it. */
class SynonymsAfterFiltersTest {
    private static final List<String> TITLES = List.of(
            "stand for tv",
            "stand tv",
            "stand for television set",
            "cover for the sofa",
            "cover sofa",
            "cover for a couch",
            "united states of america map",
            "usa map",
            "red t-shirt sale",
            "red tee sale",
            "red tshirt sale",
            "red sale",
            "big wifi router",
            "big gateway",
            "case for phone",
            "case for mobile",
            "email marketing book",
            "email address book",
            "e contact book",
            "mens polo-neck",
            "the café table",
            "old tv cabinet",
            "old sideboard",
            "tv stand",
            "media unit",
            "song");

    /** In the first and third row, Lucene closes the gap ahead of a synonym, and finds only "stand tv" and "cover sofa". */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            stop                ; stop same       ; stand for tv                 ; stand for tv, stand for television set
            stop                ; stop same       ; stand tv                     ; stand tv
            stop                ; stop same       ; cover for the sofa           ; cover for the sofa, cover for a couch
            stop                ; stop same       ; united states of america map ; united states of america map, usa map
            stop                ; stop same       ; case for mobile              ; case for phone
            stop same           ; stop same       ; case for mobile              ; case for phone, case for mobile
            split flatten_graph ; split same      ; red t-shirt sale             ; red t-shirt sale, red tee sale, red tshirt sale
            split flatten_graph ; split same      ; t-shirt                      ; red t-shirt sale, red tee sale, red tshirt sale
            split flatten_graph ; split stop same ; big wi-fi router             ; big wifi router, big gateway
            split flatten_graph ; split same      ; e-mail address book          ; email address book, e contact book
            split flatten_graph ; split same      ; e-mail address               ; email address book, e contact book
            split same          ; split same      ; mens polo-neck               ; mens polo-neck
            lowercase           ; same more       ; old tv cabinet               ; old tv cabinet, old sideboard
            lowercase           ; same more       ; old sideboard                ; old tv cabinet, old sideboard
            fold stop same      ; fold stop same  ; the café table               ; the café table
            """)
    void aTextFindsItselfAndItsSynonyms(String indexing, String searching, String text, String expected)
            throws IOException {
        MemoryIndex index = index(indexing, searching);
        String[] titles = expected.split(", ", -1);
        assertThat(found(index, "{'match_phrase': {'title': '%s'}}".formatted(text)))
                .containsExactlyInAnyOrder(titles);
        assertThat(found(index, "{'match_phrase_prefix': {'title': '%s'}}".formatted(text)))
                .containsExactlyInAnyOrder(titles);
        assertThat(found(index, "{'match_phrase': {'title': {'query': '%s', 'slop': 1}}}".formatted(text)))
                .contains(titles);
        assertThat(found(index, "{'match': {'title': {'query': '%s', 'operator': 'and'}}}".formatted(text)))
                .contains(titles)
                .doesNotContain("red sale", "email marketing book");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            match        ; minimum_should_match ; 2
            match_phrase ; slop                 ; 2
            match_phrase ; slop                 ; 0
            """)
    void aLeadingStopWordChangesNeitherHitsNorScores(String type, String option, int value) throws IOException {
        MemoryIndex index = index("stop", "stop same");
        String query = "{'" + type + "': {'title': {'query': '%s', '" + option + "': " + value + "}}}";
        assertThat(index.search(json(query.replace("%s", "the sofa"))))
                .isNotEmpty()
                .isEqualTo(index.search(json(query.replace("%s", "sofa"))));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void synonymsOfOneWordScoreAlikeAfterAGap(int slop) throws IOException {
        var scores = index("stop", "stop same")
                .search(json("{'match_phrase': {'title': {'query': 'cover for the sofa', 'slop': " + slop + "}}}"));
        assertThat(scores.get("d" + TITLES.indexOf("cover for a couch")))
                .isNotNull()
                .isEqualTo(scores.get("d" + TITLES.indexOf("cover for the sofa")));
    }

    @Test
    void aStopWordThatIsDroppedAfterTheSynonymsCountsForNothing() throws IOException {
        assertThat(found(
                        index("stop", "same stop"),
                        "{'match': {'title': {'query': 'the couch for', 'minimum_should_match': 2}}}"))
                .contains("cover sofa");
    }

    @Test
    void aSynonymThatIndexingTearsApartIsFoundButItsWordsInAnotherOrderAreNoPhrase() throws IOException {
        assertThat(found(index("units screens", "units screens"), "{'match': {'title': 'tv stand in oak'}}"))
                .contains("tv stand", "media unit");
        assertThat(found(index("units screens", "units screens"), "{'match_phrase': {'title': 'tv stand'}}"))
                .contains("tv stand", "media unit")
                .doesNotContain("stand for tv", "stand tv");
    }

    @Test
    void aTextThatIsFoundAnywayGetsNoMoreClauses() throws IOException {
        String match = "{'match': {'title': {'query': 'red tshirt t-shirt', 'operator': 'and'}}}";
        assertThat(found(
                        index("whole flatten_graph", "lowercase"),
                        "{'bool': {'should': %s}}"
                                .formatted(IntStream.range(0, 340)
                                        .mapToObj(n -> match.replace("tshirt", n == 0 ? "sale" : "x" + n))
                                        .toList())))
                .containsExactly("red t-shirt sale");
    }

    @Test
    void oneQuotedTermNeedsNoPositionsThoughIndexingSplitsIt() throws IOException {
        assertThat(found(index("whole flatten_graph", "lowercase"), "{'match_phrase': {'tag': 't-shirt'}}"))
                .containsExactly("red t-shirt sale");
    }

    @Test
    void shinglesAreMadeOfLucenesGraph() throws IOException {
        assertThat(found(index("stop pairs", "stop same pairs"), "{'match': {'title': 'big red sale for tv stand'}}"))
                .contains("red sale");
    }

    @Test
    void anEntryIsFollowedOnceThoughManyFormsSpellIt() throws IOException {
        MemoryIndex index = index("stop", "stop fold asciifolding same");
        assertThat(found(index, "{'match': {'title': 'stand for " + "lä ".repeat(24) + "'}}"))
                .contains("song");
    }

    private static List<String> found(MemoryIndex index, String query) throws IOException {
        return index.search(json(query)).keySet().stream()
                .map(id -> TITLES.get(Integer.parseInt(id.substring(1))))
                .toList();
    }

    private static MemoryIndex index(String indexing, String searching) {
        Schema schema = Schema.of(
                json("""
                {'corrected': true, 'analysis': {'filter': {'split': {'type': 'word_delimiter_graph', 'catenate_words': true},
                   'whole': {'type': 'word_delimiter_graph', 'preserve_original': true},
                   'fold': {'type': 'asciifolding', 'preserve_original': true},
                   'pairs': {'type': 'shingle', 'output_unigrams': false},
                   'more': {'type': 'synonym_graph', 'synonyms': ['sideboard, tv cabinet']},
                   'units': {'type': 'synonym_graph', 'synonyms': ['tv stand, media unit']},
                   'screens': {'type': 'synonym_graph', 'synonyms': ['tv, television']},
                   'same': {'type': 'synonym_graph', 'synonyms': ['tv, television set', 'sofa, couch', 't shirt, tee',
                     'usa, united states america', 'wifi router, gateway', 'mobile => phone',
                     'mail address => contact', 'mens polo neck => jumper', 'cafe table => bistro',
                     'la la la la la la la la la la la la la la la la la la la la la la la la => song']}},
                 'analyzer': {'default': {'tokenizer': 'whitespace', 'filter': %s},
                   'default_search': {'tokenizer': 'whitespace', 'filter': %s}}}}""".formatted(steps(indexing), steps(searching))),
                json(
                        "{'properties': {'title': {'type': 'text', 'copy_to': 'tag'}, 'tag': {'type': 'text', 'index_options': 'docs'}}}"));
        return new MemoryIndex(
                schema,
                TITLES.stream().map(title -> json("{'title': '" + title + "'}")).toList());
    }

    private static List<String> steps(String names) {
        return Stream.of(names.split(" ", -1)).map(name -> "'" + name + "'").toList();
    }
}
