package io.sluice.tool.load;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Turns a line into an item. It is also the options that say how. */
final class ItemParser {
    private static final ObjectReader EXACT_NUMBERS = Json.MAPPER
            .reader()
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);
    private static final Set<String> BULK_ACTIONS = Set.of("index", "create", "update", "delete");

    @Option(
            names = "--id-field",
            paramLabel = "FIELD",
            description = "The field with each document's id. Default: a new id for each line.")
    private @Nullable String idField;

    @Option(names = "--routing-field", paramLabel = "FIELD", description = "The field with its routing key.")
    private @Nullable String routingField;

    @Option(
            names = "--version-field",
            paramLabel = "FIELD",
            description =
                    "The field with its external version. A line is skipped if the index has that version or a later one.")
    private @Nullable String versionField;

    @Option(
            names = "--source-field",
            paramLabel = "FIELD",
            description =
                    "The field with the document itself, such as _source in exported hits. Default: the whole line.")
    private @Nullable String sourceField;

    /** Ids are made here and not by the cluster, so that a bulk can be sent twice without doubling its documents. */
    private final String idPrefix = HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits()) + "-";

    /** Why one line cannot be loaded. */
    static final class BadLineException extends Exception {
        BadLineException(String reason) {
            super(reason, null, false, false);
        }
    }

    boolean versioned() {
        return versionField != null;
    }

    /** Null for a blank line. Throws an IOException if the whole input is of the wrong kind. */
    @Nullable
    Item parse(Lines.Line line) throws BadLineException, IOException {
        String text = decode(line);
        if (text.isEmpty()) return null;
        if (line.number() == 1 && text.startsWith("["))
            throw new IOException(
                    "the input is a JSON array, and this command wants one document a line. Convert it with jq -c '.[]'");
        JsonNode document = read(text);
        if (line.number() == 1
                && document.size() == 1
                && BULK_ACTIONS.stream()
                        .anyMatch(action -> document.path(action).isObject()))
            throw new IOException(
                    "line 1 is a bulk action, and this command wants one document a line. Send that file to /_bulk");
        String id = idField == null ? idPrefix + line.number() : key(document, idField);
        ObjectNode action = Json.object();
        ObjectNode options = action.putObject("index").put("_id", id);
        if (routingField != null) options.put("routing", key(document, routingField));
        if (versionField != null)
            options.put("version", key(document, versionField)).put("version_type", "external");
        return new Item(
                line.number(), id, action + "\n" + (sourceField == null ? text : field(document, sourceField)) + "\n");
    }

    private static String decode(Lines.Line line) throws BadLineException {
        if (line.bytes() == null) throw new BadLineException("longer than " + (Lines.MAX_LINE_BYTES >> 20) + " MiB");
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(line.bytes()))
                    .toString();
            return (text.startsWith("\uFEFF") ? text.substring(1) : text).strip();
        } catch (CharacterCodingException e) {
            throw new BadLineException("not UTF-8");
        }
    }

    private static JsonNode read(String text) throws BadLineException {
        if (!text.startsWith("{"))
            throw new BadLineException("not a JSON object; each line must hold one whole document");
        try {
            return EXACT_NUMBERS.readTree(text);
        } catch (JacksonException e) {
            throw new BadLineException("not one JSON object: " + Json.complaint(e));
        }
    }

    private static String key(JsonNode document, String name) throws BadLineException {
        JsonNode value = field(document, name);
        if (value.isIntegralNumber() || (value.isTextual() && !value.asText().isEmpty())) return value.asText();
        throw new BadLineException("the field [" + name + "] must be a whole number or a string that is not empty");
    }

    /** Dots lead into objects, unless the document has a key with those dots in it. */
    private static JsonNode field(JsonNode document, String name) throws BadLineException {
        JsonNode value = document;
        for (String step : document.has(name) ? new String[] {name} : name.split("\\.", -1)) value = value.path(step);
        if (value.isMissingNode()) throw new BadLineException("it has no field [" + name + "]");
        return value;
    }
}
