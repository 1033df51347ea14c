package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ar.ArabicStemFilter;
import org.apache.lucene.analysis.bg.BulgarianStemFilter;
import org.apache.lucene.analysis.bn.BengaliStemFilter;
import org.apache.lucene.analysis.br.BrazilianStemFilter;
import org.apache.lucene.analysis.ckb.SoraniStemFilter;
import org.apache.lucene.analysis.cz.CzechStemFilter;
import org.apache.lucene.analysis.de.GermanLightStemFilter;
import org.apache.lucene.analysis.de.GermanMinimalStemFilter;
import org.apache.lucene.analysis.el.GreekStemFilter;
import org.apache.lucene.analysis.en.EnglishMinimalStemFilter;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.en.KStemFilter;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.es.SpanishLightStemFilter;
import org.apache.lucene.analysis.fa.PersianStemFilter;
import org.apache.lucene.analysis.fi.FinnishLightStemFilter;
import org.apache.lucene.analysis.fr.FrenchLightStemFilter;
import org.apache.lucene.analysis.fr.FrenchMinimalStemFilter;
import org.apache.lucene.analysis.gl.GalicianMinimalStemFilter;
import org.apache.lucene.analysis.gl.GalicianStemFilter;
import org.apache.lucene.analysis.hi.HindiStemFilter;
import org.apache.lucene.analysis.hu.HungarianLightStemFilter;
import org.apache.lucene.analysis.id.IndonesianStemFilter;
import org.apache.lucene.analysis.it.ItalianLightStemFilter;
import org.apache.lucene.analysis.lv.LatvianStemFilter;
import org.apache.lucene.analysis.no.NorwegianLightStemFilter;
import org.apache.lucene.analysis.no.NorwegianLightStemFilterFactory;
import org.apache.lucene.analysis.no.NorwegianMinimalStemFilter;
import org.apache.lucene.analysis.no.NorwegianMinimalStemFilterFactory;
import org.apache.lucene.analysis.pt.PortugueseLightStemFilter;
import org.apache.lucene.analysis.pt.PortugueseMinimalStemFilter;
import org.apache.lucene.analysis.pt.PortugueseStemFilter;
import org.apache.lucene.analysis.ru.RussianLightStemFilter;
import org.apache.lucene.analysis.snowball.SnowballFilter;
import org.apache.lucene.analysis.sv.SwedishLightStemFilter;

/** The languages of the {@code stemmer} and {@code snowball} filters. */
final class Stemmers {
    private static final Set<String> SNOWBALL = Set.of(
            "armenian",
            "basque",
            "catalan",
            "danish",
            "dutch",
            "english",
            "estonian",
            "finnish",
            "french",
            "german",
            "hungarian",
            "irish",
            "italian",
            "lithuanian",
            "norwegian",
            "portuguese",
            "romanian",
            "russian",
            "spanish",
            "swedish",
            "turkish");

    private Stemmers() {}

    static UnaryOperator<TokenStream> named(JsonOptions options) {
        String language =
                options.text("language", options.text("name", "english")).toLowerCase(Locale.ROOT);
        return switch (language) {
            case "english", "porter" -> PorterStemFilter::new;
            case "porter2" -> snowball("english", options);
            case "light_english", "kstem" -> KStemFilter::new;
            case "minimal_english" -> EnglishMinimalStemFilter::new;
            case "possessive_english" -> EnglishPossessiveFilter::new;
            case "light_french" -> FrenchLightStemFilter::new;
            case "minimal_french" -> FrenchMinimalStemFilter::new;
            case "light_german" -> GermanLightStemFilter::new;
            case "minimal_german" -> GermanMinimalStemFilter::new;
            case "light_italian" -> ItalianLightStemFilter::new;
            case "light_portuguese" -> PortugueseLightStemFilter::new;
            case "light_spanish" -> SpanishLightStemFilter::new;
            case "arabic" -> ArabicStemFilter::new;
            case "bengali" -> BengaliStemFilter::new;
            case "brazilian" -> BrazilianStemFilter::new;
            case "bulgarian" -> BulgarianStemFilter::new;
            case "czech" -> CzechStemFilter::new;
            case "galician" -> GalicianStemFilter::new;
            case "greek" -> GreekStemFilter::new;
            case "hindi" -> HindiStemFilter::new;
            case "indonesian" -> IndonesianStemFilter::new;
            case "latvian" -> LatvianStemFilter::new;
            case "german2" -> snowball("german", options);
            case "light_nynorsk" -> new NorwegianLightStemFilterFactory(nynorsk())::create;
            case "minimal_nynorsk" -> new NorwegianMinimalStemFilterFactory(nynorsk())::create;
            case "light_finnish", "light_finish" -> FinnishLightStemFilter::new;
            case "light_hungarian" -> HungarianLightStemFilter::new;
            case "light_norwegian" -> NorwegianLightStemFilter::new;
            case "light_russian" -> RussianLightStemFilter::new;
            case "light_swedish" -> SwedishLightStemFilter::new;
            case "minimal_galician" -> GalicianMinimalStemFilter::new;
            case "minimal_norwegian" -> NorwegianMinimalStemFilter::new;
            case "minimal_portuguese" -> PortugueseMinimalStemFilter::new;
            case "persian" -> PersianStemFilter::new;
            case "portuguese_rslp" -> PortugueseStemFilter::new;
            case "sorani" -> SoraniStemFilter::new;
            default -> snowball(language, options);
        };
    }

    /** A factory takes its options out of the map. */
    private static Map<String, String> nynorsk() {
        return new HashMap<>(Map.of("variant", "nn"));
    }

    static UnaryOperator<TokenStream> snowball(String language, JsonOptions options) {
        String name = language.toLowerCase(Locale.ROOT);
        // Lucene loads the stemmer by class name, so only listed names may reach it.
        if (!SNOWBALL.contains(name)) throw options.error("has the unsupported language [" + language + "]");
        return in -> new SnowballFilter(in, Character.toUpperCase(name.charAt(0)) + name.substring(1));
    }
}
