package io.sluice.mapping.analysis;

import io.sluice.error.SluiceException;
import java.io.IOException;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenFilter;
import org.apache.lucene.analysis.shingle.FixedShingleFilter;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/** The analyzers of a {@code search_as_you_type} field's subfields, each of which adds a step to the field's own. */
public final class TypedAhead {
    /** In code points. */
    public static final int LONGEST_PREFIX = 20;

    private TypedAhead() {}

    /** Each run of so many words becomes a token. */
    public static Analyzer shingles(Analyzer words, int size) {
        return with(words, in -> new Refusing(new FixedShingleFilter(in, size, " ", "")));
    }

    /** The beginnings of those. The last words of a text begin shorter runs. */
    public static Analyzer prefixes(Analyzer words, int size) {
        return with(
                words,
                in -> new EdgeNGramTokenFilter(
                        new Refusing(new FixedShingleFilter(new Padded(in, size - 1), size, " ", "")),
                        1,
                        LONGEST_PREFIX,
                        true));
    }

    private static Analyzer with(Analyzer words, UnaryOperator<TokenStream> step) {
        if (words instanceof Chain.Built custom)
            return custom.chain()
                    .then(TokenFilters.other(step)
                            .with(Trait.MULTIPLIES)
                            .with(Trait.KEEPS_GRAPH)
                            .with(Trait.SHIFTS_NODES)
                            .with(Trait.SHINGLED))
                    .toAnalyzer();
        return new AnalyzerWrapper(Analyzer.GLOBAL_REUSE_STRATEGY) {
            @Override
            protected Analyzer getWrappedAnalyzer(String field) {
                return words;
            }

            @Override
            protected TokenStreamComponents wrapComponents(String field, TokenStreamComponents inner) {
                return new TokenStreamComponents(inner.getSource(), step.apply(inner.getTokenStream()));
            }
        };
    }

    /** Leaves empty positions after the last word. */
    private static final class Padded extends TokenFilter {
        private final PositionIncrementAttribute increment = addAttribute(PositionIncrementAttribute.class);
        private final int positions;

        Padded(TokenStream input, int positions) {
            super(input);
            this.positions = positions;
        }

        @Override
        public boolean incrementToken() throws IOException {
            return input.incrementToken();
        }

        @Override
        public void end() throws IOException {
            super.end();
            increment.setPositionIncrement(positions);
        }
    }

    /** Lucene's filter gives up on a graph with very many paths, which is the text's fault. */
    private static final class Refusing extends TokenFilter {
        Refusing(FixedShingleFilter input) {
            super(input);
        }

        @Override
        public boolean incrementToken() throws IOException {
            try {
                return input.incrementToken();
            } catch (IllegalStateException e) {
                throw SluiceException.illegalArgument(
                        "the text has too many forms for [search_as_you_type]: " + e.getMessage());
            }
        }
    }
}
