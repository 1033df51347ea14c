package io.sluice.search;

import static io.sluice.search.SearchRig.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.IndexResources;
import io.sluice.write.FakeCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which terms a fuzzy or unfinished word stands for depends only on the live documents. */
final class ExpansionsTest {
    private static final int DOCUMENTS = 200;

    @TempDir
    Path root;

    private final Random random = new Random(69);
    private final Map<String, String> wordsById = new HashMap<>();

    /** Without the vocabularies in memory, Lucene finds the terms. */
    @ParameterizedTest
    @ValueSource(strings = {"", ", 'disabled_techniques': ['*']"})
    void theTermsOfReplacedDocumentsUseUpNone(String techniques) throws IOException {
        var catalog = new FakeCatalog(1, """
                {"properties": {"title": {"type": "text"}}}""");
        catalog.replaceSettings("""
                {"analysis": {"filter": {"same": {"type": "synonym_graph", "synonyms": ["tv, television set"]}},
                 "analyzer": {"same": {"tokenizer": "standard", "filter": ["same"]}}}}""");
        try (var rig = new SearchRig(root, 1, new IndexResources(), catalog)) {
            for (int round = 0; round < 6; round++) {
                for (int n = 0; n < (round == 0 ? DOCUMENTS : DOCUMENTS / 10); n++) {
                    String id = "" + (round == 0 ? n : random.nextInt(DOCUMENTS));
                    if (round % 2 == 1) {
                        if (wordsById.remove(id) != null) rig.shards.getFirst().delete(id);
                        continue;
                    }
                    wordsById.put(id, word(random));
                    rig.shards.getFirst().put(id, "{\"title\": \"tv " + wordsById.get(id) + "\"}");
                }
                rig.publish();
                // The same searches come again, so that caches may answer them.
                for (int search = 0; search < 30; search++)
                    check(rig, techniques, new Random((31L * (search % 15)) << 20));
            }
        }
    }

    private void check(SearchRig rig, String techniques, Random dice) {
        String word = word(dice);
        String start = word.substring(0, 2);
        int most = 1 + dice.nextInt(4);
        List<String> near =
                idsOf(other -> differences(word, other) <= 1, Comparator.comparing(other -> !other.equals(word)), most);
        List<String> finished = idsOf(other -> other.startsWith(start), (_, _) -> 0, most);
        String phrase =
                "{'match_phrase_prefix': {'title': {'query': 'tv %s', 'max_expansions': %d, 'analyzer': '%s'}}}";
        Map.of(
                        "{'fuzzy': {'title': {'value': '%s', 'fuzziness': 1, 'transpositions': false, 'max_expansions': %d}}}"
                                .formatted(word, most),
                        near,
                        phrase.formatted(start, most, "standard"),
                        finished,
                        phrase.formatted(start, most, "same"),
                        finished)
                .forEach((query, expected) -> assertThat(ids(
                                rig.node("client").search("", "{'size': 200, 'query': " + query + techniques + "}")))
                        .as(query)
                        .containsExactlyInAnyOrderElementsOf(expected));
    }

    /** Of the documents that have one of the first live words. */
    private List<String> idsOf(Predicate<String> fits, Comparator<String> order, int most) {
        List<String> first = wordsById.values().stream()
                .distinct()
                .filter(fits)
                .sorted(order.thenComparing(Comparator.naturalOrder()))
                .limit(most)
                .toList();
        return wordsById.keySet().stream()
                .filter(id -> first.contains(wordsById.get(id)))
                .toList();
    }

    private static String word(Random dice) {
        return dice.ints(4, 'a', 'e').mapToObj(Character::toString).collect(Collectors.joining());
    }

    private static long differences(String one, String other) {
        return IntStream.range(0, one.length())
                .filter(at -> one.charAt(at) != other.charAt(at))
                .count();
    }
}
