package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.codec.language.Caverphone1;
import org.apache.commons.codec.language.Caverphone2;
import org.apache.commons.codec.language.ColognePhonetic;
import org.apache.commons.codec.language.DoubleMetaphone;
import org.apache.commons.codec.language.Metaphone;
import org.apache.commons.codec.language.Nysiis;
import org.apache.commons.codec.language.RefinedSoundex;
import org.apache.commons.codec.language.Soundex;
import org.apache.commons.codec.language.bm.Languages;
import org.apache.commons.codec.language.bm.NameType;
import org.apache.commons.codec.language.bm.PhoneticEngine;
import org.apache.commons.codec.language.bm.RuleType;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;

/** {@code phonetic}: the codes for how a word sounds, all at its position. A word that has no code stays as it is. */
final class PhoneticFilter extends TokenFilter {
    /** Nobody says a longer word, and some encoders take the square of its length. */
    private static final int MAX_WORD_LENGTH = 64;

    /** It was measured at about 20 microseconds. */
    private static final int BEIDER_MORSE_STEPS_FOR_A_CHARACTER = 800;

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final PositionIncrementAttribute increment = addAttribute(PositionIncrementAttribute.class);
    private final Function<String, Stream<String>> encoder;
    private final boolean keepsOriginal;
    private final Deque<String> forms = new ArrayDeque<>();
    private @Nullable State original;

    private PhoneticFilter(TokenStream input, Function<String, Stream<String>> encoder, boolean keepsOriginal) {
        super(input);
        this.encoder = encoder;
        this.keepsOriginal = keepsOriginal;
    }

    static UnaryOperator<TokenStream> read(JsonOptions options) {
        String name = options.text("encoder", "metaphone").toLowerCase(Locale.ROOT);
        Function<String, Stream<String>> encoder = switch (name.replace("_", "")) {
            case "metaphone" -> single(new Metaphone()::metaphone);
            case "doublemetaphone" -> doubleMetaphone(options);
            case "soundex" -> single(Soundex.US_ENGLISH::soundex);
            case "refinedsoundex" -> single(RefinedSoundex.US_ENGLISH::soundex);
            case "caverphone1" -> single(new Caverphone1()::encode);
            case "caverphone2", "caverphone" -> single(new Caverphone2()::encode);
            case "cologne" -> single(new ColognePhonetic()::colognePhonetic);
            case "nysiis" -> single(new Nysiis()::nysiis);
            case "beidermorse", "bm" -> beiderMorse(options);
            default -> throw options.error("has the unsupported [encoder] [" + name + "]");
        };
        boolean keepsOriginal = !options.flag("replace", true);
        return in -> new PhoneticFilter(in, encoder, keepsOriginal);
    }

    private static Function<String, Stream<String>> single(UnaryOperator<String> encoder) {
        return word -> {
            try {
                return Stream.ofNullable(encoder.apply(word));
            } catch (IllegalArgumentException _) {
                // Soundex knows only the letters from A to Z.
                return Stream.empty();
            }
        };
    }

    private static Function<String, Stream<String>> doubleMetaphone(JsonOptions options) {
        var encoder = new DoubleMetaphone();
        encoder.setMaxCodeLen(options.integer("max_code_len", 4, 1, MAX_WORD_LENGTH));
        return word -> Stream.of(false, true)
                .flatMap(alternative -> Stream.ofNullable(encoder.doubleMetaphone(word, alternative)));
    }

    private static Function<String, Stream<String>> beiderMorse(JsonOptions options) {
        NameType names = options.choice("name_type", NameType.GENERIC);
        RuleType rules = options.choice("rule_type", RuleType.APPROX);
        if (rules == RuleType.RULES) throw options.invalid("rule_type", "must be [approx] or [exact]");
        List<String> given = options.words("languageset");
        Set<String> known = Languages.getInstance(names).getLanguages();
        if (!known.containsAll(given))
            throw options.invalid(
                    "languageset", "may name only " + known.stream().sorted().toList());
        var engine = new PhoneticEngine(names, rules, true);
        var languages = Languages.LanguageSet.from(Set.copyOf(given));
        return word -> {
            AnalysisMeter.current().addSteps((long) BEIDER_MORSE_STEPS_FOR_A_CHARACTER * word.length());
            return Stream.of((given.isEmpty() ? engine.encode(word) : engine.encode(word, languages)).split("[()|-]"));
        };
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (forms.isEmpty()) {
            if (!input.incrementToken()) return false;
            findForms(term.toString());
            if (forms.size() > 1) original = captureState();
        } else {
            restoreState(original);
            increment.setPositionIncrement(0);
        }
        term.setEmpty().append(forms.remove());
        return true;
    }

    private void findForms(String word) {
        if (!word.isEmpty() && word.length() <= MAX_WORD_LENGTH)
            encoder.apply(word).filter(code -> !code.isEmpty()).distinct().forEach(forms::add);
        if (forms.isEmpty() || (keepsOriginal && !forms.contains(word))) forms.add(word);
    }

    @Override
    public void close() throws IOException {
        super.close();
        forms.clear();
        original = null;
    }
}
