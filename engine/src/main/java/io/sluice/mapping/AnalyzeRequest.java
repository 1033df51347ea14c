package io.sluice.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.mapping.analysis.Edition;
import io.sluice.mapping.analysis.Stages;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedKeyword;
import io.sluice.mapping.field.MappedText;
import io.sluice.mapping.field.OptionalLimit;
import io.sluice.memory.MemoryClaim;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The {@code _analyze} call, which shows the tokens that an analyzer makes of a text. */
public final class AnalyzeRequest {
    private static final int MAX_TOKENS = 10_000;
    private static final int MAX_LENGTH = 100_000;
    /** In the tree, and twice in the answer. */
    private static final int COPIES_OF_A_TOKEN = 3;

    private static final int BYTES_FOR_A_TOKEN = 500;

    private static final Set<Class<?>> ALWAYS_SHOWN = Set.of(
            CharTermAttribute.class, OffsetAttribute.class, PositionIncrementAttribute.class, TypeAttribute.class);

    /** An analyzer, and the positions that it leaves empty between the values of an array. */
    private record Analysis(String name, Analyzer analyzer, int positionGap) {
        Analysis at(Stages.Stage stage) {
            return new Analysis(stage.name(), stage.analyzer(), positionGap);
        }
    }

    private AnalyzeRequest() {}

    /** The schema is that of the index in the path, if there is one. */
    public static ObjectNode answer(@Nullable Schema schema, JsonNode request) {
        return answer(schema, request, MemoryClaim.uncounted());
    }

    /** The same, with what it makes added to a claim. */
    public static ObjectNode answer(@Nullable Schema schema, JsonNode request, MemoryClaim memory) {
        return reportingTo(memory::add, schema, request);
    }

