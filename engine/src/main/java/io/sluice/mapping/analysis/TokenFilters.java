package io.sluice.mapping.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.SynonymSets;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.Chain.Filter;
import io.sluice.mapping.analysis.Chain.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.cjk.CJKWidthFilter;
import org.apache.lucene.analysis.core.DecimalDigitFilter;
import org.apache.lucene.analysis.core.FlattenGraphFilter;
import org.apache.lucene.analysis.core.TypeTokenFilter;
import org.apache.lucene.analysis.core.UpperCaseFilter;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.en.KStemFilter;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.KeywordMarkerFilter;
import org.apache.lucene.analysis.miscellaneous.KeywordRepeatFilter;
import org.apache.lucene.analysis.miscellaneous.SetKeywordMarkerFilter;
import org.apache.lucene.analysis.miscellaneous.StemmerOverrideFilter;
import org.apache.lucene.analysis.miscellaneous.TrimFilter;
import org.apache.lucene.analysis.miscellaneous.TruncateTokenFilter;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenFilter;
import org.apache.lucene.analysis.ngram.NGramTokenFilter;
import org.apache.lucene.analysis.reverse.ReverseStringFilter;
import org.apache.lucene.analysis.shingle.ShingleFilter;
import org.apache.lucene.analysis.synonym.SynonymFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tr.ApostropheFilter;
import org.apache.lucene.analysis.util.ElisionFilter;

/** Steps that change, add or drop tokens. */
final class TokenFilters {
    private static final int MAX_SHINGLE_SIZE = 20;
    private static final int MAX_JOINT_LENGTH = 16;

    /** On a graph, for a step that only renumbers, drops or joins words which a phrase can ask for as they are. */
    private static final UnaryOperator<TokenStream> LEFT_OUT = UnaryOperator.identity();

    private enum TypeMode {
        INCLUDE,
        EXCLUDE
    }

    private TokenFilters() {}

    /**
     * @param before the steps ahead of this one, which synonym rules go through too
     * @param sets gives the set of a name as this filter reads it
     */
    static Filter create(
            JsonOptions options,
            Chain before,
            int maxNgramDiff,
            int maxShingleDiff,
            Edition edition,
            BiFunction<String, SynonymSource.Compiler, CompiledSynonyms> sets) {
        String type = options.requireText("type");
        return switch (type) {
            case "lowercase" -> LanguageFilters.lowercase(options);
            case "uppercase" -> normalizing(UpperCaseFilter::new);
            case "trim" -> normalizing(TrimFilter::new);
            case "decimal_digit" -> normalizing(DecimalDigitFilter::new).with(Trait.SHIFTS);
            case "cjk_width" -> normalizing(CJKWidthFilter::new).with(Trait.SHIFTS);
            case "cjk_bigram" -> LanguageFilters.bigrams(options);
            case "icu_normalizer" -> IcuSteps.tokenNormalizer(options);
            case "icu_folding" -> IcuSteps.folding(options);
            case "icu_transform" -> IcuSteps.transform(options);
            case "asciifolding" ->
                options.flag("preserve_original", false)
                        ? new Filter(Kind.NORMALIZING, in -> new ASCIIFoldingFilter(in, true), ASCIIFoldingFilter::new)
                                .with(Trait.MULTIPLIES)
                        : normalizing(AsciiChain.FOLDING);
            case "elision" -> {
                CharArraySet given = new CharArraySet(options.words("articles"), options.flag("articles_case", false));
                yield normalizing(
                                in -> new ElisionFilter(in, given.isEmpty() ? FrenchAnalyzer.DEFAULT_ARTICLES : given))
                        .with(Trait.REMOVES_TEXT);
            }
            case "apostrophe" -> other(ApostropheFilter::new);
            case "reverse" -> other(ReverseStringFilter::new);
            case "flatten_graph" ->
                other(FlattenGraphFilter::new).with(Trait.KEEPS_GRAPH).onGraph(LEFT_OUT);
            case "keyword_repeat" -> other(KeywordRepeatFilter::new).with(Trait.MULTIPLIES);
            case "remove_duplicates" -> duplicates();
            case "porter_stem" -> other(PorterStemFilter::new);
            case "kstem" -> other(KStemFilter::new);
            case "stemmer" -> other(Stemmers.named(options)).with(Trait.SHIFTS);
            case "snowball" ->
                other(Stemmers.snowball(options.text("language", "english"), options))
                        .with(Trait.SHIFTS);
            case "stop" -> {
                var words = new CharArraySet(
                        BuiltInAnalyzers.stopWords(options, EnglishAnalyzer.ENGLISH_STOP_WORDS_SET),
                        options.flag("ignore_case", false));
                options.onlyDefault("remove_trailing", "true");
                yield dropping(term -> words.contains(term.buffer(), 0, term.length()));
            }
            case "keep_types" -> {
                options.require("types");
                Set<String> types = Set.copyOf(options.texts("types"));
                boolean keeps = options.choice("mode", TypeMode.INCLUDE) == TypeMode.INCLUDE;
                UnaryOperator<TokenStream> byType = in -> new TypeTokenFilter(in, types, keeps);
                yield other(byType).with(Trait.SHIFTS_NODES).onGraph(tokenByToken(byType));
            }
            case "phonetic" ->
                other(PhoneticFilter.read(options)).with(Trait.MULTIPLIES).with(Trait.TRANSLITERATES);
            case "keyword_marker" -> keywordMarker(options);
            case "length" -> {
                int min = options.integer("min", 0, 0, Integer.MAX_VALUE);
                int max = options.integer("max", Integer.MAX_VALUE, min, Integer.MAX_VALUE);
                yield dropping(term -> term.length() < min || term.length() > max);
            }
            case "truncate" -> {
                int length = options.integer("length", 10, 1, Integer.MAX_VALUE);
                yield normalizing(in -> new TruncateTokenFilter(in, length))
                        .with(Trait.TRUNCATES)
                        .with(Trait.REMOVES_TEXT);
            }
            case "edge_ngram" -> grams(Grams.ofEdges(options), options, true);
            case "ngram" -> grams(Grams.of(options, maxNgramDiff), options, false);
            case "shingle" ->
                shingle(options, maxShingleDiff)
                        .with(Trait.MULTIPLIES)
                        .with(Trait.SHIFTS_NODES)
                        .onGraph(LEFT_OUT);
            case "unique" ->
                options.flag("only_on_same_position", false)
                        ? duplicates()
                        : other(UniqueFilter::new)
                                .with(Trait.KEEPS_TOKENS)
                                .with(Trait.SHIFTS_NODES)
                                .onGraph(LEFT_OUT);
            case "stemmer_override" -> stemmerOverride(options).with(Trait.MULTIPLIES);
            case "pattern_replace" -> PatternReplace.tokenFilter(options, edition.includes(Edition.SINCE_0_3));
            case "pattern_capture" ->
                other(CaptureFilter.read(options)).with(Trait.METERED).with(Trait.MULTIPLIES);
            case "word_delimiter" ->
                WordDelimiters.flat(options).with(Trait.MULTIPLIES).with(Trait.SHIFTS_NODES);
            case "word_delimiter_graph" ->
                WordDelimiters.graph(options)
                        .with(Trait.SPLITS)
                        .with(Trait.MULTIPLIES)
                        .with(Trait.BRANCHES);
            case "synonym" -> synonyms(options, before, false, edition, sets).with(Trait.MULTIPLIES);
            case "synonym_graph" ->
                synonyms(options, before, true, edition, sets)
                        .with(Trait.MULTIPLIES)
                        .with(Trait.BRANCHES);
            default -> {
                UnaryOperator<TokenStream> normalization = LanguageFilters.normalization(type);
                if (normalization == null) throw options.error("has the unsupported type [" + type + "]");
                Filter filter = normalizing(normalization).with(Trait.SHIFTS);
                yield type.matches("(german|scandinavian)_.*") ? filter.with(Trait.JOINS_LETTERS) : filter;
            }
        };
    }

