package io.sluice.mapping.analysis;

import io.sluice.index.document.AsciiWords;
import io.sluice.index.document.TokenList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A shortcut through the usual custom analyzers, for a text in ASCII. They have the standard tokenizer and {@code lowercase}, which
 * make its {@link AsciiWords}, and may end in edge n-grams or shingles. A chain with any other step has no shortcut.
 */
public final class AsciiChain {
    // A chain's steps are recognized by being these very objects.
    static final Supplier<Tokenizer> STANDARD = StandardTokenizer::new;
    static final UnaryOperator<TokenStream> LOWERCASE = LowerCaseFilter::new;
    static final UnaryOperator<TokenStream> FOLDING = ASCIIFoldingFilter::new;

    private static final int LONGEST_SHINGLE = 4;

    /** What a filter makes of words that follow each other with no gap. Null if it leaves a gap at the end. */
    @FunctionalInterface
    interface OfWords {
        @Nullable
        TokenList apply(TokenList words);
    }

    /** A filter that can end such a chain. */
    record Ending(UnaryOperator<TokenStream> filter, OfWords ofWords) implements UnaryOperator<TokenStream> {
        @Override
        public TokenStream apply(TokenStream input) {
            return filter.apply(input);
        }
    }

    private final @Nullable OfWords ending;

    private AsciiChain(@Nullable OfWords ending) {
        this.ending = ending;
    }

    public static @Nullable AsciiChain of(Analyzer analyzer) {
        if (!(analyzer instanceof Chain.Built built)) return null;
        Chain chain = built.chain();
        List<UnaryOperator<TokenStream>> steps =
                chain.filters().stream().map(Chain.Filter::wrap).toList();
        if (!chain.charFilters().isEmpty() || !STANDARD.equals(chain.tokenizer()) || !steps.contains(LOWERCASE))
            return null;
        OfWords ending = steps.getLast() instanceof Ending last ? last.ofWords() : null;
        List<UnaryOperator<TokenStream>> before = steps.subList(0, steps.size() - (ending == null ? 0 : 1));
        return List.of(LOWERCASE, FOLDING).containsAll(before) ? new AsciiChain(ending) : null;
    }

    /** Whether it makes just the words. */
    public boolean isPlain() {
        return ending == null;
    }

    /** Null if the text needs the analyzer. There are at most a few tokens for each character. */
    public @Nullable TokenList tokensOf(String text) {
        TokenList words = AsciiWords.of(text);
        return words == null || ending == null ? words : ending.apply(words);
    }

    static Ending edgeGrams(UnaryOperator<TokenStream> filter, Grams sizes, boolean original) {
        return new Ending(filter, words -> {
            TokenList grams = words.withSameBytes();
            int increment = 0;
            for (int word = 0; word < words.size(); word++) {
                int length = words.length(word);
                increment++;
                for (int size = sizes.min(); size <= Math.min(sizes.max(), length); size++, increment = 0)
                    grams.addStartOf(words, word, size, increment);
                if (!original || (length >= sizes.min() && length <= sizes.max())) continue;
                grams.addStartOf(words, word, length, increment);
                increment = 0;
            }
            return increment == 0 ? grams : null;
        });
    }

    /** For a filter that keeps the single words too. */
    static UnaryOperator<TokenStream> shingles(UnaryOperator<TokenStream> filter, int min, int max, String separator) {
        if (max > LONGEST_SHINGLE || separator.length() > 1 || separator.chars().anyMatch(c -> c >= 128)) return filter;
        BytesRef joint = new BytesRef(separator);
        return new Ending(filter, words -> {
            TokenList shingles = new TokenList(max * words.size(), 8 * max * words.size());
            BytesRefBuilder joined = new BytesRefBuilder();
            BytesRef word = new BytesRef();
            for (int first = 0; first < words.size(); first++) {
                joined.copyBytes(words.term(first, word));
                shingles.add(word, 1);
                for (int size = 2; size <= Math.min(max, words.size() - first); size++) {
                    joined.append(joint);
                    joined.append(words.term(first + size - 1, word));
                    if (size >= min) shingles.add(joined.get(), 0);
                }
            }
            return shingles;
        });
    }
}