    /** The same, with a listener that is told of further bytes. */
    public static ObjectNode reportingTo(LongConsumer memory, @Nullable Schema schema, JsonNode request) {
        var options = new JsonOptions(request, "[_analyze]", SluiceException::illegalArgument);
        options.require("text");
        Set<String> named = options.texts("attributes").stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        boolean explains = options.flag("explain", false);
        List<String> texts = options.texts("text");
        if (texts.stream().mapToLong(text -> text.length() + 1).sum() > MAX_LENGTH)
            throw options.error("takes at most " + MAX_LENGTH + " characters");
        AnalysisMeter meter = AnalysisMeter.forTexts(memory);
        Analysis analysis = meter.run(() -> analysis(schema, options));
        options.finish();
        ObjectNode response = Json.object();
        try {
            return meter.run(() -> {
                if (explains)
                    explain(
                            analysis,
                            texts,
                            key -> named.isEmpty() || named.contains(key.toLowerCase(Locale.ROOT)),
                            response.putObject("detail"));
                else listTokens(analysis, texts, null, response.putArray("tokens"));
                if (schema != null) {
                    for (JsonNode tokens : response.findValues("tokens"))
                        schema.rules().require(OptionalLimit.ANALYZED_TOKENS, tokens.size());
                }
                return response;
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Analysis analysis(@Nullable Schema ofIndex, JsonOptions options) {
        Schema schema = ofIndex == null
                ? Schema.of(Json.object().put(Edition.SETTING, Edition.NEWEST.stored()), Json.object())
                : ofIndex;
        Analyzers analyzers = schema.rules().analyzers();
        if (Stream.of("tokenizer", "filter", "char_filter").anyMatch(step -> options.get(step) != null))
            return new Analysis("", analyzers.chain(options), Analyzers.POSITION_GAP);
        String normalizer = options.text("normalizer");
        if (normalizer != null)
            return new Analysis(
                    normalizer, analyzers.requireNormalizer(normalizer, SluiceException::illegalArgument), 0);
        String name = options.text("analyzer");
        MappedField field = schema.field(options.text("field", ""));
        if (name != null || field == null) {
            // As in OpenSearch, a named analyzer gets its gap from the index.
            String named = Objects.requireNonNullElse(name, ofIndex == null ? "standard" : "default");
            return new Analysis(
                    named,
                    analyzers.requireAnalyzer(named, SluiceException::illegalArgument),
                    ofIndex == null ? 0 : analyzers.positionGap(named));
        }
        return switch (field) {
            case MappedText text ->
                new Analysis(text.definition().path("analyzer").asText("default"), text.analyzer(), text.positionGap());
            case MappedKeyword keyword ->
                new Analysis(
                        keyword.definition().path("normalizer").asText("_keyword"),
                        Objects.requireNonNullElse(keyword.searchAnalyzer(false), Analyzers.KEYWORD),
                        0);
            default -> throw options.error("cannot analyze " + field);
        };
    }

    private static void explain(Analysis analysis, List<String> texts, Predicate<String> attributes, ObjectNode detail)
            throws IOException {
        Stages stages = Stages.of(analysis.analyzer());
        detail.put("custom_analyzer", stages != null);
        if (stages == null) {
            showStep(analysis, texts, attributes, detail.putObject("analyzer"));
            return;
        }
        ArrayNode charFilters = detail.putArray("charfilters");
        for (Stages.Stage stage : stages.charFilters()) {
            ArrayNode whole = Json.MAPPER.createArrayNode();
            listTokens(analysis.at(stage), texts, null, whole);
            charFilters
                    .addObject()
                    .put("name", stage.name())
                    .putArray("filtered_text")
                    .addAll(whole.findValues("token"));
        }
        showStep(analysis.at(stages.tokenizer()), texts, attributes, detail.putObject("tokenizer"));
        ArrayNode filters = detail.putArray("tokenfilters");
        for (Stages.Stage stage : stages.filters())
            showStep(analysis.at(stage), texts, attributes, filters.addObject());
    }

    private static void showStep(Analysis step, List<String> texts, Predicate<String> attributes, ObjectNode shown)
            throws IOException {
        listTokens(step, texts, attributes, shown.put("name", step.name()).putArray("tokens"));
    }

    /** Those that every token shows anyway are left out. */
    private static void showAttributes(TokenStream stream, Predicate<String> wanted, ObjectNode token) {
        Map<String, @Nullable Object> sorted = new TreeMap<>();
        stream.reflectWith((kind, key, value) -> {
            if (!ALWAYS_SHOWN.contains(kind) && wanted.test(key))
                sorted.put(key, value instanceof BytesRef bytes ? bytes.toString() : value);
        });
        sorted.forEach((key, value) -> token.set(key, Json.MAPPER.valueToTree(value)));
        AnalysisMeter.current()
                .addBytes(BYTES_FOR_A_TOKEN
                        + (long) COPIES_OF_A_TOKEN
                                * token.path("bytes").asText().length());
    }

    /** @param attributes null unless it explains */
    private static void listTokens(
            Analysis analysis, List<String> texts, @Nullable Predicate<String> attributes, ArrayNode tokens)
            throws IOException {
        int position = -1;
        int base = 0;
        for (String text : texts) {
            try (TokenStream stream =
                    analysis.analyzer().tokenStream("", AnalysisMeter.current().timed(new StringReader(text)))) {
                CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
                OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
                PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
                PositionLengthAttribute length = stream.addAttribute(PositionLengthAttribute.class);
                TypeAttribute type = stream.addAttribute(TypeAttribute.class);
                stream.reset();
                while (stream.incrementToken()) {
                    if (tokens.size() == MAX_TOKENS)
                        throw SluiceException.illegalArgument("[_analyze] shows at most " + MAX_TOKENS + " tokens");
                    AnalysisMeter.current()
                            .addBytes(BYTES_FOR_A_TOKEN + (long) COPIES_OF_A_TOKEN * Character.BYTES * term.length());
                    position += increment.getPositionIncrement();
                    ObjectNode token = tokens.addObject()
                            .put("token", term.toString())
                            .put("start_offset", base + offsets.startOffset())
                            .put("end_offset", base + offsets.endOffset())
                            .put("type", type.type())
                            .put("position", position);
                    if (length.getPositionLength() > 1) token.put("positionLength", length.getPositionLength());
                    if (attributes != null) showAttributes(stream, attributes, token);
                }
                stream.end();
                base += offsets.endOffset() + 1;
                position += increment.getPositionIncrement() + analysis.positionGap();
            }
        }
    }
}
