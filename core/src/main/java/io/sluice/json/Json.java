package io.sluice.json;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The one JSON configuration: duplicate keys, trailing text and deep nesting are errors. */
public final class Json {
    public static final int MAX_NESTING = 100;

    public static final ObjectMapper MAPPER = mapper(MAX_NESTING);

    /** For answers and exported hits, which have a few levels of their own around a document of any depth. */
    public static final ObjectMapper AROUND_DOCUMENTS = mapper(StreamReadConstraints.DEFAULT_MAX_DEPTH);

    /** For a body that may have a whole file as one string. */
    private static final ObjectMapper WITH_FILES = mapper(MAX_NESTING, Integer.MAX_VALUE);

    private Json() {}

    private static ObjectMapper mapper(int maxNesting) {
        return mapper(maxNesting, StreamReadConstraints.DEFAULT_MAX_STRING_LEN);
    }

    private static ObjectMapper mapper(int maxNesting, int maxStringLength) {
        return new ObjectMapper(JsonFactory.builder()
                        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                        .streamReadConstraints(StreamReadConstraints.builder()
                                .maxNestingDepth(maxNesting)
                                .maxStringLength(maxStringLength)
                                .build())
                        .build())
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    }

    public static ObjectNode object() {
        return MAPPER.createObjectNode();
    }

    /** Parses a client's JSON. What is malformed becomes a 400. */
    public static JsonNode parse(byte[] bytes) {
        return parse(MAPPER, bytes);
    }

    /** The same, with no limit on the length of a string. */
    public static JsonNode parseWithFiles(byte[] bytes) {
        return parse(WITH_FILES, bytes);
    }

    private static JsonNode parse(ObjectMapper mapper, byte[] bytes) {
        try {
            return mapper.readTree(bytes);
        } catch (IOException e) {
            throw malformed(e);
        }
    }

    /** The 400 for what a parser threw. */
    public static SluiceException malformed(IOException e) {
        return SluiceException.parsing("malformed JSON: " + complaint(e));
    }

    /** What a parser found wrong, without its advice on Jackson's own settings. */
    public static String complaint(IOException e) {
        if (!(e instanceof JacksonException json)) return String.valueOf(e.getMessage());
        return json.getOriginalMessage().replaceFirst("(?s)( \\(start marker| \\(bound as|: enable `).*", "");
    }

    public static byte[] toBytes(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
