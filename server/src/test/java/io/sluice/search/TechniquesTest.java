package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.compare.Answers;
import io.sluice.compare.Dice;
import io.sluice.compare.RandomIndex;
import io.sluice.index.IndexResources;
import io.sluice.json.Json;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.column.Thresholds;
import io.sluice.search.plan.Technique;
import io.sluice.search.plan.Techniques;
import io.sluice.write.FakeCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No strategy or cache changes an answer. Each generated search is answered by plain Lucene, and then by a node that takes the paths
 * of large shards: with everything on, with one after another of the techniques that it used turned off, and with just two of those
 * on. Between rounds come writes, changes in place, deletes, a merge and evictions, and older points in time are searched too.
 * {@code -Dtechniques.seeds=N} and {@code -Dtechniques.first=N} try more.
 */
class TechniquesTest {
    private static final int SHARDS = 2;
    private static final int DOCUMENTS = 400;
    private static final int SHOP_DOCUMENTS = 3_000;
    private static final int SEARCHES = 30;
    private static final int ROUNDS = 6;
    private static final String HERE = "preference=_only_local";
    private static final List<String> OPTIONAL = labels(true);
    private static final List<String> PLAIN = labels(false);

    /** What the profiles of all seeds have shown. */
    private static final Set<String> USED = new TreeSet<>();

    private static final Set<String> ABANDONED = new TreeSet<>();

    /** A point in time, with plain Lucene's answers then. */
    private record Past(String pointInTime, List<JsonNode> answers) {}

    private final MemoryLedger memory = new MemoryLedger(1L << 30, Runnable::run);
    private final Map<Integer, ObjectNode> documents = new HashMap<>();
    private final List<String> differences = new ArrayList<>();
    private Dice dice;
    private RandomIndex index;
    private SearchRig rig;
    private RigNode node;
    private List<ObjectNode> searches;

    private static List<String> labels(boolean optional) {
        return Techniques.ALL.stream()
                .filter(technique -> technique.isOptional() == optional)
                .map(Technique::label)
                .toList();
    }

    static LongStream seeds() {
        long first = Long.getLong("techniques.first", 0);
        return LongStream.range(first, first + Long.getLong("techniques.seeds", 6));
    }

    @BeforeAll
    static void lowerThresholds() {
        System.setProperty(Thresholds.EAGER, "true");
    }

    @AfterAll
    static void everyTechniqueWasReached() {
        System.clearProperty(Thresholds.EAGER);
        // No profile shows the cache of bodies, without which no result is cached.
        USED.add(Technique.Cache.BODIES.label());
        assertThat(USED).containsAll(OPTIONAL).containsAll(PLAIN);
        assertThat(ABANDONED).contains("hits.top_scores", "hits.value_walk", "hits.keyword_walk");
    }

    /** A third of the seeds are a shop, whose many matches suit the strategies that skip. The others have every kind of field. */
    @ParameterizedTest
    @MethodSource("seeds")
    void answersAreThoseOfPlainLucene(long seed, @TempDir Path root) throws IOException {
        boolean shop = seed % 3 == 0;
        check(seed, shop ? RandomStorefront.of(seed, SHOP_DOCUMENTS) : RandomIndex.of(seed - seed / 3), shop, root);
    }

    static LongStream seedsOfWords() {
        return seeds().filter(seed -> seed % 6 == 0);
    }

    @ParameterizedTest
    @MethodSource("seedsOfWords")
    void soAreThoseThatNeedADictionary(long seed, @TempDir Path root) throws IOException {
        check(seed, RandomWords.of(seed), true, root);
    }

    @ParameterizedTest
    @MethodSource("seedsOfWords")
    void soAreThoseOfRangesShapesAndNearness(long seed, @TempDir Path root) throws IOException {
        check(seed, RandomIndex.ofRentals(seed), seed % 12 != 0, root);
    }

    private void check(long seed, RandomIndex generated, boolean shop, Path root) throws IOException {
        dice = new Dice(~seed);
        index = generated;
        int count = shop ? 2 * SEARCHES : SEARCHES;
        searches = dice.some(count, count, () -> dice.among(index.searches()).get());
        var catalog = new FakeCatalog(SHARDS, index.mappings().toString());
        catalog.replaceSettings(index.settings().toString());
        try (SearchRig opened = new SearchRig(root, 2, new IndexResources(), catalog)) {
            rig = opened;
            node = new RigNode("p", rig, memory);
            rig.replace(node);
            for (int n = 0; n < (shop ? SHOP_DOCUMENTS : DOCUMENTS); n++) put(n);
            List<Past> pasts = new ArrayList<>();
            for (int round = 0; round < ROUNDS; round++) {
                rig.publish();
                pasts.add(compareNow("round " + round));
                for (Past past : List.of(dice.among(pasts), pasts.getLast()))
                    compareAt(past, "round " + round + " as of " + pasts.indexOf(past));
                if (dice.oneIn(4)) evict();
                change(round % 2 == 0);
                if (round == ROUNDS / 2) dice.among(rig.shards).merge();
            }
            if (node.results("cached") > 0) USED.add(Technique.Cache.RESULTS.label());
        }
        assertThat(differences).as("seed %d", seed).isEmpty();
    }

