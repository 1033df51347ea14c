package io.sluice.mapping.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.catalog.SynonymSets;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.jspecify.annotations.Nullable;

/** The analyzers and normalizers of one index: those its settings define, then the built-in ones. Thread-safe. */
public final class Analyzers {
    /** Keeps the whole text as one term. */
    public static final Analyzer KEYWORD = new KeywordAnalyzer();

    /** The default gap between the values of an array, so that no phrase spans two. */
    public static final int POSITION_GAP = 100;

    /** With the limit on one document's values, this keeps positions inside an int. */
    public static final int MAX_POSITION_GAP = 10_000;

    private static final int MAX_STEPS = 20;
    private static final int MAX_GROWTH = 32;
    private static final Map<String, Analyzer> BUILT_IN = new ConcurrentHashMap<>();
    /** What a filter's name stands for in OpenSearch, where that is not the type of that name with its defaults. */
    private static final Map<String, JsonNode> PRESET_FILTERS =
            Map.of("edge_ngram", Json.object().put("type", "edge_ngram").put("max_gram", 1));

    private static final Analyzer LOWERCASE = new Analyzers(Json.object(), 1, 3, Edition.NEWEST)
            .normalizer(options(Json.object().put("filter", "lowercase"), "normalizer"));

    private final JsonNode settings;
    private final int maxNgramDiff;
    private final int maxShingleDiff;
    private final Edition edition;
    private final SynonymSource synonyms;
    private final Set<String> synonymSets;
    private final Map<String, Analyzer> analyzers = new HashMap<>();
    private final Map<String, Integer> positionGaps = new HashMap<>();
    private final Map<String, Analyzer> normalizers = new HashMap<>();
    /** Each step of the settings is built once, however many analyzers name it. Only the constructor adds to it. */
    private final Map<Use, Object> built = new HashMap<>();

    private final boolean complete;

    /** @param before null unless the step depends on it */
    private record Use(
            String section, JsonNode reference, @Nullable Chain before) {}

    /** Builds everything in an index's {@code analysis} settings, so that a mistake is found when it is made. */
    public Analyzers(JsonNode settings, int maxNgramDiff, int maxShingleDiff, Edition edition) {
        this(settings, maxNgramDiff, maxShingleDiff, edition, SynonymSource.NONE);
    }

    private Analyzers(
            JsonNode settings, int maxNgramDiff, int maxShingleDiff, Edition edition, SynonymSource synonyms) {
        this.synonyms = synonyms;
        this.synonymSets = SynonymSets.namedIn(settings);
        this.settings = settings;
        this.maxNgramDiff = maxNgramDiff;
        this.maxShingleDiff = maxShingleDiff;
        this.edition = edition;
        JsonOptions sections = options(settings, "[analysis]");
        define(sections, "char_filter", (name, _) -> charFilter(Json.MAPPER.valueToTree(name)));
        define(sections, "tokenizer", (name, _) -> tokenizer(Json.MAPPER.valueToTree(name)));
        define(sections, "filter", (name, _) -> {
            JsonNode reference = Json.MAPPER.valueToTree(name);
            // This only looks for mistakes in such a filter, and the analyzers without the sets have done that.
            if (synonyms.equals(SynonymSource.NONE) || !TokenFilters.readsThroughChain(definition("filter", reference)))
                filter(reference, Chain.WHITESPACE, List.of());
        });
        define(sections, "analyzer", (name, options) -> analyzers.put(name, analyzer(name, options)));
        define(sections, "normalizer", (name, options) -> normalizers.put(name, normalizer(options)));
        sections.finish();
        if (analyzers.containsKey("default")) requireForIndexing("default", SluiceException::illegalArgument);
        built.keySet().removeIf(use -> use.before() != null);
        complete = true;
    }

    /** The names of the sets of synonyms that the settings name. They are empty but in the result of {@link #with}. */
    public Set<String> synonymSets() {
        return synonymSets;
    }

    /** Compiles everything again, which takes seconds for a large set. */
    public Analyzers with(SynonymSource sets) {
        return new Analyzers(settings, maxNgramDiff, maxShingleDiff, edition, sets);
    }

    /** What the dictionaries of the languages that have been named take. They stay until the process ends. */
    public static long dictionaryBytes() {
        return DictionarySteps.loadedBytes();
    }

    public Edition edition() {
        return edition;
    }

    /** The same analysis with no {@link AnalysisMeter}, for a text that has been measured, and must not be refused half-way. */
    public static Analyzer unmetered(Analyzer analyzer) {
        return analyzer instanceof Chain.Built custom ? custom.unmetered() : analyzer;
    }

