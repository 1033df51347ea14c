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
    private static final List<String> STOP_WORDS = List.of("the", "of");

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            stop  ; {'match_phrase': {'title': {'query': '%s', 'analyzer': '%s'}}}
            short ; {'match_phrase': {'title': {'query': '%s', 'analyzer': '%s'}}}
            stop  ; {'match_phrase': {'title': {'query': '%s', 'analyzer': '%s', 'slop': 1}}}
            stop  ; {'match_phrase_prefix': {'title': {'query': '%s', 'analyzer': '%s'}}}
            stop  ; {'match': {'title': {'query': '%s', 'analyzer': '%s', 'operator': 'and', 'auto_generate_synonyms_phrase_query': false}}}
            """)
    void aTextFindsWhatItsReadingsFind(String dropping, String query) throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            List<String> first = synonyms(random, List.of("new", "york", "city"));
            List<String> second = synonyms(random, List.of("flat", "wide", "screen"));
            String frame = pick(random, List.of("%s", "visit %s", "%s maps", "visit %s maps", "visit the %s"))
                    .formatted(pick(random, List.of("%s", "%s %s", "%s with %s", "%s shop %s")));
            List<String> readings = first.stream()
                    .flatMap(one -> second.stream().map(other -> frame.formatted(one, other)))
                    .distinct()
                    .toList();
            String text = pick(random, readings);
            // A stop word of the frame or of the other rule could complete a longer entry.
            if (isAmbiguous(text, first, second, frame)) continue;
            MemoryIndex index = index(
                    "['%s', '%s']".formatted(String.join(", ", first), String.join(", ", second)),
                    dropping,
                    Stream.concat(readings.stream(), readings.stream().map(reading -> withoutAWord(random, reading))));
            List<String> expected = new ArrayList<>();
            for (String reading : readings)
                expected.addAll(
                        index.search(json(query.formatted(reading, "default"))).keySet());
            assertThat(index.search(json(query.formatted(text, "same"))).keySet())
                    .as("[%s] with %s and %s", text, first, second)
                    .isEqualTo(Set.copyOf(expected));
        }
    }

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
        String other = "new york city the big apple a tv set tv of the new york ".repeat(8);
        MemoryIndex index = index(
                "['ny, the big apple, new york, new york city', 'tv, a tv set, tv of the']",
                "stop",
                Stream.of(text, other, other.replace("of the", "of")));
        assertThat(index.search(json("{'%s': {'title': {'query': '%s', 'analyzer': 'same'}}}".formatted(type, text))))
                .containsOnlyKeys("d0", "d1");
    }

    @ParameterizedTest
    @CsvSource({"remove_duplicates", "'stop'', ''remove_duplicates'"})
    void synonymsThatStartAlikeAreNoDuplicates(String filters) throws IOException {
        MemoryIndex index = index(
                "['tv, a tv set, tv of the, tv screen']",
                filters,
                Stream.of("oak tv stand", "oak a tv set stand", "oak tv screen stand", "oak stand"));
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
        List<String> forms = List.of("ny", "the big apple", "new york", "new york city");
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
            match_phrase        ; slop                 ; 0    ; d0 d1
            match_phrase_prefix ; slop                 ; 0    ; d0 d1
            match               ; operator             ; and  ; d0 d1 d2
            match               ; minimum_should_match ; 100% ; d0 d1 d2
            match_bool_prefix   ; operator             ; and  ; d0 d1 d2
            """)
    void aStopWordWithASynonymIsAGapOrThatSynonym(String type, String option, String value, String ids)
            throws IOException {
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
                .containsOnlyKeys(ids.split(" ", -1));
    }

    private static boolean isAmbiguous(String text, List<String> first, List<String> second, String frame) {
        List<String> entries = Stream.concat(first.stream(), second.stream()).toList();
        List<Object> matched = new ArrayList<>();
        for (String rest = text + " "; !rest.isEmpty(); ) {
            String ahead = rest;
            String longest = entries.stream()
                    .filter(entry -> ahead.startsWith(entry + " "))
                    .reduce("", (one, other) -> one.length() > other.length() ? one : other);
            if (!longest.isEmpty()) matched.add(longest);
            rest = rest.substring(rest.indexOf(' ', longest.length()) + 1);
        }
        return matched.size() != frame.split("%s", -1).length - 1
                || !frame.formatted(matched.toArray()).equals(text);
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

    /** Each has a word that no filter drops. */
    private static List<String> synonyms(Random random, List<String> words) {
        return Stream.generate(() -> {
                    List<String> entry = new ArrayList<>(List.of(words.get(1 + random.nextInt(2))));
                    for (int more = random.nextInt(4); more > 0; more--)
                        entry.add(pick(random, random.nextBoolean() ? words : STOP_WORDS));
                    Collections.shuffle(entry, random);
                    return String.join(" ", entry);
                })
                .distinct()
                .limit(2 + random.nextInt(3))
                .toList();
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
