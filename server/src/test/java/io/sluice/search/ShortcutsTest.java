package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.compare.Answers;
import io.sluice.compare.Dice;
import io.sluice.compare.RandomIndex;
import io.sluice.index.IndexResources;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.column.Thresholds;
import io.sluice.write.FakeCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No cache or column changes an answer. A node that takes the paths of large shards and keeps all that it can is compared with new
 * nodes, for which the shards are too small for those paths. {@code -Dshortcuts.seeds=N} and {@code -Dshortcuts.first=N} try more.
 */
class ShortcutsTest {
    private static final int SHARDS = 2;
    private static final int DOCUMENTS = 400;
    private static final int SEARCHES = 30;
    private static final int ROUNDS = 6;
    private static final String HERE = "preference=_only_local";

    private record Past(String pointInTime, List<JsonNode> answers) {}

    private final MemoryLedger memory = new MemoryLedger(1L << 30, Runnable::run);
    private final Map<Integer, ObjectNode> documents = new HashMap<>();
    private final List<String> differences = new ArrayList<>();
    private Dice dice;
    private RandomIndex index;
    private SearchRig rig;
    private List<ObjectNode> searches;

    static LongStream seeds() {
        long first = Long.getLong("shortcuts.first", 8);
        return LongStream.range(first, first + Long.getLong("shortcuts.seeds", 4));
    }

    @AfterEach
    void restoreThresholds() {
        System.clearProperty(Thresholds.EAGER);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void wholeAnswersAreTheSameWithAndWithoutThem(long seed, @TempDir Path root) throws IOException {
        dice = new Dice(~seed);
        index = RandomIndex.of(seed);
        searches =
                dice.some(SEARCHES, SEARCHES, () -> dice.among(index.searches()).get());
        var catalog = new FakeCatalog(SHARDS, index.mappings().toString());
        catalog.replaceSettings(index.settings().toString());
        try (SearchRig opened = new SearchRig(root, 2, new IndexResources(), catalog)) {
            RigNode warm = new RigNode("p", opened, memory);
            rig = opened;
            rig.replace(warm);
            for (int n = 0; n < DOCUMENTS; n++) put(n);
            List<Past> pasts = new ArrayList<>();
            for (int round = 0; round < ROUNDS; round++) {
                rig.publish();
                List<JsonNode> plain = plainAnswers();
                System.setProperty(Thresholds.EAGER, "true");
                compare(warm, "round " + round, Dice.object(), plain);
                pasts.add(new Past(
                        warm.request("create_pit", "index=items&keep_alive=1h&" + HERE, "")
                                .required("pit_id")
                                .asText(),
                        plain));
                for (Past past : List.of(pasts.getLast(), dice.among(pasts), pasts.getLast()))
                    compare(
                            warm,
                            "round " + round + " as of " + pasts.indexOf(past),
                            Dice.clause("pit", "id", past.pointInTime()),
                            past.answers());
                if (dice.oneIn(4)) evict();
                change(round % 2 == 0);
                if (round == ROUNDS / 2) dice.among(rig.shards).merge();
            }
        }
        assertThat(differences).as("seed %d", seed).isEmpty();
    }

    private void put(int n) throws IOException {
        documents.put(n, index.document().apply(n));
        rig.shards.get(n % SHARDS).put("d" + n, documents.get(n).toString());
    }

    private void change(boolean onlyInPlace) throws IOException {
        for (int left = dice.pick(3, 20, 120); left > 0; left--) {
            int n = dice.between(0, DOCUMENTS - 1);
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

    private List<JsonNode> plainAnswers() {
        restoreThresholds();
        List<JsonNode> answers = new ArrayList<>();
        for (ObjectNode search : searches) {
            try (RigNode cold = new RigNode("p", rig)) {
                answers.add(ask(cold, search));
            }
        }
        assertThat(answers).filteredOn(answer -> answer.has("hits")).hasSizeGreaterThan(SEARCHES / 2);
        return answers;
    }

    private void compare(RigNode warm, String when, ObjectNode view, List<JsonNode> plain) {
        for (int i = 0; i < SEARCHES; i++) {
            ObjectNode search = searches.get(i);
            Answers.difference("", ask(warm, search.deepCopy().setAll(view)), plain.get(i))
                    .ifPresent(difference -> differences.add(when + ": " + difference + " for " + search));
        }
    }

    private static JsonNode ask(RigNode node, ObjectNode search) {
        // The rig would take an apostrophe for a quote.
        var answer = (ObjectNode) node.request(
                "search", search.has("pit") ? "" : HERE, search.toString().replace("'", "\\u0027"));
        return answer.without("pit_id");
    }
}
