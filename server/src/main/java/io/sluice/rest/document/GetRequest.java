package io.sluice.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonSize;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestRequest;
import io.sluice.source.SourceFilter;
import io.sluice.write.Checks;
import io.sluice.write.Document;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One get, from a URL or from an entry of a multi-get. */
final class GetRequest extends DocumentRequest {
    private final boolean realtime;
    private @Nullable List<String> storedFields;
    private @Nullable Schema schema;
    private @Nullable Long version;
    private @Nullable String named;

    GetRequest(RestRequest request) {
        index = request.param("index");
        id = request.param("id");
        routing = request.param("routing");
        sourceFilter = request.sourceFilter();
        realtime = request.flag("realtime", true);
        if (request.has("stored_fields")) storedFields = request.list("stored_fields");
        if (request.has("version")) version = Checks.unless(Checks.ANY_VERSION, request.number("version", 0));
        // Reads compare versions for equality whatever their type.
        Checks.versionType(request.param("version_type", "internal"));
    }

    /** An entry of a multi-get. It shares the URL's lists, which may be long. */
    GetRequest(GetRequest defaults) {
        index = defaults.index;
        routing = defaults.routing;
        sourceFilter = defaults.sourceFilter;
        realtime = defaults.realtime;
        storedFields = defaults.storedFields;
    }

    /** Sets an option by its name in an entry of a multi-get. */
    void set(String name, JsonNode value) {
        if (value.isNull()) return;
        switch (name) {
            case "_index" -> index = text(name, value);
            case "_id" -> id = text(name, value);
            case "routing" -> routing = text(name, value);
            case "version" ->
                version = Checks.unless(Checks.ANY_VERSION, RestRequest.parseNumber(name, text(name, value)));
            case "version_type" -> Checks.versionType(text(name, value));
            case "_source" -> sourceFilter = SourceFilter.fromJson(value);
            case "stored_fields" ->
                storedFields = (value.isArray() ? value.valueStream() : Stream.of(value))
                        .map(field -> text(name, field))
                        .toList();
            default ->
                throw new SluiceException(
                        400, "parse_exception", "failed to parse multi get request. unknown field [" + name + "]");
        }
    }

    private static String text(String name, JsonNode value) {
        if (!value.isValueNode()) throw SluiceException.parsing("[" + name + "] must be a string or a number");
        return value.asText();
    }

    boolean isRealtime() {
        return realtime;
    }

    /** Comes before each attempt, and takes it back to what the client sent. */
    void begin() {
        if (named == null) named = index;
        index = named;
        item = null;
        outcome = null;
    }

    @Override
    void onSchema(Schema found) {
        if (storedFields != null) schema = found;
    }

    @Override
    Operation operation(String checkedId, @Nullable String checkedRouting, Catalog catalog) {
        Checks.wellFormed("_id", checkedId);
        return new Operation(checkedId, checkedRouting, WriteCondition.NONE, new Operation.Get(realtime));
    }

    @Nullable
    Document found() {
        return outcome instanceof Outcome.Found found ? found.document() : null;
    }

    @Override
    @Nullable
    SluiceException error() {
        if (outcome instanceof Outcome.Failed failed) return failed.cause();
        Document found = found();
        if (found == null || version == null || version == found.revision().version()) return null;
        return WriteCondition.conflict(
                id,
                "current version [" + found.revision().version() + "] is different than the one provided [" + version
                        + "]");
    }

    /**
     * Claims what reading its source takes for a moment, if that is much. Sources are read one at a time.
     *
     * @param held what earlier gets of the request have claimed so
     * @return the same, with this one
     */
    long claimWorkingMemory(MemoryClaim memory, long held) {
        Document found = found();
        byte[] source = found == null ? null : found.source();
        if (source == null || source.length < 64 << 10) return held;
        if (storedFields == null)
            return raise(
                    memory,
                    held,
                    Math.max(shownSource.workingBytes(source), effectiveFilter().workingBytes(source)));
        // The members are paid for first, since they are needed to tell the size of the tree.
        long members = JsonSize.of(source).treeBytes(0);
        long most = raise(memory, held, members);
        return raise(memory, most, members + stored().treeBytes(source));
    }

    /** How much of its source {@link #writeFields} goes through. */
    long bytesToRead() {
        Document found = found();
        if (found == null) return 0;
        return (long) found.sourceBytes() * (storedFields == null ? 1 : 1 + stored().passes());
    }

    private static long raise(MemoryClaim memory, long held, long needed) {
        if (needed > held) memory.add(needed - held);
        return Math.max(held, needed);
    }

    private StoredFields stored() {
        return new StoredFields(Objects.requireNonNull(storedFields), Objects.requireNonNull(schema));
    }

    /** Naming stored fields turns the source off, unless it is asked for too. */
    SourceFilter effectiveFilter() {
        if (sourceFilter != null) return sourceFilter;
        return storedFields == null || storedFields.contains("_source") ? SourceFilter.ALL : SourceFilter.NONE;
    }

    byte[] shown(byte[] source) {
        return effectiveFilter().apply(shownSource.apply(source));
    }

    /** Writes the fields of an answer that is no error, and returns its status. */
    int writeFields(JsonGenerator out) throws IOException {
        out.writeStringField("_index", index);
        out.writeStringField("_id", id);
        Document found = found();
        if (found == null) {
            out.writeBooleanField("found", false);
            return 404;
        }
        byte[] source = Objects.requireNonNull(found.source());
        out.writeNumberField("_version", found.revision().version());
        DocumentAnswers.writeSeqNo(out, found.revision());
        if (found.routing() != null) out.writeStringField("_routing", found.routing());
        out.writeBooleanField("found", true);
        if (effectiveFilter().enabled()) DocumentAnswers.writeSource(out, shown(source));
        if (storedFields != null) stored().write(source, out);
        return 200;
    }
}
