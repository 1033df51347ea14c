package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.ar.ArabicAnalyzer;
import org.apache.lucene.analysis.br.BrazilianAnalyzer;
import org.apache.lucene.analysis.core.SimpleAnalyzer;
import org.apache.lucene.analysis.core.StopAnalyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.analysis.cz.CzechAnalyzer;
import org.apache.lucene.analysis.da.DanishAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.fi.FinnishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.hi.HindiAnalyzer;
import org.apache.lucene.analysis.hu.HungarianAnalyzer;
import org.apache.lucene.analysis.id.IndonesianAnalyzer;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.ro.RomanianAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;
import org.apache.lucene.analysis.tr.TurkishAnalyzer;
import org.jspecify.annotations.Nullable;

/** The analyzers that need no chain, and the stop words of their languages. */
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
            default -> {
                Language language = language(type);
                if (language == null) yield null;
                var unstemmed = new CharArraySet(options.words("stem_exclusion"), false);
                yield language.analyzer()
                        .apply(stopWords(options, language.stopWords().get()), unstemmed);
            }
        };
    }

    /** The {@code stopwords} option: words, and lists named like {@code _english_}. */
    static CharArraySet stopWords(JsonOptions options, CharArraySet fallback) {
        if (options.get("stopwords") == null) return fallback;
        var words = new CharArraySet(16, false);
        for (String word : options.words("stopwords")) {
            if (word.length() < 3 || !word.startsWith("_") || !word.endsWith("_")) {
                words.add(word);
            } else if (!word.equals("_none_")) {
                Language language = language(word.substring(1, word.length() - 1));
                if (language == null) throw options.error("names the unsupported stop word list [" + word + "]");
                words.addAll(language.stopWords().get());
            }
        }
        Meter.onCompiled((long) BYTES_FOR_A_WORD * words.size());
        return words;
    }

    private static @Nullable Language language(String name) {
        return switch (name) {
            case "arabic" -> new Language(ArabicAnalyzer::getDefaultStopSet, ArabicAnalyzer::new);
            case "brazilian" -> new Language(BrazilianAnalyzer::getDefaultStopSet, BrazilianAnalyzer::new);
            case "czech" -> new Language(CzechAnalyzer::getDefaultStopSet, CzechAnalyzer::new);
            case "danish" -> new Language(DanishAnalyzer::getDefaultStopSet, DanishAnalyzer::new);
            case "dutch" -> new Language(DutchAnalyzer::getDefaultStopSet, DutchAnalyzer::new);
            case "english" -> new Language(EnglishAnalyzer::getDefaultStopSet, EnglishAnalyzer::new);
            case "finnish" -> new Language(FinnishAnalyzer::getDefaultStopSet, FinnishAnalyzer::new);
            case "french" -> new Language(FrenchAnalyzer::getDefaultStopSet, FrenchAnalyzer::new);
            case "german" -> new Language(GermanAnalyzer::getDefaultStopSet, GermanAnalyzer::new);
            case "hindi" -> new Language(HindiAnalyzer::getDefaultStopSet, HindiAnalyzer::new);
            case "hungarian" -> new Language(HungarianAnalyzer::getDefaultStopSet, HungarianAnalyzer::new);
            case "indonesian" -> new Language(IndonesianAnalyzer::getDefaultStopSet, IndonesianAnalyzer::new);
            case "italian" -> new Language(ItalianAnalyzer::getDefaultStopSet, ItalianAnalyzer::new);
            case "norwegian" -> new Language(NorwegianAnalyzer::getDefaultStopSet, NorwegianAnalyzer::new);
            case "portuguese" -> new Language(PortugueseAnalyzer::getDefaultStopSet, PortugueseAnalyzer::new);
            case "romanian" -> new Language(RomanianAnalyzer::getDefaultStopSet, RomanianAnalyzer::new);
            case "russian" -> new Language(RussianAnalyzer::getDefaultStopSet, RussianAnalyzer::new);
            case "spanish" -> new Language(SpanishAnalyzer::getDefaultStopSet, SpanishAnalyzer::new);
            case "swedish" -> new Language(SwedishAnalyzer::getDefaultStopSet, SwedishAnalyzer::new);
            case "turkish" -> new Language(TurkishAnalyzer::getDefaultStopSet, TurkishAnalyzer::new);
            default -> null;
        };
    }
}
