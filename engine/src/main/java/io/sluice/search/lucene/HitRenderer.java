package io.sluice.search.lucene;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.json.Json;
import io.sluice.json.JsonSize;
import io.sluice.mapping.NestedPlace;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.OptionalLimit;
import io.sluice.search.highlight.Highlighter;
import io.sluice.search.hit.Hit;
import io.sluice.search.message.IndexRef;
import io.sluice.search.request.HitContents;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.syntax.JsonOutput;
import io.sluice.search.syntax.Scalars;
import io.sluice.source.MemberChoice;
import io.sluice.source.SourceFilter;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** Turns hits into the JSON that the client gets, so that no later step parses a source. Threads share it. */
final class HitRenderer {
    private static final int LARGE_SOURCE_BYTES = 64 << 10;
    private static final int USUAL_HIT_BYTES = 4 << 10;

    private static final SerializedString INDEX = new SerializedString("_index");
    private static final SerializedString ID = new SerializedString("_id");
    private static final SerializedString ROUTING = new SerializedString("_routing");
    private static final SerializedString SOURCE = new SerializedString("_source");

    private static final ThreadLocal<@Nullable JsonOutput> OUTPUT = new ThreadLocal<>();

    private final IndexRef index;
    private final Schema schema;
    private final HitContents contents;
    private final SourceFilter.Compiled shown;
    private final SourceFilter.Compiled asked;
    private final SerializedString indexName;
    private final MemberChoice neededTexts;
    private final boolean showsWholeSource;
    private final HitFields fields;
    private final ScriptFields scriptFields;
    private final @Nullable Highlighter highlighter;

    HitRenderer(
            IndexRef index,
            SearchRequest request,
            Schema schema,
            @Nullable MappedField collapse,
            Function<@Nullable JsonNode, Query> compiler,
            LongSupplier nowMillis) {
        this.index = index;
        this.schema = schema;
        this.contents = request.contents();
        schema.rules()
                .require(OptionalLimit.SCRIPT_FIELDS, contents.scriptFields().size());
        this.asked = contents.source().compiled();
        this.shown = schema.shownSource().compiled();
        this.indexName = new SerializedString(index.name());
        this.fields = new HitFields(contents, schema, collapse);
        this.neededTexts = fields.needsSource() || !contents.highlights().isEmpty() ? MemberChoice.ALL : asked;
        this.showsWholeSource = contents.source().equals(SourceFilter.ALL);
        this.scriptFields = new ScriptFields(contents, schema, nowMillis);
        this.highlighter = contents.highlights().isEmpty()
                ? null
                : new Highlighter(
                        contents.highlights(),
                        schema,
                        query -> compiler.apply(query != null ? query : request.query()));
    }

    byte[] render(
            Hit hit,
            ShardScanner shard,
            StoredDocuments documents,
            @Nullable Explanation explanation,
            CancellationCheck cancellation)
            throws IOException {
        LeafReaderContext segment = shard.segmentOf(hit.doc());
        NestedPlace nested = NestedPlace.of(segment.reader(), hit.doc() - segment.docBase, schema);
        int root = nested == null ? hit.doc() : segment.docBase + nested.root();
        boolean withSource = contents.source().enabled() || fields.needsSource() || highlighter != null;
        StoredDocument document = withSource && (nested != null || showsWholeSource)
                ? documents.whole(root)
                : documents.read(root, withSource, neededTexts);
        GrowingHold memory = new GrowingHold(cancellation);
        if (document.source().length > LARGE_SOURCE_BYTES) memory.add(memoryFor(document.source()));
        byte[] whole = nested == null ? document.source() : nested.alone(document.source());
        byte[] visible = withSource ? shown.apply(whole) : Hit.NOT_FETCHED;
        byte[] source = contents.source().enabled() ? asked.apply(visible) : Hit.NOT_FETCHED;
        if (nested != null && contents.source().enabled()) source = nested.unwrapped(source);
        JsonOutput out = output();
        JsonGenerator json = out.json();
        json.writeStartObject();
        json.writeFieldName(INDEX);
        json.writeString(indexName);
        if (contents.stored()) write(ID, document.id(), json);
        if (nested != null) nested.writeTo(json);
        if (contents.version()) json.writeNumberField("_version", document.version());
        if (contents.seqNoAndTerm()) {
            json.writeNumberField("_seq_no", document.seqNo());
            json.writeNumberField("_primary_term", document.primaryTerm());
        }
        out.score("_score", hit.score());
        if (contents.stored() && document.routing() != null && nested == null) write(ROUTING, document.routing(), json);
        if (contents.source().enabled()) {
            json.writeFieldName(SOURCE);
            out.raw(source);
        }
        if (!fields.isEmpty() || !contents.scriptFields().isEmpty()) {
            ObjectNode values = fields.read(
                    segment.reader(), hit.doc() - segment.docBase, root - segment.docBase, visible, whole, memory);
            scriptFields.addTo(values, segment.reader(), hit.doc() - segment.docBase, memory, cancellation);
            if (!values.isEmpty()) json.writeObjectField("fields", values);
        }
        if (highlighter != null) {
            ObjectNode fragments = highlighter.highlight(visible, whole, shard.plan, cancellation::check, memory::add);
            if (!fragments.isEmpty()) json.writeObjectField("highlight", fragments);
        }
        if (!hit.sortValues().isEmpty()) {
            json.writeArrayFieldStart("sort");
            for (Object value : hit.sortValues())
                Scalars.render(index.amongOthers() ? RoundedExtremes.shown(value) : value, json);
            json.writeEndArray();
        }
        if (explanation != null) json.writeObjectField("_explanation", describe(explanation));
        json.writeEndObject();
        byte[] rendered = out.takeValue();
        if (rendered.length <= LARGE_SOURCE_BYTES) OUTPUT.set(out);
        return rendered;
    }

    /** Making a generator costs more than writing a hit. One in which a hit has failed is not used again. */
    private static JsonOutput output() throws IOException {
        JsonOutput own = OUTPUT.get();
        OUTPUT.set(null);
        return own != null ? own : new JsonOutput(USUAL_HIT_BYTES);
    }

    private static void write(SerializedString name, String value, JsonGenerator json) throws IOException {
        json.writeFieldName(name);
        json.writeString(value);
    }

    /** The source, and the hit in blocks and joined. Fields and highlights parse it, and a highlighter keeps its tokens. */
    private long memoryFor(byte[] source) {
        boolean parsed = highlighter != null || fields.needsSource();
        return 3L * source.length
                + Math.max(
                        schema.shownSource().workingBytes(source),
                        contents.source().workingBytes(source))
                + (parsed ? JsonSize.of(source).treeBytes() : 0)
                + (highlighter != null ? 4L * source.length : 0);
    }

    private static ObjectNode describe(Explanation explanation) {
        ObjectNode node =
                Json.object().putPOJO("value", explanation.getValue()).put("description", explanation.getDescription());
        node.putArray("details")
                .addAll(Arrays.stream(explanation.getDetails())
                        .map(HitRenderer::describe)
                        .toList());
        return node;
    }
}
