package io.sluice.mapping.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.LetterTokenizer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.email.UAX29URLEmailTokenizer;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenizer;
import org.apache.lucene.analysis.ngram.NGramTokenizer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.th.ThaiTokenizer;

/** Steps that split text into tokens. */
final class Tokenizers {
    private static final int PUNCTUATION = 1 << Character.START_PUNCTUATION
            | 1 << Character.END_PUNCTUATION
            | 1 << Character.OTHER_PUNCTUATION
            | 1 << Character.CONNECTOR_PUNCTUATION
            | 1 << Character.DASH_PUNCTUATION
            | 1 << Character.INITIAL_QUOTE_PUNCTUATION
            | 1 << Character.FINAL_QUOTE_PUNCTUATION;
    private static final int SYMBOLS = 1 << Character.CURRENCY_SYMBOL
            | 1 << Character.MATH_SYMBOL
            | 1 << Character.OTHER_SYMBOL
            | 1 << Character.MODIFIER_SYMBOL;

    private Tokenizers() {}

    static Supplier<Tokenizer> create(JsonOptions options, int maxNgramDiff) {
        String type = options.requireText("type");
        return switch (type) {
            case "keyword" -> KeywordTokenizer::new;
            case "letter" -> LetterTokenizer::new;
            case "thai" -> ThaiTokenizer::new;
            case "icu_tokenizer" -> IcuSteps::tokenizer;
            case "pattern" ->
                MeteredPatternTokenizer.read(
                        options,
                        options.integer(
                                "group",
                                MeteredPatternTokenizer.SPLIT,
                                MeteredPatternTokenizer.SPLIT,
                                Integer.MAX_VALUE));
            case "standard" -> {
                int length = maxTokenLength(options);
                if (length == StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH) yield AsciiChain.STANDARD;
                yield () -> {
                    var tokenizer = new StandardTokenizer();
                    tokenizer.setMaxTokenLength(length);
                    return tokenizer;
                };
            }
            case "uax_url_email" -> {
                int length = maxTokenLength(options);
                yield () -> {
                    var tokenizer = new UAX29URLEmailTokenizer();
                    tokenizer.setMaxTokenLength(length);
                    return tokenizer;
                };
            }
            case "whitespace" -> {
                int length = maxTokenLength(options);
                yield () -> new WhitespaceTokenizer(TokenStream.DEFAULT_TOKEN_ATTRIBUTE_FACTORY, length);
            }
            case "ngram" -> {
                Grams grams = Grams.of(options, maxNgramDiff);
                IntPredicate inToken = tokenCharacters(options);
                yield () -> new NGramTokenizer(grams.min(), grams.max()) {
                    @Override
                    protected boolean isTokenChar(int character) {
                        return inToken.test(character);
                    }
                };
            }
            case "edge_ngram" -> {
                Grams grams = Grams.ofEdges(options);
                IntPredicate inToken = tokenCharacters(options);
                yield () -> new EdgeNGramTokenizer(grams.min(), grams.max()) {
                    @Override
                    protected boolean isTokenChar(int character) {
                        return inToken.test(character);
                    }
                };
            }
            default -> throw options.error("has the unsupported type [" + type + "]");
        };
    }

    static Set<Trait> traits(JsonNode definition) {
        String type = definition.path("type").asText();
        // A group in a lookahead can catch the same characters many times.
        if (type.equals("pattern")) return Set.of(Trait.METERED, Trait.MULTIPLIES);
        return type.endsWith("ngram") || type.equals("path_hierarchy") ? Set.of(Trait.MULTIPLIES) : Set.of();
    }

    static int maxTokenLength(JsonOptions options) {
        return options.integer("max_token_length", 255, 2, 8000);
    }

    private static IntPredicate tokenCharacters(JsonOptions options) {
        String custom = options.text("custom_token_chars", "");
        return options.words("token_chars").stream()
                .<IntPredicate>map(name -> switch (name) {
                    case "letter" -> Character::isLetter;
                    case "digit" -> Character::isDigit;
                    case "whitespace" -> Character::isWhitespace;
                    case "punctuation" -> character -> (PUNCTUATION >> Character.getType(character) & 1) != 0;
                    case "symbol" -> character -> (SYMBOLS >> Character.getType(character) & 1) != 0;
                    case "custom" -> character -> custom.indexOf(character) >= 0;
                    default -> throw options.error("has the unknown [token_chars] class [" + name + "]");
                })
                .reduce(IntPredicate::or)
                .orElse(_ -> true);
    }
}