    public @Nullable Analyzer analyzer(String name) {
        Analyzer defined = analyzers.get(name);
        if (defined != null) return defined;
        String type = name.equals("default") ? "standard" : name;
        if (DictionarySteps.ANALYZERS.contains(type)) requireLevel3(type, edition);
        return BUILT_IN.computeIfAbsent(type, _ -> BuiltInAnalyzers.create(type, options(Json.object(), type)));
    }

    /** For a field with that analyzer which gives none of its own. */
    public int positionGap(String analyzer) {
        return positionGaps.getOrDefault(analyzer, POSITION_GAP);
    }

    public String nameIfDefined(String name, String fallback) {
        return analyzers.containsKey(name) ? name : fallback;
    }

    public Analyzer requireAnalyzer(String name, Function<String, SluiceException> failure) {
        Analyzer analyzer = analyzer(name);
        if (analyzer == null)
            throw failure.apply("analyzer [" + name
                    + "] not found: it has not been configured in mappings or settings, and is not built in");
        return analyzer;
    }

    /** One that makes the same of a text for as long as the index lives. */
    public Analyzer requireFixed(String name, Function<String, SluiceException> failure) {
        Analyzer analyzer = requireAnalyzer(name, failure);
        if (Trait.UPDATEABLE.isOf(analyzer))
            throw failure.apply("analyzer [" + name + "] cannot index documents, since its [synonyms_set] may change."
                    + " Use it as a [search_analyzer]");
        return analyzer;
    }

    /** An index that is older than this rule must still open. */
    public Analyzer requireForIndexing(String name, Function<String, SluiceException> failure) {
        Analyzer analyzer = requireFixed(name, failure);
        if (edition.includes(Edition.SINCE_0_6) && Trait.JOINS_SYNONYMS.isOf(analyzer))
            throw failure.apply("analyzer [" + name + "] cannot index documents: [cjk_bigram] or shingles without"
                    + " unigrams follow its synonyms and would mix their words, so that searches miss documents."
                    + " Have the synonyms only in a [search_analyzer]");
        return analyzer;
    }

    public Analyzer requireNormalizer(String name, Function<String, SluiceException> failure) {
        Analyzer normalizer = normalizers.getOrDefault(name, name.equals("lowercase") ? LOWERCASE : null);
        if (normalizer == null) throw failure.apply("normalizer [" + name + "] not found");
        return normalizer;
    }

    /** The chain that {@code char_filter}, {@code tokenizer} and {@code filter} give, each by name or inline. */
    public Analyzer chain(JsonOptions options) {
        JsonNode tokenizer = options.get("tokenizer");
        List<JsonNode> charFilters = options.list("char_filter");
        List<JsonNode> filters = options.list("filter");
        if (charFilters.size() + filters.size() > MAX_STEPS)
            throw options.error("has more than " + MAX_STEPS + " filters");
        List<CharFilters.Step> steps =
                charFilters.stream().map(this::charFilter).toList();
        if (steps.stream().mapToDouble(CharFilters.Step::growth).reduce(1, (one, other) -> one * other) > MAX_GROWTH) {
            throw options.error("has character filters that can make a text more than " + MAX_GROWTH + " times longer");
        }
        Set<Trait> traits =
                steps.stream().flatMap(step -> step.traits().stream()).collect(Collectors.toCollection(HashSet::new));
        if (steps.stream().anyMatch(step -> step.growth() > 1)) traits.add(Trait.MULTIPLIES);
        if (tokenizer != null) traits.addAll(Tokenizers.traits(definition("tokenizer", tokenizer)));
        Chain chain = new Chain(
                steps.stream().map(CharFilters.Step::wrap).toList(),
                tokenizer == null ? KeywordTokenizer::new : tokenizer(tokenizer),
                List.of(),
                traits);
        List<JsonNode> definitions = new ArrayList<>();
        for (JsonNode reference : charFilters) definitions.addAll(described("char_filter", reference));
        if (tokenizer != null) definitions.addAll(described("tokenizer", tokenizer));
        for (JsonNode reference : filters) {
            definitions.addAll(described("filter", reference));
            Chain.Filter filter = filter(reference, chain, List.copyOf(definitions));
            if (tokenizer == null && filter.kind() != Chain.Kind.NORMALIZING) {
                throw options.error("has no tokenizer, so it may not use the filter " + reference);
            }
            // A pattern is written for whole words. As in OpenSearch, only a normalizer's applies to the part of one.
            boolean wholeWords = tokenizer != null && filter.traits().contains(Trait.METERED);
            chain = chain.then(wholeWords ? filter.forWholeWords() : filter);
        }
        return chain.toAnalyzer(new Stages.Names(
                charFilters.stream().map(Analyzers::nameOf).toList(),
                tokenizer == null ? "keyword" : nameOf(tokenizer),
                filters.stream().map(Analyzers::nameOf).toList()));
    }

