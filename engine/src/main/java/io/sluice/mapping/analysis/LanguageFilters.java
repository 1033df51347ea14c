package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.Chain.Filter;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ar.ArabicNormalizationFilter;
import org.apache.lucene.analysis.bn.BengaliNormalizationFilter;
import org.apache.lucene.analysis.cjk.CJKBigramFilter;
import org.apache.lucene.analysis.ckb.SoraniNormalizationFilter;
import org.apache.lucene.analysis.de.GermanNormalizationFilter;
import org.apache.lucene.analysis.el.GreekLowerCaseFilter;
import org.apache.lucene.analysis.fa.PersianNormalizationFilter;
import org.apache.lucene.analysis.ga.IrishLowerCaseFilter;
import org.apache.lucene.analysis.hi.HindiNormalizationFilter;
import org.apache.lucene.analysis.in.IndicNormalizationFilter;
import org.apache.lucene.analysis.miscellaneous.ScandinavianFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.ScandinavianNormalizationFilter;
import org.apache.lucene.analysis.sr.SerbianNormalizationFilter;
import org.apache.lucene.analysis.tr.TurkishLowerCaseFilter;
import org.jspecify.annotations.Nullable;

/** Filters for the writing of one language or script. */
final class LanguageFilters {
    private LanguageFilters() {}

    static Filter lowercase(JsonOptions options) {
        String language = options.text("language");
        if (language == null) return TokenFilters.normalizing(AsciiChain.LOWERCASE);
        return switch (language.toLowerCase(Locale.ROOT)) {
            case "greek" -> TokenFilters.normalizing(GreekLowerCaseFilter::new);
            case "irish" -> TokenFilters.normalizing(IrishLowerCaseFilter::new);
            case "turkish" ->
                TokenFilters.normalizing(TurkishLowerCaseFilter::new).with(Trait.SHIFTS);
            default -> throw options.error("has the unsupported language [" + language + "]");
        };
    }

    static @Nullable UnaryOperator<TokenStream> normalization(String type) {
        return switch (type) {
            case "arabic_normalization" -> ArabicNormalizationFilter::new;
            case "bengali_normalization" -> BengaliNormalizationFilter::new;
            case "german_normalization" -> GermanNormalizationFilter::new;
            case "hindi_normalization" -> HindiNormalizationFilter::new;
            case "indic_normalization" -> IndicNormalizationFilter::new;
            case "persian_normalization" -> PersianNormalizationFilter::new;
            case "scandinavian_folding" -> ScandinavianFoldingFilter::new;
            case "scandinavian_normalization" -> ScandinavianNormalizationFilter::new;
            case "serbian_normalization" -> SerbianNormalizationFilter::new;
            case "sorani_normalization" -> SoraniNormalizationFilter::new;

            default -> null;
        };
    }

    static Filter bigrams(JsonOptions options) {
        int ignored = options.words("ignored_scripts").stream()
                .mapToInt(script -> switch (script) {
                    case "han" -> CJKBigramFilter.HAN;
                    case "hiragana" -> CJKBigramFilter.HIRAGANA;
                    case "katakana" -> CJKBigramFilter.KATAKANA;
                    case "hangul" -> CJKBigramFilter.HANGUL;
                    default -> throw options.error("has the unknown script [" + script + "]");
                })
                .reduce(0, (one, other) -> one | other);
        boolean unigrams = options.flag("output_unigrams", false);
        // It leaves the paths of other scripts as they are, so it needs nothing in its place on a graph.
        Filter filter = TokenFilters.other(in -> new CJKBigramFilter(in, ~ignored, unigrams))
                .with(Trait.JOINS_CJK)
                .with(Trait.MULTIPLIES)
                .with(Trait.SHIFTS_NODES);
        return unigrams ? filter.with(Trait.SHINGLED) : filter;
    }
}