    /** Whether what {@link #create} makes of it depends on the steps before it. */
    static boolean readsThroughChain(JsonNode definition) {
        return definition.path("type").asText().startsWith("synonym");
    }

    private interface GramFilter {
        TokenStream wrap(TokenStream input, int min, int max, boolean keepOriginal);
    }

    private static Filter grams(Grams sizes, JsonOptions options, boolean ofEdges) {
        boolean original = options.flag("preserve_original", false);
        boolean drops = sizes.min() > 1 && !original;
        GramFilter cutter = ofEdges ? EdgeNGramTokenFilter::new : NGramTokenFilter::new;
        UnaryOperator<TokenStream> wrap = in ->
                cutter.wrap(drops ? new ShortWordsFilter(in, sizes.min()) : in, sizes.min(), sizes.max(), original);
        Filter filter = other(ofEdges ? AsciiChain.edgeGrams(wrap, sizes, original) : wrap)
                .with(Trait.MULTIPLIES);
        return drops ? filter.with(Trait.DROPS) : filter;
    }

    private static Filter shingle(JsonOptions options, int maxDifference) {
        int min = options.integer("min_shingle_size", 2, 2, MAX_SHINGLE_SIZE);
        int max = options.integer("max_shingle_size", 2, 2, MAX_SHINGLE_SIZE);
        boolean unigrams = options.flag("output_unigrams", true);
        boolean unigramsIfNone = options.flag("output_unigrams_if_no_shingles", false);
        String separator = options.text("token_separator", ShingleFilter.DEFAULT_TOKEN_SEPARATOR);
        String filler = options.text("filler_token", ShingleFilter.DEFAULT_FILLER_TOKEN);
        // ElasticSuite sends this, which means nothing to OpenSearch either.
        options.get("output_false");
        if (min > max) throw options.error("has a [min_shingle_size] above its [max_shingle_size]");
        if (separator.length() + filler.length() > MAX_JOINT_LENGTH)
            throw options.error(
                    "has more than " + MAX_JOINT_LENGTH + " characters in [token_separator] and [filler_token]");
        int difference = max - min + (unigrams ? 1 : 0);
        if (difference > maxDifference)
            throw options.error("makes " + (difference + 1) + " tokens of each word; [index.max_shingle_diff] allows "
                    + maxDifference + " more than one");
        UnaryOperator<TokenStream> wrap = in -> {
            ShingleFilter shingles = new ShingleFilter(in, min, max);
            shingles.setOutputUnigrams(unigrams);
            shingles.setOutputUnigramsIfNoShingles(unigramsIfNone);
            shingles.setTokenSeparator(separator);
            shingles.setFillerToken(filler);
            return shingles;
        };
        Filter filter = other(unigrams ? AsciiChain.shingles(wrap, min, max, separator) : wrap);
        if (!unigrams) filter = filter.with(Trait.JOINS_WORDS);
        return difference > 0 ? filter.with(Trait.SHINGLED) : filter;
    }