    private Past compareNow(String when) {
        List<JsonNode> answers = new ArrayList<>();
        for (ObjectNode search : searches) {
            ObjectNode plain = ask(profiledWithout(search, List.of("*")));
            Set<String> ofLucene = labelsIn(plain, "used");
            assertThat(ofLucene).isSubsetOf(PLAIN);
            USED.addAll(ofLucene);
            answers.add(plain.without("profile"));
            compareEachPlan(when, search, plain);
        }
        assertThat(answers).filteredOn(answer -> answer.has("hits")).hasSizeGreaterThan(searches.size() / 2);
        JsonNode opened = node.request("create_pit", "index=items&keep_alive=1h&" + HERE, "");
        return new Past(opened.required("pit_id").asText(), answers);
    }

    private void compareEachPlan(String when, ObjectNode search, JsonNode plain) {
        List<String> disabled = new ArrayList<>();
        Set<String> seen = new TreeSet<>();
        while (true) {
            List<String> used = compareWithout(disabled, when, search, plain);
            if (used.isEmpty()) break;
            seen.addAll(used);
            // Strategies go first, or the caches would mostly be off before the later ones are tried.
            List<String> strategies =
                    used.stream().filter(label -> !label.startsWith("cache.")).toList();
            if (strategies.isEmpty() && dice.oneIn(2)) break;
            disabled.add(dice.among(strategies.isEmpty() || dice.oneIn(4) ? used : strategies));
        }
        if (seen.isEmpty()) return;
        List<String> allButTwo = new ArrayList<>(OPTIONAL);
        allButTwo.removeAll(dice.some(2, 2, () -> dice.among(List.copyOf(seen))));
        compareWithout(allButTwo, when, search, plain);
    }

    /** Returns the optional techniques that it used. */
    private List<String> compareWithout(List<String> disabled, String when, ObjectNode search, JsonNode plain) {
        ObjectNode request = profiledWithout(search, disabled);
        ObjectNode answer = ask(request);
        Set<String> used = labelsIn(answer, "used");
        assertThat(used).noneMatch(disabled::contains);
        USED.addAll(used);
        ABANDONED.addAll(labelsIn(answer, "abandoned"));
        compare(when + " by " + used, request, answer.without("profile"), plain);
        return used.stream().filter(OPTIONAL::contains).toList();
    }

    /** Twice, so that the second answer can be a cached one. */
    private void compareAt(Past past, String when) {
        for (int i = 0; i < searches.size(); i++) {
            ObjectNode request = searches.get(i).deepCopy().setAll(Dice.clause("pit", "id", past.pointInTime()));
            for (int times = 0; times < 2; times++)
                compare(when, request, ask(request), past.answers().get(i));
        }
    }

    /** Hits must be equal to the last bit of each score. Only the sums of aggregations may be rounded in another order. */
    private void compare(String when, JsonNode request, JsonNode answer, JsonNode plain) {
        String difference = Answers.difference("", answer, plain).orElse(null);
        if (difference == null && !answer.path("hits").equals(plain.path("hits")))
            difference = "got " + answer.path("hits") + ", expected " + plain.path("hits");
        if (difference != null) differences.add(when + ": " + difference + " for " + request);
    }

    private static ObjectNode profiledWithout(ObjectNode search, Collection<String> disabled) {
        ObjectNode request = search.deepCopy().put("profile", true);
        return request.set(Techniques.OPTION, Json.MAPPER.valueToTree(disabled));
    }

    private static Set<String> labelsIn(JsonNode answer, String kind) {
        Set<String> labels = new TreeSet<>();
        for (JsonNode list : answer.path("profile").findValues(kind)) list.forEach(label -> labels.add(label.asText()));
        return labels;
    }

    private ObjectNode ask(ObjectNode search) {
        // The rig would take an apostrophe for a quote.
        var answer = (ObjectNode) node.request(
                "search", search.has("pit") ? "" : HERE, search.toString().replace("'", "\\u0027"));
        return answer.without("pit_id");
    }

    private void put(int n) throws IOException {
        documents.put(n, index.document().apply(n));
        rig.shards.get(n % SHARDS).put("d" + n, documents.get(n).toString());
    }

    private void change(boolean onlyInPlace) throws IOException {
        for (int left = dice.pick(3, 20, 120); left > 0; left--) {
            int n = dice.between(0, documents.size() - 1);
            RigShard shard = rig.shards.get(n % SHARDS);
            if (onlyInPlace || dice.oneIn(2))
                shard.amend("d" + n, index.change().apply(documents.get(n)).toString());
            else if (dice.oneIn(3)) shard.delete("d" + n);
            else put(n);
        }
    }

    private void evict() {
        long cached = memory.total().usedBytes();
        Account pressure = memory.account("pressure");
        pressure.set(memory.heapBytes());
        pressure.set(0);
        assertThat(memory.total().usedBytes()).isLessThan(cached);
    }
}
