package io.sluice.query;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.json;
import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.mapping.Schema;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Synonyms at indexing move a document's words together and apart. A phrase must go by the text, whatever its slop. */
class JoinedWordsTest {
    private static final int SEEDS = Integer.getInteger("synonyms.seeds", 12);

    private static final List<List<String>> RULES = List.of(
            List.of("tv", "television set"), List.of("ny", "big apple", "new york city"), List.of("sofa", "couch"));

    private static final List<String> ITEMS = List.of(
            "tv",
            "television set",
            "ny",
            "big apple",
            "sofa",
            "couch",
            "york",
            "oak",
            "stand",
            "oak",
            "stand",
            "the",
            "the",
            "the");

    private static MemoryIndex index(String indexing, String searching, int gap, List<List<String>> titles) {
        ObjectNode analysis = json("""
                {'filter': {'same': {'type': 'synonym_graph', 'synonyms': ['%s', 'workbench, oak tables', 'tables, desk']},
                   'other': {'type': 'synonym_graph', 'synonyms': ['tables, desk']},
                   'plain': {'type': 'synonym', 'synonyms': ['%<s', 'workbench, oak tables', 'tables, desk']},
                   'parts': {'type': 'dictionary_decompounder', 'word_list': ['oak', 'stand']}},
                 'analyzer': {'default': {'tokenizer': 'whitespace', 'filter': ['%s']},
                   'default_search': {'tokenizer': 'whitespace', 'filter': ['%s']}}}""".formatted(
                        RULES.stream().map(rule -> String.join(", ", rule)).collect(Collectors.joining("', '")),
                        indexing.replace(" ", "', '"),
                        searching.replace(" ", "', '")));
        return new MemoryIndex(
                Schema.of(
                        object("corrected", "0.7", "analysis", analysis),
                        json("{'properties': {'title': {'type': 'text', 'position_increment_gap': " + gap
                                + "}, 'body': {'type': 'text'}}}")),
                titles.stream().map(values -> object("title", values)).toList());
    }

    private static ObjectNode phrase(String text, int slop) {
        return clause("match_phrase", "title", object("query", text, "slop", slop));
    }

    /** A hit has some form of the phrase in some form of its text. A text that has it in its own words is a hit. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            stop same               ; stop same
            stop same flatten_graph ; stop same
            stop same flatten_graph ; stop
            same stop flatten_graph ; same stop
            same stop               ; same stop
            stop plain              ; stop plain
            plain stop              ; stop
            """)
    void aPhraseFindsWhatTheModelDoes(String indexing, String searching) throws IOException {
        compare(indexing, searching, ITEMS, ITEMS);
    }

    /** For these the index tells which sources to read. */
    @ParameterizedTest
    @CsvSource({
        "same stop",
        "plain stop",
        "stop same",
        "stop plain",
        "stop same flatten_graph",
        "same flatten_graph stop"
    })
    void soDoesOneWithWordsOfNoRule(String indexing) throws IOException {
        List<String> plain = List.of("pine", "stand", "pine", "stand", "red", "the");
        compare(
                indexing,
                "stop",
                Stream.concat(plain.stream(), Stream.of("tv", "ny", "big apple", "sofa", "the"))
                        .toList(),
                plain);
    }

