package io.sluice.bench.verify;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.Reply;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of a search's answer that are checked. */
@JsonIgnoreProperties(ignoreUnknown = true)
public record CheckedAnswer(
        @JsonProperty("timed_out") boolean timedOut,
        @JsonProperty(value = "_shards", required = true) Shards shards,
        @JsonProperty(required = true) Hits hits,
        @Nullable JsonNode aggregations) {

    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Shards(int total, int successful, int failed) {}

    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Hits(
            @JsonProperty(required = true) Total total,
            @JsonProperty(required = true) List<Hit> hits) {}

    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Total(
            long value, @JsonProperty(required = true) String relation) {
        boolean exact() {
            return relation.equals("eq");
        }
    }

    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Hit(
            @JsonProperty(value = "_id", required = true) String id,
            @JsonProperty("_score") double score,

            @JsonProperty(value = "_source", required = true)
            Source source) {}

    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Source(
            @Nullable String seller,
            @Nullable String title,
            @Nullable String brand,
            @Nullable String category,
            double price,
            int stock,
            long edition,
            @JsonProperty("price_rev") long priceRevision,
            @JsonProperty("stock_rev") long stockRevision,
            long marker) {}

    /** Throws unless the reply is an answer from all shards. */
    public static CheckedAnswer complete(Reply reply) throws IOException {
        CheckedAnswer answer = reply.ok() ? reply.read(CheckedAnswer.class) : null;
        if (answer == null || !answer.complete()) throw new IOException(reply.summary());
        return answer;
    }

    public boolean complete() {
        return !timedOut && shards.failed() == 0 && shards.successful() == shards.total();
    }
}
