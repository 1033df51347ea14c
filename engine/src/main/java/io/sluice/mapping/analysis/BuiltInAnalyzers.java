package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.ar.ArabicAnalyzer;
import org.apache.lucene.analysis.bg.BulgarianAnalyzer;
import org.apache.lucene.analysis.bn.BengaliAnalyzer;
import org.apache.lucene.analysis.br.BrazilianAnalyzer;
import org.apache.lucene.analysis.ca.CatalanAnalyzer;
import org.apache.lucene.analysis.cjk.CJKAnalyzer;
import org.apache.lucene.analysis.ckb.SoraniAnalyzer;
import org.apache.lucene.analysis.core.SimpleAnalyzer;
import org.apache.lucene.analysis.core.StopAnalyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.analysis.cz.CzechAnalyzer;
import org.apache.lucene.analysis.da.DanishAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.el.GreekAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.et.EstonianAnalyzer;
import org.apache.lucene.analysis.eu.BasqueAnalyzer;
import org.apache.lucene.analysis.fa.PersianAnalyzer;
import org.apache.lucene.analysis.fi.FinnishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.ga.IrishAnalyzer;
import org.apache.lucene.analysis.gl.GalicianAnalyzer;
import org.apache.lucene.analysis.hi.HindiAnalyzer;
import org.apache.lucene.analysis.hu.HungarianAnalyzer;
import org.apache.lucene.analysis.hy.ArmenianAnalyzer;
import org.apache.lucene.analysis.id.IndonesianAnalyzer;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.lt.LithuanianAnalyzer;
import org.apache.lucene.analysis.lv.LatvianAnalyzer;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.ro.RomanianAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;
import org.apache.lucene.analysis.th.ThaiAnalyzer;
import org.apache.lucene.analysis.tr.TurkishAnalyzer;
import org.jspecify.annotations.Nullable;

/** The analyzers that have a type of their own, and the stop words of their languages. */
final class BuiltInAnalyzers {
    private static final int BYTES_FOR_A_WORD = 48;

    private record Language(
            Supplier<CharArraySet> stopWords, BiFunction<CharArraySet, CharArraySet, Analyzer> analyzer) {}

    private BuiltInAnalyzers() {}

    static @Nullable Analyzer create(String type, JsonOptions options) {
        return switch (type) {
            case "standard" -> {
                var analyzer = new StandardAnalyzer(stopWords(options, CharArraySet.EMPTY_SET));
                analyzer.setMaxTokenLength(Tokenizers.maxTokenLength(options));
                yield analyzer;
            }
            case "simple" -> new SimpleAnalyzer();
            case "keyword" -> Analyzers.KEYWORD;
            case "whitespace" -> new WhitespaceAnalyzer();
            case "stop" -> new StopAnalyzer(stopWords(options, EnglishAnalyzer.ENGLISH_STOP_WORDS_SET));
            case "smartcn" -> DictionarySteps.chinese(options);
            case "pattern" -> pattern(options);
            case "icu_analyzer" -> IcuSteps.analyzer(options);
            default -> {
                Language language = language(type);
                if (language == null) yield null;
                var unstemmed = new CharArraySet(options.words("stem_exclusion"), false);
                yield language.analyzer()
                        .apply(stopWords(options, language.stopWords().get()), unstemmed);
            }
        };
    }

    private static Analyzer pattern(JsonOptions options) {
        Chain chain = new Chain(
                List.of(),
                MeteredPatternTokenizer.read(options, MeteredPatternTokenizer.SPLIT),
                List.of(),
                Set.of(Trait.METERED));
        if (options.flag("lowercase", true)) chain = chain.then(TokenFilters.normalizing(LowerCaseFilter::new));
        CharArraySet stop = stopWords(options, CharArraySet.EMPTY_SET);
        if (!stop.isEmpty())
            chain = chain.then(TokenFilters.dropping(term -> stop.contains(term.buffer(), 0, term.length())));
        return chain.toAnalyzer();
    }

    /** The {@code stopwords} option: words, and lists named like {@code _english_}. */
    static CharArraySet stopWords(JsonOptions options, CharArraySet fallback) {
        if (options.get("stopwords") == null) return fallback;
        var words = new CharArraySet(16, false);
        for (String word : options.words("stopwords")) addStopWord(word, words, options);
        AnalysisMeter.onCompiled((long) BYTES_FOR_A_WORD * words.size());
        return words;
    }