    /** All that decides what a step does, which its name does not. */
    private List<JsonNode> described(String section, JsonNode reference) {
        return List.of(TextNode.valueOf(section + " " + editionOf(reference)), definition(section, reference));
    }

    private static String nameOf(JsonNode step) {
        return step.isTextual()
                ? step.asText()
                : "__anonymous__" + step.path("type").asText();
    }

    private Analyzer analyzer(String name, JsonOptions options) {
        String type = options.text("type", "custom");
        if (type.equals("custom")) {
            options.require("tokenizer");
            positionGaps.put(name, options.integer("position_increment_gap", POSITION_GAP, 0, MAX_POSITION_GAP));
        }
        if (DictionarySteps.ANALYZERS.contains(type)) requireLevel3(type, edition);
        Analyzer analyzer = type.equals("custom") ? chain(options) : BuiltInAnalyzers.create(type, options);
        if (analyzer == null) throw options.error("has the unsupported type [" + type + "]");
        // ElasticPress gives its analyzers a language, which OpenSearch ignores in all of these types.
        options.text("language");
        options.finish();
        return analyzer;
    }

    private Analyzer normalizer(JsonOptions options) {
        options.onlyDefault("type", "custom");
        if (options.get("tokenizer") != null) throw options.error("cannot define a tokenizer");
        Analyzer normalizer = chain(options);
        options.finish();
        return normalizer;
    }

    private CharFilters.Step charFilter(JsonNode reference) {
        return step(
                new Use("char_filter", reference, null),
                options -> CharFilters.create(options, editionOf(reference).includes(Edition.SINCE_0_3)));
    }

    private Supplier<Tokenizer> tokenizer(JsonNode reference) {
        return step(
                new Use("tokenizer", reference, null),
                options -> isOneOf(DictionarySteps.TOKENIZERS, options, reference)
                        ? DictionarySteps.tokenizer(options)
                        : Tokenizers.create(options, maxNgramDiff));
    }

    /** @param steps its own definition, after those of the steps before it */
    private Chain.Filter filter(JsonNode reference, Chain before, List<JsonNode> steps) {
        if (reference.has(SynonymSets.OPTION))
            throw SluiceException.illegalArgument(
                    "only a named filter in an index's settings may have a [synonyms_set]");
        Edition reading = editionOf(reference);
        boolean dependent = TokenFilters.readsThroughChain(definition("filter", reference));
        return step(
                new Use(
                        "filter",
                        reference,
                        dependent ? before.forSynonymRules(reading.includes(Edition.SINCE_0_3)) : null),
                options -> isOneOf(DictionarySteps.FILTERS, options, reference)
                        ? DictionarySteps.filter(options)
                        : TokenFilters.create(
                                options,
                                before,
                                maxNgramDiff,
                                maxShingleDiff,
                                reading,
                                (name, compiler) -> synonyms.compiled(name, steps, compiler)));
    }

    /** Throws if it is, and this index may not name such a step. */
    private boolean isOneOf(Set<String> typesOfLevel3, JsonOptions step, JsonNode reference) {
        String type = step.requireText("type");
        if (typesOfLevel3.contains(type)) requireLevel3(type, editionOf(reference));
        return typesOfLevel3.contains(type);
    }

    private static void requireLevel3(String type, Edition of) {
        of.requireLevel3(type, SluiceException::illegalArgument);
    }

    /** Only a request can define a step inline, so no document was indexed by it. */
    private Edition editionOf(JsonNode reference) {
        return reference.isTextual() ? edition : Edition.NEWEST;
    }

    private JsonNode definition(String section, JsonNode reference) {
        if (!reference.isTextual()) return reference;
        JsonNode defined = settings.path(section).get(reference.asText());
        if (defined == null && section.equals("filter")) defined = PRESET_FILTERS.get(reference.asText());
        return defined != null ? defined : Json.object().set("type", reference);
    }

    // A section's steps are all of one type.
    @SuppressWarnings("unchecked")
    private <T> T step(Use use, Function<JsonOptions, T> factory) {
        T step = (T) built.get(use);
        if (step != null) return step;
        JsonOptions options = options(
                definition(use.section(), use.reference()),
                use.section() + " [" + use.reference().asText() + "]");
        step = factory.apply(options);
        options.finish();
        if (!complete) built.put(use, step);
        return step;
    }

    private static void define(JsonOptions sections, String section, BiConsumer<String, JsonOptions> builder) {
        JsonNode definitions = sections.get(section);
        if (definitions == null) return;
        if (!definitions.isObject()) throw sections.invalid(section, "must be an object");
        definitions.forEachEntry((name, body) -> builder.accept(name, options(body, section + " [" + name + "]")));
    }

    private static JsonOptions options(JsonNode node, String owner) {
        return new JsonOptions(node, owner, SluiceException::illegalArgument);
    }
}
