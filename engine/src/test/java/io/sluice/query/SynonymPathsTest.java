package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.mapping.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A text with synonyms must find what any of its readings finds with none. */
class SynonymPathsTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            sofa, couch    ; sofa, settee         ; red sofa     ; red couch            ; red settee
            tv, television ; tv stand, media unit ; oak tv stand ; oak television stand ; oak media unit
            """)
    void twoListsMayShareAWord(String first, String second, String text, String byFirst, String bySecond)
            throws IOException {
        Schema schema =
                Schema.of(json("""
                {'corrected': true, 'analysis': {
                 'filter': {'a': {'type': 'synonym_graph', 'synonyms': ['%s']}, 'b': {'type': 'synonym_graph', 'synonyms': ['%s']}},
                 'analyzer': {'default': {'tokenizer': 'standard'}, 'default_search': {'tokenizer': 'standard', 'filter': ['a', 'b']}}}}""".formatted(first, second)), json("{'properties': {'title': {'type': 'text'}}}"));
        var index = new MemoryIndex(
                schema,
                Stream.of(text, byFirst, bySecond, "red oak stand", "sofa couch settee tv")
                        .map(title -> json("{'title': '" + title + "'}"))
                        .toList());
        for (String query : List.of(
                "{'match_phrase': {'title': '%s'}}", "{'match': {'title': {'query': '%s', 'operator': 'and'}}}"))
            assertThat(index.search(json(query.formatted(text)))).containsOnlyKeys("d0", "d1", "d2");
    }

    @ParameterizedTest
    @CsvSource({
        "'new york, new york city', visit new york city today",
        "'sofa, leather sofa bed', sofa bed",
        "'sofa, sofa bed, leather sofa bed', sofa sofa bed sofa leather sofa bed sofa sofa sofa today",
    })
    void aPhraseFindsASynonymThatIsPartOfAnother(String rule, String phrase) throws IOException {
        MemoryIndex index = index("['" + rule + "']", "stop", Stream.of("leather " + phrase));
        assertThat(index.search(json("{'match_phrase': {'title': {'query': '" + phrase + "', 'analyzer': 'same'}}}")))
                .containsOnlyKeys("d0");
    }

    @Test
    void aSynonymOfOnlyStopWordsDoesNotMakeTheOthersOptional() throws IOException {
        MemoryIndex index =
                index("['it, information technology']", "stop", Stream.of("information technology jobs", "farm jobs"));
        assertThat(index.search(json(
                        "{'match_phrase': {'title': {'query': 'information technology jobs', 'analyzer': 'same'}}}")))
                .containsOnlyKeys("d0");
    }

    @Test
    void aGraphThatUniqueHasShiftedIsLeftAsItIs() throws IOException {
        MemoryIndex index = index(
                "['ny, the big apple, new york, new york city', 'it, information technology']",
                "stop', 'unique",
                Stream.of("ny it"));
        assertThat(index.search(json("{'match': {'title': {'query': 'ny it', 'analyzer': 'same'}}}")))
                .containsOnlyKeys("d0");
    }

    @ParameterizedTest
    @CsvSource({"match_phrase", "match_phrase_prefix"})
    void aPhraseGrowsWithTheSumOfItsSynonyms(String type) throws IOException {
        String text = "ny ny tv tv ny ".repeat(8);
        String other = "new york city big of apple tv a set tv of the box new york ".repeat(8);
        MemoryIndex index = index(
                "['ny, big of apple, new york, new york city', 'tv, tv a set, tv of the box']",
                "stop",
                Stream.of(text, other, other.replace("of the", "of")));
        assertThat(index.search(json("{'%s': {'title': {'query': '%s', 'analyzer': 'same'}}}".formatted(type, text))))
                .containsOnlyKeys("d0", "d1");
    }

    @ParameterizedTest
    @CsvSource({"remove_duplicates", "'stop'', ''remove_duplicates'"})
    void synonymsThatStartAlikeAreNoDuplicates(String filters) throws IOException {
        MemoryIndex index = index(
                "['tv, tv a set, tv of the, tv screen']",
                filters,
                Stream.of("oak tv stand", "oak tv a set stand", "oak tv screen stand", "oak stand"));
        assertThat(index.search(json("{'match_phrase': {'title': {'query': 'oak tv stand', 'analyzer': 'same'}}}")))
                .containsOnlyKeys("d0", "d1", "d2");
    }

    @Test
    void thePathsOfAllStretchesCountAsMemory() throws IOException {
        MemoryIndex index =
                index("['tv => box, x x x x x x x x x', 'x, flat screen']", "same', 'stop", Stream.of("oak"));
        String text = "the " + "tv ".repeat(150);
        assertThatThrownBy(() ->
                        index.compile(json("{'match': {'title': {'query': '" + text + "', 'analyzer': 'same'}}}")))
                .hasMessageContaining("takes more than 64 MB");
    }

    @Test
    void synonymsOfOneWordDoNotMultiplyAPhraseWithSlop() throws IOException {
        String text = "ny" + " sofa".repeat(12);
        MemoryIndex index = index("['ny, the big apple, new york', 'sofa, couch']", "stop", Stream.of(text, "ny sofa"));
        assertThat(index.search(
                        json("{'match_phrase': {'title': {'query': '" + text + "', 'analyzer': 'same', 'slop': 1}}}")))
                .containsOnlyKeys("d0");
    }

    /** The expected hits are those of Lucene's phrases of all the readings, which are far more than a query may have. */
    @ParameterizedTest
    @CsvSource({"stop, 1", "stop, 3", "lowercase, 2", "lowercase, 2147483647"})
    void aPhraseWithSlopGrowsWithTheSumOfItsSynonyms(String filter, int slop) throws IOException {
        List<String> forms = List.of("ny", "big the apple", "new york", "new york city");
        Random random = new Random(slop);
        List<String> readings = List.of("");
        for (int i = 0; i < 6; i++) {
            readings = readings.stream()
                    .flatMap(start -> forms.stream().map(form -> (start + " " + form).strip()))
                    .toList();
        }
        List<String> all = readings;
        MemoryIndex index = index(
                "['" + String.join(", ", forms) + "']",
                filter,
                Stream.generate(() ->
                                withoutAWord(random, pick(random, all) + pick(random, List.of("", " oak", " ny"))))
                        .limit(60));
        String query = "{'match_phrase': {'title': {'query': '%s', 'analyzer': '%s', 'slop': " + slop + "}}}";
        Set<String> expected = new HashSet<>();
        for (String reading : readings)
            expected.addAll(
                    index.search(json(query.formatted(reading, "default"))).keySet());
        assertThat(expected).hasSizeBetween(10, 55);
        assertThat(index.search(json(query.formatted("ny ny ny ny ny ny", "same")))
                        .keySet())
                .isEqualTo(expected);
    }

    @Test
    void phrasesWithSlopThatAreTooManyTogetherAreMatchedAsChains() throws IOException {
        MemoryIndex index = index(
                "['ny, big apple, new york, new york city']",
                "lowercase",
                Stream.of("ny oak big apple ny ny", "ny new york ny ny", "ny ny ny"));
        String phrase = "{'match_phrase': {'title': {'query': 'ny ny ny ny', 'analyzer': 'same', 'slop': 1}}}";
        assertThat(index.search(json("{'bool': {'should': " + Collections.nCopies(5, phrase) + "}}"))
                        .keySet())
                .containsExactly("d1", "d0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            match_phrase        ; slop                 ; 0
            match_phrase_prefix ; slop                 ; 0
            match               ; operator             ; and
            match               ; minimum_should_match ; 100%
            match_bool_prefix   ; operator             ; and
            """)
    void aStopWordWithASynonymAsksForThatSynonym(String type, String option, String value) throws IOException {
        MemoryIndex index = index(
                "['it, information technology']",
                "stop",
                Stream.of(
                        "senior it jobs",
                        "senior information technology jobs",
                        "jobs senior",
                        "senior information technology"));
        assertThat(index.search(json("{'%s': {'title': {'query': 'senior it jobs', 'analyzer': 'same', '%s': '%s'}}}"
                        .formatted(type, option, value))))
                .containsOnlyKeys("d1");
    }

    private static MemoryIndex index(String rules, String dropping, Stream<String> titles) throws IOException {
        Schema schema =
                Schema.of(json("""
                {'analysis': {'filter': {'same': {'type': 'synonym_graph', 'synonyms': %s}, 'short': {'type': 'length', 'min': 4}},
                 'analyzer': {'default': {'tokenizer': 'standard', 'filter': ['%s']},
                   'same': {'tokenizer': 'standard', 'filter': ['same', '%<s']}}}}""".formatted(rules, dropping)), json("{'properties': {'title': {'type': 'text'}}}"));
        return new MemoryIndex(
                schema, titles.map(title -> json("{'title': '" + title + "'}")).toList());
    }

    private static String withoutAWord(Random random, String text) {
        List<String> words = new ArrayList<>(Arrays.asList(text.split(" ", -1)));
        words.remove(random.nextInt(words.size()));
        return String.join(" ", words);
    }

    private static String pick(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