    private static void compare(String indexing, String searching, List<String> ofTitles, List<String> ofPhrases)
            throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random((31L * seed) << 20);
            int gap = List.of(0, 1, 100).get(seed % 3);
            List<List<String>> titles = Stream.generate(() -> Stream.generate(() -> text(random, ofTitles, 1, 5))
                            .limit(1 + random.nextInt(2))
                            .toList())
                    .limit(60)
                    .toList();
            MemoryIndex index = index(indexing, searching, gap, titles);
            for (int round = 0; round < 10; round++) {
                String text = text(random, ofPhrases, 2, 3);
                if (text.matches("the .*|.* the")) continue;
                int slop = random.nextInt(4);
                List<List<String>> forms = searching.matches(".*(same|plain).*") ? formsOf(text) : List.of(words(text));
                Set<String> hits = index.search(phrase(text, slop)).keySet();
                for (int n = 0; n < titles.size(); n++) {
                    List<String> title = titles.get(n);
                    boolean hit = hits.contains("d" + n);
                    // An exact phrase need find only a stop word in the place of its own.
                    BiPredicate<List<String>, List<String>> says = hit || slop > 0
                            ? (said, form) -> SloppyPhrases.has(said, form, slop)
                            : (said, form) -> Collections.indexOfSubList(said, form) >= 0;
                    boolean has = formsOf(title, gap, hit).stream()
                            .anyMatch(said -> forms.stream().anyMatch(form -> says.test(said, form)));
                    assertThat(hit)
                            .as("[%s]~%d in %s with a gap of %d", text, slop, title, gap)
                            .isEqualTo(has);
                }
            }
        }
    }

    private static String text(Random random, List<String> items, int least, int most) {
        return random.ints(random.nextInt(least, most + 1), 0, items.size())
                .mapToObj(items::get)
                .collect(Collectors.joining(" "));
    }

    private static List<String> words(String text) {
        return Stream.of(text.split(" ", -1))
                .map(word -> word.equals("the") ? "" : word)
                .toList();
    }

    private static List<List<String>> formsOf(List<String> values, int gap, boolean withSynonyms) {
        List<List<String>> rows = List.of(List.of());
        for (String value : values) {
            rows = joined(rows, withSynonyms ? formsOf(value) : List.of(words(value)));
            rows = joined(rows, List.of(Collections.nCopies(gap, "")));
        }
        return rows;
    }

    /** The first and longest entry wins. */
    private static List<List<String>> formsOf(String text) {
        if (text.isEmpty()) return List.of(List.of());
        String first = RULES.stream()
                .flatMap(List::stream)
                .filter(entry -> (text + " ").startsWith(entry + " "))
                .max(Comparator.comparingInt(String::length))
                .orElse(text.split(" ", 2)[0]);
        List<String> forms =
                RULES.stream().filter(rule -> rule.contains(first)).findAny().orElse(List.of(first));
        return joined(
                forms.stream().map(JoinedWordsTest::words).toList(),
                formsOf(text.substring(first.length()).strip()));
    }

    private static List<List<String>> joined(List<List<String>> starts, List<List<String>> ends) {
        List<List<String>> rows = new ArrayList<>();
        for (List<String> start : starts) {
            for (List<String> end : ends)
                rows.add(Stream.concat(start.stream(), end.stream()).toList());
        }
        return rows;
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            stop same        ; stand tv         ; 1 ; stand for tv     ; stand for the tv
            stop same        ; tv stand         ; 2 ; stand tv         ; stand for tv
            stop same        ; stand oak        ; 2 ; stand for tv oak ; stand for the tv oak
            stop same        ; stand the oak    ; 0 ; stand for oak    ; stand for sofa oak
            same             ; stand oak        ; 1 ; stand tv oak     ; stand tv tv oak
            stop same        ; stand for the tv ; 1 ; stand for tv     ; stand tv
            same stop flatten_graph ; oak stand ; 1 ; ny oak the stand ; ny oak the the stand
            stop same unique ; stand tv         ; 0 ; stand tv         ; stand for tv
            stop same unique ; stand sofa       ; 0 ; oak stand oak sofa ; oak stand oak for sofa
            stop same unique ; oak stand oak sofa ; 0 ; oak stand sofa ; oak stand for sofa
            """)
    void aPhraseGoesByTheText(String filters, String text, int slop, String right, String wrong) throws IOException {
        MemoryIndex index = index(filters, filters, 100, List.of(List.of(right), List.of(wrong)));
        for (ObjectNode query : List.of(
                phrase(text, slop),
                clause("match_phrase_prefix", "title", object("query", text, "slop", slop)),
                clause("query_string", "query", '"' + text + "\"~" + slop, "type", "cross_fields")))
            assertThat(index.search(query)).as("%s", query).containsOnlyKeys("d0");
    }

    @ParameterizedTest
    @CsvSource({
        "stop same, stop same",
        "stop same flatten_graph, stop same",
        "stop same kstem, stop same kstem",
        "stop plain, stop same",
        "stop other, stop same"
    })
    void soDoesTheSynonymOfAMatch(String indexing, String searching) throws IOException {
        MemoryIndex index = index(
                indexing,
                searching,
                100,
                List.of(List.of("oak tables"), List.of("workbench"), List.of("oak for desk"), List.of("oak desk")));
        for (ObjectNode query : List.of(
                clause("match", "title", "workbench"),
                clause("match", "title", object("query", "workbench", "minimum_should_match", 1)),
                clause(
                        "multi_match",
                        "query",
                        "workbench",
                        "fields",
                        List.of("title", "body"),
                        "type",
                        "cross_fields")))
            assertThat(index.search(query)).as("%s", query).containsOnlyKeys("d0", "d1", "d3");
    }

    /** Each source that is read is reported as work. */
    @ParameterizedTest
    @CsvSource({
        "plain",
        "same",
        "same flatten_graph kstem",
        "stop same",
        "same stop",
        "same other",
        "word_delimiter_graph same"
    })
    void noSourceIsReadUnlessASynonymLiesBetweenTheWords(String filters) throws IOException {
        List<List<String>> titles = new ArrayList<>(List.of(List.of("stand tv pine")));
        titles.addAll(Collections.nCopies(400, List.of("stand red red pine" + " red".repeat(20) + " ny")));
        titles.addAll(Collections.nCopies(400, List.of("stand red pine" + " red".repeat(20) + " ny")));
        MemoryIndex index = index(filters, "lowercase", 100, titles);
        var reports = new AtomicInteger();
        assertThat(RequestWork.reportingTo(_ -> reports.incrementAndGet(), () -> index.count(phrase("stand pine", 1))))
                .isEqualTo(401);
        assertThat(reports).hasValueLessThan(200);
    }

    @Test
    void synonymsBetweenTheWordsAreFoundAllOverALargeSegment() throws IOException {
        List<List<String>> titles = IntStream.range(0, 27_000)
                .mapToObj(n -> List.of(n % 1_000 == 999 ? "stand ny pine" : "stand red red pine"))
                .collect(Collectors.toCollection(ArrayList::new));
        titles.set(0, List.of("stand tv pine"));
        assertThat(index("same", "same", 100, titles).count(phrase("stand pine", 1)))
                .isEqualTo(28);
    }

    /** Shows a known issue. */
    @Test
    void theSynonymOfAnUnfinishedTextGoesByPositions() throws IOException {
        MemoryIndex index = index("stop same", "stop same", 100, List.of(List.of("oak for desk")));
        assertThat(index.search(clause("match_bool_prefix", "title", "workbench")))
                .containsOnlyKeys("d0");
    }

    @Test
    void slopReachesThePartsOfOneCompound() throws IOException {
        MemoryIndex index = index("stop same parts", "stop", 100, List.of(List.of("oakstand")));
        assertThat(index.search(phrase("stand oak", 1))).containsOnlyKeys("d0");
    }

    @Test
    void aHugeSlopOverLongValuesIsAnswered() throws IOException {
        String filler = "ny the sofa tv ".repeat(500);
        MemoryIndex index =
                index("stop same", "stop same", 10_000, List.of(List.of("oak " + filler, filler + "stand")));
        assertThat(index.search(phrase("stand tv ny oak", 1_000_000))).containsOnlyKeys("d0");
        assertThat(index.search(phrase("stand tv ny oak", 14_000))).isEmpty();
    }
}