    static void addStopWord(String word, CharArraySet words, JsonOptions options) {
        if (word.length() < 3 || !word.startsWith("_") || !word.endsWith("_")) {
            words.add(word);
        } else if (!word.equals("_none_")) {
            Language language = language(word.substring(1, word.length() - 1));
            // OpenSearch takes _cjk_ for a word, so the analyzer's list would lose hits that it finds.
            if (language == null || word.equals("_cjk_"))
                throw options.error("names the unsupported stop word list [" + word + "]");
            words.addAll(language.stopWords().get());
        }
    }

    private static @Nullable Language language(String name) {
        return switch (name) {
            case "arabic" -> new Language(ArabicAnalyzer::getDefaultStopSet, ArabicAnalyzer::new);
            case "armenian" -> new Language(ArmenianAnalyzer::getDefaultStopSet, ArmenianAnalyzer::new);
            case "basque" -> new Language(BasqueAnalyzer::getDefaultStopSet, BasqueAnalyzer::new);
            case "bengali" -> new Language(BengaliAnalyzer::getDefaultStopSet, BengaliAnalyzer::new);
            case "brazilian" -> new Language(BrazilianAnalyzer::getDefaultStopSet, BrazilianAnalyzer::new);
            case "bulgarian" -> new Language(BulgarianAnalyzer::getDefaultStopSet, BulgarianAnalyzer::new);
            case "catalan" -> new Language(CatalanAnalyzer::getDefaultStopSet, CatalanAnalyzer::new);
            case "cjk" -> new Language(CJKAnalyzer::getDefaultStopSet, (stop, _) -> new CJKAnalyzer(stop));
            case "czech" -> new Language(CzechAnalyzer::getDefaultStopSet, CzechAnalyzer::new);
            case "danish" -> new Language(DanishAnalyzer::getDefaultStopSet, DanishAnalyzer::new);
            case "dutch" -> new Language(DutchAnalyzer::getDefaultStopSet, DutchAnalyzer::new);
            case "english" -> new Language(EnglishAnalyzer::getDefaultStopSet, EnglishAnalyzer::new);
            case "estonian" -> new Language(EstonianAnalyzer::getDefaultStopSet, EstonianAnalyzer::new);
            case "finnish" -> new Language(FinnishAnalyzer::getDefaultStopSet, FinnishAnalyzer::new);
            case "french" -> new Language(FrenchAnalyzer::getDefaultStopSet, FrenchAnalyzer::new);
            case "galician" -> new Language(GalicianAnalyzer::getDefaultStopSet, GalicianAnalyzer::new);
            case "german" -> new Language(GermanAnalyzer::getDefaultStopSet, GermanAnalyzer::new);
            case "greek" -> new Language(GreekAnalyzer::getDefaultStopSet, (stop, _) -> new GreekAnalyzer(stop));
            case "hindi" -> new Language(HindiAnalyzer::getDefaultStopSet, HindiAnalyzer::new);
            case "hungarian" -> new Language(HungarianAnalyzer::getDefaultStopSet, HungarianAnalyzer::new);
            case "indonesian" -> new Language(IndonesianAnalyzer::getDefaultStopSet, IndonesianAnalyzer::new);
            case "irish" -> new Language(IrishAnalyzer::getDefaultStopSet, IrishAnalyzer::new);
            case "italian" -> new Language(ItalianAnalyzer::getDefaultStopSet, ItalianAnalyzer::new);
            case "latvian" -> new Language(LatvianAnalyzer::getDefaultStopSet, LatvianAnalyzer::new);
            case "lithuanian" -> new Language(LithuanianAnalyzer::getDefaultStopSet, LithuanianAnalyzer::new);
            case "norwegian" -> new Language(NorwegianAnalyzer::getDefaultStopSet, NorwegianAnalyzer::new);
            case "persian" -> new Language(PersianAnalyzer::getDefaultStopSet, (stop, _) -> new PersianAnalyzer(stop));
            case "portuguese" -> new Language(PortugueseAnalyzer::getDefaultStopSet, PortugueseAnalyzer::new);
            case "romanian" -> new Language(RomanianAnalyzer::getDefaultStopSet, RomanianAnalyzer::new);
            case "russian" -> new Language(RussianAnalyzer::getDefaultStopSet, RussianAnalyzer::new);
            case "sorani" -> new Language(SoraniAnalyzer::getDefaultStopSet, SoraniAnalyzer::new);
            case "spanish" -> new Language(SpanishAnalyzer::getDefaultStopSet, SpanishAnalyzer::new);
            case "swedish" -> new Language(SwedishAnalyzer::getDefaultStopSet, SwedishAnalyzer::new);
            case "thai" -> new Language(ThaiAnalyzer::getDefaultStopSet, (stop, _) -> new ThaiAnalyzer(stop));
            case "turkish" -> new Language(TurkishAnalyzer::getDefaultStopSet, TurkishAnalyzer::new);
            default -> null;
        };
    }
}
