import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkConnector;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;

/**
 * Stands in for the recipe's connector, which Maven Central lacks, and gives up where that does. It sends a bulk again if the whole
 * fails or an item gets a 429. Any other error of an item, but for a conflict, ends its task.
 */
public final class StrictSink extends SinkConnector {
    private Map<String, String> settings;

    @Override
    public String version() {
        return "1";
    }

    @Override
    public void start(Map<String, String> given) {
        settings = given;
    }

    @Override
    public Class<? extends Task> taskClass() {
        return Sender.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int most) {
        return List.of(settings);
    }

    @Override
    public void stop() {}

    @Override
    public ConfigDef config() {
        return new ConfigDef();
    }

    public static final class Sender extends SinkTask {
        private static final ObjectMapper JSON = new ObjectMapper();

        private final HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        private Map<String, String> settings;

        @Override
        public String version() {
            return "1";
        }

        @Override
        public void start(Map<String, String> given) {
            settings = given;
        }

        @Override
        public void put(Collection<SinkRecord> records) {
            if (records.isEmpty()) return;
            StringBuilder lines = new StringBuilder();
            for (SinkRecord record : records) {
                lines.append("{\"%s\": {\"_id\": \"%s\", \"version\": %d, \"version_type\": \"external\"}}\n"
                        .formatted(record.value() == null ? "delete" : "index", record.key(), record.kafkaOffset()));
                if (record.value() != null)
                    lines.append((JsonNode) JSON.valueToTree(record.value())).append('\n');
            }
            try {
                for (int retries = 0; !send(lines.toString()); retries++) {
                    if (retries == Integer.parseInt(settings.get("max.retries")))
                        throw new ConnectException("no retries are left");
                    Thread.sleep((Long.parseLong(settings.get("retry.backoff.ms")) << retries) / 2);
                }
            } catch (IOException | InterruptedException e) {
                throw new ConnectException(e);
            }
        }

        private boolean send(String lines) throws IOException, InterruptedException {
            String index = settings.get("topic.to.existing.resource.mapping").split(":")[1];
            HttpResponse<String> answer = http.send(
                    HttpRequest.newBuilder(URI.create(settings.get("connection.url") + "/" + index + "/_bulk"))
                            .header("Content-Type", "application/x-ndjson")
                            .POST(HttpRequest.BodyPublishers.ofString(lines))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            if (answer.statusCode() != 200) return false;
            for (JsonNode item : JSON.readTree(answer.body()).path("items")) {
                JsonNode outcome = item.elements().next();
                int status = outcome.path("status").asInt();
                if (status == 429) return false;
                if (outcome.has("error") && status != 409) throw new ConnectException(outcome.toString());
            }
            return true;
        }

        @Override
        public void stop() {
            http.shutdownNow();
        }
    }
}
