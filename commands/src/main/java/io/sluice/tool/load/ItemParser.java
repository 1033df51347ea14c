package io.sluice.tool.load;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Turns a line into an item. It is also the options that say how. */
final class ItemParser {
    private static final String ID = "_id";
    private static final String ROUTING = "_routing";
    private static final String SOURCE = "_source";
    private static final String VERSION = "_version";

    @Option(
            names = "--id-field",
            paramLabel = "FIELD",
            description =
                    "The field with each document's id. Default: an exported hit's _id, or else a new id for each line.")
    private @Nullable String idField;

    @Option(
            names = "--routing-field",
            paramLabel = "FIELD",
            description = "The field with its routing key. Default: an exported hit's _routing, if it has one.")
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
                    "The field with the document itself. Default: an exported hit's _source, or else the whole line.")
    private @Nullable String sourceField;

    @Option(
            names = "--keep-existing",
            negatable = true,
            description =
                    "Skip a line if anything but such a load has written its id, or deleted it within index.gc_deletes."
                            + " It stores no versions. Without options, exported hits keep theirs, and skip any id that has one."
                            + " With --no-keep-existing they replace whatever has their id.")
    private @Nullable Boolean keepExisting;

    /** Ids are made here and not by the cluster, so that a bulk can be sent twice without doubling its documents. */
    private final String idPrefix = HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits()) + "-";

    private final InputKind kind = new InputKind();

    /** Why one line cannot be loaded. */
    static final class BadLineException extends Exception {
        BadLineException(String reason) {
            super(reason, null, false, false);
        }
    }

    /** An item, and its source as a tree. */
    record Parsed(Item item, JsonNode source) {}

    /** Null for a blank line. Throws an IOException if the whole input is of the wrong kind. */
    @Nullable
    Parsed parse(Lines.Line line) throws BadLineException, IOException {
        String text = decode(line);
        if (text.isEmpty()) return null;
        JsonNode document;
        try {
            document = read(text);
        } catch (BadLineException e) {
            kind.checkOther(line.number(), text);
            throw e;
        }
        // No document may have these names at its top, so a line that has them is an exported hit.
        boolean hit = document.has(SOURCE) && (document.has(ID) || SOURCE.equals(sourceField));
        if (hit || (sourceField != null && document.has(steps(document, sourceField)[0]))) kind.onKnownDocument();
        else
            kind.checkDocument(
                    line.number(),
                    document,
                    idField != null && at(document, idField).isValueNode());
        String idName = idField == null && hit && document.has(ID) ? ID : idField;
        String sourceName = sourceField == null && hit ? SOURCE : sourceField;
        // A hit's version says nothing about another id.
        boolean keepsId = hit && ID.equals(idName);
        boolean keepsVersion = keepsId && document.has(VERSION) && versionField == null && sourceField == null;
        boolean yields = keepsVersion && keepExisting == null;
        String id = idName == null ? idPrefix + line.number() : key(document, idName);
        String routing = routing(document, hit);
        Long version = version(document, yields ? VERSION : versionField, hit);
        Item item = new Item(
                line.number(),
                id,
                idKind(idName, hit),
                routing,
                version,
                yields,
                version != null && versionField == null && !keepsId,
                keepsVersion && Boolean.FALSE.equals(keepExisting)
                        ? document.path(VERSION).asLong()
                        : Item.NO_LEAST_VERSION,
                keepsId ? origin(document) : Item.NO_ORIGIN,
                sourceName == null ? text : written(text, document, sourceName));
        return new Parsed(item, sourceName == null ? document : field(document, sourceName));
    }

    /** Throws if the input has turned out to be of the wrong kind. */
    void checkEnd() throws IOException {
        kind.checkEnd();
    }

    void checkOptions() {
        require(
                versionField == null || !Boolean.TRUE.equals(keepExisting),
                "give --version-field or --keep-existing, not both");
    }

    private Item.IdKind idKind(@Nullable String idName, boolean hit) {
        if (idName == null) return Item.IdKind.MADE_UP;
        return hit || routingField != null || versionField != null ? Item.IdKind.TRACKED : Item.IdKind.PLAIN;
    }

    private static long origin(JsonNode hit) {
        String place = hit.path("_index").asText() + " " + hit.path(ROUTING).asText("");
        return UUID.nameUUIDFromBytes(place.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }

    /** A hit has a routing key only if its document was written with one. */
    private @Nullable String routing(JsonNode document, boolean hit) throws BadLineException {
        String name = routingField == null && hit ? ROUTING : routingField;
        return name == null || (name.equals(ROUTING) && !document.hasNonNull(ROUTING)) ? null : key(document, name);
    }

    private @Nullable Long version(JsonNode document, @Nullable String name, boolean hit) throws BadLineException {
        if (name == null)
            return Objects.requireNonNullElse(keepExisting, hit && sourceField == null) ? Item.LOWEST_VERSION : null;
        try {
            return Long.parseLong(key(document, name));
        } catch (NumberFormatException e) {
            throw new BadLineException("the field [" + name + "] must be a whole number of at most 18 digits");
        }
    }

    /** The field's own text, since a parsed number could come out spelled in another way. */
    private static String written(String line, JsonNode document, String name) throws BadLineException {
        if (!field(document, name).isObject())
            throw new BadLineException("the field [" + name + "] is not a JSON object");
        RawJson value = RawJson.of(line.getBytes(StandardCharsets.UTF_8));
        for (String step : steps(document, name))
            value = Objects.requireNonNull(value.members(Json.AROUND_DOCUMENTS).get(step));
        return value.toString();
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
            return Json.AROUND_DOCUMENTS.readTree(text);
        } catch (JacksonException e) {
            throw new BadLineException("not one JSON object: " + Json.complaint(e));
        }
    }

    private static String key(JsonNode document, String name) throws BadLineException {
        JsonNode value = field(document, name);
        // It would be sent as "?", and so name another document.
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(value.asText()))
            throw new BadLineException("the field [" + name + "] has an unpaired surrogate");
        if (value.isIntegralNumber() || (value.isTextual() && !value.asText().isEmpty())) return value.asText();
        throw new BadLineException("the field [" + name + "] must be a whole number or a string that is not empty");
    }

    /** Dots lead into objects, unless the document has a key with those dots in it. */
    private static String[] steps(JsonNode document, String name) {
        return document.has(name) ? new String[] {name} : name.split("\\.", -1);
    }

    private static JsonNode field(JsonNode document, String name) throws BadLineException {
        JsonNode value = at(document, name);
        if (value.isMissingNode()) throw new BadLineException("it has no field [" + name + "]");
        return value;
    }

    private static JsonNode at(JsonNode document, String name) {
        JsonNode value = document;
        for (String step : steps(document, name)) value = value.path(step);
        return value;
    }
}
