package io.sluice.mapping.analysis;

import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import com.ibm.icu.text.UnicodeSet;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.Chain.Filter;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.icu.ICUNormalizer2CharFilter;
import org.apache.lucene.analysis.icu.ICUNormalizer2Filter;
import org.apache.lucene.analysis.icu.ICUTransformFilter;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;

/** The steps that use ICU, whose data is loaded only when an index names one. */
final class IcuSteps {
    private static final int MAX_OPTION_LENGTH = 500;
    private static final int MAX_TRANSFORMS = 8;

    private enum Form {
        NFC,
        NFKC,
        NFKC_CF
    }

    private enum Mode {
        COMPOSE,
        DECOMPOSE
    }

    private enum Direction {
        FORWARD,
        REVERSE
    }

    private IcuSteps() {}

    static Tokenizer tokenizer() {
        return new ICUTokenizer();
    }

    static Analyzer analyzer(JsonOptions options) {
        CharFilters.Step first = inText(normalizer(options, "method", options.choice("mode", Mode.COMPOSE)));
        return new Chain(List.of(first.wrap()), IcuSteps::tokenizer, List.of(), first.traits())
                .then(inTokens(ICUFoldingFilter::new))
                .toAnalyzer();
    }

    static CharFilters.Step charNormalizer(JsonOptions options) {
        return inText(limitedToSet(normalizer(options, "name", options.choice("mode", Mode.COMPOSE)), options));
    }

    static Filter tokenNormalizer(JsonOptions options) {
        Normalizer2 normalizer = limitedToSet(normalizer(options, "name", Mode.COMPOSE), options);
        return inTokens(in -> new ICUNormalizer2Filter(in, normalizer));
    }

    static Filter folding(JsonOptions options) {
        Normalizer2 normalizer = limitedToSet(ICUFoldingFilter.NORMALIZER, options);
        return inTokens(in -> new ICUFoldingFilter(in, normalizer));
    }

    static Filter transform(JsonOptions options) {
        String id = options.text("id", "Null");
        boolean forward = options.choice("dir", Direction.FORWARD) == Direction.FORWARD;
        if (id.length() > MAX_OPTION_LENGTH || id.chars().filter(c -> c == ';').count() > MAX_TRANSFORMS)
            throw options.error(
                    "has an [id] of over " + MAX_OPTION_LENGTH + " characters or " + MAX_TRANSFORMS + " transforms");
        // Each makes many letters of any letter, so a few in a row would fill the heap before a meter saw the token.
        String lower = id.toLowerCase(Locale.ROOT);
        if (lower.contains("hex") || lower.contains("name"))
            throw options.error("does not support the transforms [Hex] and [Name]");
        try {
            Transliterator transform =
                    Transliterator.getInstance(id, forward ? Transliterator.FORWARD : Transliterator.REVERSE);
            // Lucene narrows the transform that it is given to the characters that its rules name.
            var _ = new ICUTransformFilter(new KeywordTokenizer(), transform);
            return shifting(in -> new ICUTransformFilter(
                            MarkRuns.limitedIn(in), new TimedTransform(transform, MeteredTokens.timeCheckOf(in))))
                    .with(Trait.TRANSLITERATES)
                    .with(Trait.JOINS_LETTERS);
        } catch (IllegalArgumentException e) {
            throw options.error("has an invalid [id]: " + e.getMessage());
        }
    }

    private static Normalizer2 normalizer(JsonOptions options, String option, Mode mode) {
        return Normalizer2.getInstance(
                null,
                options.choice(option, Form.NFKC_CF).name().toLowerCase(Locale.ROOT),
                mode == Mode.COMPOSE ? Normalizer2.Mode.COMPOSE : Normalizer2.Mode.DECOMPOSE);
    }

    private static Normalizer2 limitedToSet(Normalizer2 normalizer, JsonOptions options) {
        String set = options.text("unicode_set_filter");
        if (set == null) return normalizer;
        if (set.length() > MAX_OPTION_LENGTH)
            throw options.error("has a [unicode_set_filter] of over " + MAX_OPTION_LENGTH + " characters");
        try {
            return new FilteredNormalizer2(normalizer, new UnicodeSet(set).freeze());
        } catch (IllegalArgumentException e) {
            throw options.error("has an invalid [unicode_set_filter]: " + e.getMessage());
        }
    }

    /** It can lengthen a text, but unlike a mapping it does not do so again when it is repeated. */
    private static CharFilters.Step inText(Normalizer2 normalizer) {
        return new CharFilters.Step(
                text -> new ICUNormalizer2CharFilter(MarkRuns.limitedIn(text), normalizer),
                1,
                Set.of(Trait.METERED, Trait.MULTIPLIES));
    }

    private static Filter inTokens(UnaryOperator<TokenStream> wrap) {
        return shifting(in -> wrap.apply(MarkRuns.limitedIn(in)));
    }

    private static Filter shifting(UnaryOperator<TokenStream> wrap) {
        return TokenFilters.normalizing(wrap).with(Trait.MULTIPLIES).with(Trait.SHIFTS);
    }
}
