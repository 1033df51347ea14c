package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.launch.TestCluster;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The recipe's settings, on a real broker and Connect worker. */
final class KafkaIT {
    private static final Duration OUTAGE = Duration.ofSeconds(40);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final Pattern RECIPES_INDEX = Pattern.compile("--json '(.*?)'", Pattern.DOTALL);

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1");

    private final Random random = new Random(1);
    private final Map<String, Integer> expected = new TreeMap<>();
    private int records;

    @Test
    void aSinkWaitsOutAnOutageOfTheStoreAndLosesNothing(@TempDir Path folder) throws Exception {
        cluster.createIndex("items", """
                {"settings": {"number_of_shards": 2, "number_of_replicas": 0},
                 "mappings": {"properties": {"edition": {"type": "long"}}}}""");
        try (Kafka kafka = new Kafka(folder)) {
            kafka.startBroker();
            BufferedWriter topic = kafka.startProducer("listings");
            kafka.startConnector("items", settingsOfTheRecipe().put("connection.url", cluster.url()));
            produce(topic, 1_000);
            assertThat(awaitListings()).isEqualTo(expected);

            cluster.storeFaults("{\"errorRate\": 1}");
            for (int second = 0; second < OUTAGE.toSeconds(); second++) {
                produce(topic, 100);
                Thread.sleep(1_000);
            }
            cluster.storeFaults("{}");
            assertRunning(kafka.taskOf("items"));
            assertThat(awaitListings()).isEqualTo(expected);
            assertRunning(kafka.taskOf("items"));
        }
    }

    /** A task that Connect has replaced sends its bulks until it has used up three flushes: one to commit, and two as it stops. */
    @Test
    void theRecipesIndexRemembersADeleteForLongerThanATaskCanLinger() throws IOException {
        cluster.createIndex(
                "recipe",
                RECIPES_INDEX
                        .matcher(recipe())
                        .results()
                        .findFirst()
                        .orElseThrow()
                        .group(1));
        String kept = cluster.get("/recipe/_settings")
                .ok()
                .at("/recipe/settings/index/gc_deletes")
                .asText();
        assertThat(kept).endsWith("d");
        assertThat(Duration.parse("P" + kept))
                .isGreaterThan(Duration.ofMillis(
                        3 * settingsOfTheRecipe().path("flush.timeout.ms").asLong()));
    }

    private static void assertRunning(JsonNode task) {
        assertThat(task.path("state").asText()).as(task::toString).isEqualTo("RUNNING");
    }

    private static ObjectNode settingsOfTheRecipe() throws IOException {
        String block = recipe().split("```json", 2)[1].split("```", 2)[0];
        return (ObjectNode) Json.parse(block.getBytes(StandardCharsets.UTF_8));
    }

    private static String recipe() throws IOException {
        return Files.readString(Path.of("docs/recipes/kafka.md"));
    }

    private void produce(BufferedWriter topic, int count) throws IOException {
        for (int left = count; left > 0; left--, records++) {
            String id = "L" + random.nextInt(1_500);
            boolean deletes = random.nextInt(10) == 0;
            if (deletes) expected.remove(id);
            else expected.put(id, records);
            topic.write(id + "\t" + (deletes ? "null" : "{\"edition\": " + records + "}") + "\n");
        }
        topic.flush();
    }

    /** What the index has once that is all, or else when the time is up. */
    private Map<String, Integer> awaitListings() throws InterruptedException {
        Map<String, Integer> found = new TreeMap<>();
        for (Instant end = Instant.now().plus(PATIENCE);
                !found.equals(expected) && Instant.now().isBefore(end); ) {
            Thread.sleep(500);
            TestCluster.Response answer = cluster.get("/items/_search?size=2000");
            if (answer.status() != 200) continue;
            found.clear();
            for (JsonNode hit : answer.ok().at("/hits/hits"))
                found.put(hit.path("_id").asText(), hit.at("/_source/edition").asInt());
        }
        return found;
    }
}