    private static Filter keywordMarker(JsonOptions options) {
        var words = new CharArraySet(options.words("keywords"), options.flag("ignore_case", false));
        String source = options.text("keywords_pattern");
        if (source == null) return other(in -> new SetKeywordMarkerFilter(in, words));
        if (!words.isEmpty()) throw options.error("may have [keywords] or [keywords_pattern], not both");
        MeteredPattern pattern = PatternOptions.compile(options, "keywords_pattern", source, 0, true);
        return other(in -> new KeywordMarkerFilter(in) {
                    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

                    @Override
                    protected boolean isKeyword() {
                        return pattern.matches(term.toString());
                    }
                })
                .with(Trait.METERED);
    }

    private static Filter stemmerOverride(JsonOptions options) {
        if (options.get("rules_path") != null)
            throw options.error("does not support [rules_path]; list them in [rules]");
        options.require("rules");
        var overrides = new StemmerOverrideFilter.Builder(false);
        for (String rule : options.texts("rules")) {
            if (rule.isBlank() || rule.startsWith("#")) continue;
            String[] sides = rule.split("=>", -1);
            List<String> words =
                    Stream.of(sides[0].split(",", -1)).map(String::strip).toList();
            if (sides.length != 2 || sides[1].isBlank() || sides[1].contains(",") || words.contains(""))
                throw options.error("has a rule that is not like [mice, mouses => mouse]: [" + rule + "]");
            for (String word : words) overrides.add(word, sides[1].strip());
        }
        try {
            StemmerOverrideFilter.StemmerOverrideMap map = overrides.build();
            return other(in -> new StemmerOverrideFilter(in, map));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Filter synonyms(
            JsonOptions options,
            Chain before,
            boolean graph,
            Edition edition,
            BiFunction<String, SynonymSource.Compiler, CompiledSynonyms> sets) {
        if (options.get("synonyms_path") != null)
            throw options.error("does not support [synonyms_path]; list them in [synonyms], or name a [synonyms_set]");
        options.onlyDefault("format", "solr");
        String name = options.text(SynonymSets.OPTION);
        if (name == null) {
            options.require("synonyms");
            if (options.get("updateable") != null) throw options.error("takes [updateable] only with a [synonyms_set]");
            List<String> rules = options.texts("synonyms");
            return synonyms(
                    SynonymRules.compiler(options, before, edition, false).compile(rules, _ -> {}), graph);
        }
        if (options.get("synonyms") != null) throw options.error("may have [synonyms] or a [synonyms_set], not both");
        options.onlyDefault("updateable", "true");
        return synonyms(sets.apply(name, SynonymRules.compiler(options, before, edition, true)), graph)
                .with(Trait.UPDATEABLE);
    }

    // OpenSearch's [synonym] is Lucene's deprecated filter, whose positions differ from a flattened graph's.
    @SuppressWarnings("deprecation")
    private static Filter synonyms(CompiledSynonyms rules, boolean graph) {
        SynonymMap map = rules.map();
        if (map.fst == null) return other(UnaryOperator.identity());
        var widths = new SynonymWidths(map);
        UnaryOperator<TokenStream> asGraph = in -> new SynonymsFilter(in, map, widths);
        Filter filter = new Filter(
                        Kind.SYNONYMS,
                        graph ? asGraph : in -> new SynonymFilter(in, map, false),
                        UnaryOperator.identity())
                .with(Trait.ADDS_SYNONYMS)
                .onGraph(asGraph);
        return rules.hasCjk() ? filter.with(Trait.CJK_SYNONYMS) : filter;
    }

    private static Filter duplicates() {
        return other(DuplicatesFilter::new).with(Trait.KEEPS_POSITION).with(Trait.DROPS);
    }

    static UnaryOperator<TokenStream> tokenByToken(UnaryOperator<TokenStream> wrap) {
        return in -> new TokenByTokenFilter(in, wrap);
    }

    static Filter dropping(Predicate<CharTermAttribute> unwanted) {
        return other(in -> new DroppingFilter(in, unwanted)).with(Trait.DROPS);
    }

    static Filter normalizing(UnaryOperator<TokenStream> wrap) {
        return new Filter(Kind.NORMALIZING, wrap, wrap);
    }

    static Filter other(UnaryOperator<TokenStream> wrap) {
        return new Filter(Kind.OTHER, wrap, UnaryOperator.identity());
    }
}
