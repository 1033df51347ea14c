package io.sluice.rest.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.rest.document.WriteRequest.Verb;
import io.sluice.source.SourceFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Splits a bulk's body into writes. A malformed action line refuses the whole body, since nothing after it can be
 * trusted to be an action; any other mistake fails one item.
 */
final class BulkParser {
    /** Clients cut their bulks at 5 MiB by default, and that many bytes hold fewer of the shortest items. */
    static final int MAX_ITEMS = 400_000;

    private static final RawJson EMPTY = RawJson.of(new byte[0]);

    private final byte[] body;
    private final Function<Verb, WriteRequest> withDefaults;
    private int position;
    private int lineNumber;

    private BulkParser(byte[] body, Function<Verb, WriteRequest> withDefaults) {
        this.body = body;
        this.withDefaults = withDefaults;
    }

    static List<WriteRequest> parse(byte[] body, Function<Verb, WriteRequest> withDefaults) {
        BulkParser parser = new BulkParser(body, withDefaults);
        List<WriteRequest> writes = new ArrayList<>();
        for (RawJson line = parser.nextLine(); line != null; line = parser.nextLine()) {
            if (writes.size() == MAX_ITEMS) {
                throw new SluiceException(
                        413, "illegal_argument_exception", "a bulk may have " + MAX_ITEMS + " items; split this one");
            }
            WriteRequest write = parser.action(line);
            write.finish(write.verb() == Verb.DELETE ? EMPTY : parser.source());
            writes.add(write);
        }
        if (writes.isEmpty()) throw SluiceException.invalid("no requests added");
        return writes;
    }

    /** The next line that is not blank. */
    private @Nullable RawJson nextLine() {
        while (position < body.length) {
            int end = position;
            while (end < body.length && body[end] != '\n') end++;
            RawJson line = RawJson.of(body, position, end);
            position = end + 1;
            lineNumber++;
            if (line.length() > 0) return line;
        }
        return null;
    }

    private RawJson source() {
        int actionLine = lineNumber;
        int afterAction = position;
        RawJson line = nextLine();
        if (line == null)
            throw SluiceException.illegalArgument("the action on line [" + actionLine + "] has no document after it");
        if (lineNumber == actionLine + 1 || !isAction(line)) return line;
        // The blank line stood for an empty document, and the next action must not be indexed in its place.
        position = afterAction;
        lineNumber = actionLine;
        return EMPTY;
    }

    private static boolean isAction(RawJson line) {
        try {
            Map<String, RawJson> members = line.members();
            return members.size() == 1
                    && members.entrySet().stream()
                            .allMatch(member -> Verb.named(member.getKey()) != null
                                    && member.getValue().isObject());
        } catch (SluiceException malformed) {
            return false;
        }
    }

    private WriteRequest action(RawJson line) {
        try (JsonParser in = Json.MAPPER.createParser(line.toBytes())) {
            expect(in, JsonToken.START_OBJECT);
            expect(in, JsonToken.FIELD_NAME);
            Verb verb = Verb.named(in.currentName());
            if (verb == null)
                throw malformed("expected one of [create, delete, index, update] but found [" + in.currentName() + "]");
            WriteRequest write = withDefaults.apply(verb);
            expect(in, JsonToken.START_OBJECT);
            while (in.nextValue() != JsonToken.END_OBJECT) option(in, write);
            expect(in, JsonToken.END_OBJECT);
            if (in.nextToken() != null) throw malformed("expected a new line after the action");
            return write;
        } catch (IOException e) {
            throw malformed(Json.malformed(e).reason());
        }
    }

    private void option(JsonParser in, WriteRequest write) throws IOException {
        String name = in.currentName();
        if (name.equals("_source")) {
            JsonNode filter = Json.MAPPER
                    .reader()
                    .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readTree(in);
            write.sourceFilter = SourceFilter.fromJson(filter);
        } else if (!in.currentToken().isScalarValue()) {
            throw malformed("expected a simple value for field [" + name + "] but found [" + in.currentToken() + "]");
        } else if (in.currentToken() != JsonToken.VALUE_NULL && !write.set(name, in.getText())) {
            throw SluiceException.illegalArgument(
                    "Action/metadata line [" + lineNumber + "] contains an unknown parameter [" + name + "]");
        }
    }

    private void expect(JsonParser in, JsonToken expected) throws IOException {
        JsonToken found = in.nextToken();
        if (found != expected) throw malformed("expected " + expected + " but found [" + found + "]");
    }

    private SluiceException malformed(String problem) {
        return SluiceException.illegalArgument("Malformed action/metadata line [" + lineNumber + "], " + problem);
    }
}
