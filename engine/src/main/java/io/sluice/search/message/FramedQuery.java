package io.sluice.search.message;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import io.sluice.json.Json;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A search body cut into its query and its <i>frame</i>, which is the same body with an empty query. An application has few frames,
 * with its facets, sorts and fields, around any number of queries. So only the query need be parsed for each search.
 */
final class FramedQuery {
    /** A frame is a copy, which no budget counts. */
    private static final int MOST_BYTES = 16 << 10;

    /** A tree notices a repeated name for nothing, where the parser would keep a set. */
    private static final ObjectReader QUERIES = Json.MAPPER
            .readerFor(JsonNode.class)
            .with(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .without(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

    final byte[] bytes;
    final byte[] frame;
    final JsonNode query;
    final Mentions mentions;

    private FramedQuery(byte[] bytes, JsonNode query, int opening, int closing) {
        this.bytes = bytes;
        this.query = query;
        this.mentions = new Mentions(query);
        this.frame = Arrays.copyOf(bytes, opening + 1 + bytes.length - closing);
        System.arraycopy(bytes, closing, frame, opening + 1, bytes.length - closing);
    }

    /** Null unless it has a well-formed query that leaves the frame's meaning alone. The frame itself is not checked. */
    static @Nullable FramedQuery of(byte[] bytes) {
        if (bytes.length > MOST_BYTES) return null;
        try (JsonParser parser = QUERIES.createParser(bytes)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) return null;
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (parser.nextToken() == JsonToken.START_OBJECT && name.equals("query")) return cut(bytes, parser);
                parser.skipChildren();
            }
            return null;
        } catch (IOException _) {
            // Parsing the whole body will say what is wrong.
            return null;
        }
    }

    private static @Nullable FramedQuery cut(byte[] bytes, JsonParser parser) throws IOException {
        int opening = (int) parser.currentTokenLocation().getByteOffset();
        // Only UTF-8 is read by its bytes.
        if (opening < 0) return null;
        JsonNode query = QUERIES.readValue(parser);
        var parts = new FramedQuery(
                bytes, query, opening, (int) parser.currentTokenLocation().getByteOffset());
        return query.has("hybrid") || parts.mentions.mayReferElsewhere ? null : parts;
    }
}
