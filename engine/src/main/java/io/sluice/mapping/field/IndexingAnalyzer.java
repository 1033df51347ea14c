package io.sluice.mapping.field;

import io.sluice.index.document.ListedTokens;
import io.sluice.index.document.TokenList;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.mapping.analysis.AsciiChain;
import java.io.IOException;
import java.util.function.Function;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.jspecify.annotations.Nullable;

/**
 * A text field's analyzer as the index writer uses it. Some legal chains make offsets go backward or start before the
 * first position, and the writer would refuse such a document half-way through. Offsets are never indexed, so they are
 * cleared.
 */
final class IndexingAnalyzer extends AnalyzerWrapper {
    /** A thread keeps an analyzer's buffers at the largest size that they had, so a longer text gets its own. */
    private static final int MAX_REUSING_LENGTH = 64 << 10;

    private final Analyzer analyzer;
    private final int positionGap;
    private final boolean isStandard;

    IndexingAnalyzer(Analyzer analyzer, int positionGap) {
        super(GLOBAL_REUSE_STRATEGY);
        this.analyzer = Analyzers.unmetered(analyzer);
        this.positionGap = positionGap;
        AsciiChain shortcut = AsciiChain.of(analyzer);
        this.isStandard = ListedTokens.isStandard(analyzer) || (shortcut != null && shortcut.isPlain());
    }

    @Override
    protected Analyzer getWrappedAnalyzer(String field) {
        return analyzer;
    }

    /**
     * A field that brings this analyzer along. The index writer's own has no say, so a document is indexed by the schema
     * that parsed it, whatever the index's analysis is by then.
     *
     * @param known the text's tokens, if they have been made already
     */
    Field field(String name, String text, FieldType type, @Nullable TokenList known) {
        return new Field(name, text, type) {
            @Override
            public TokenStream tokenStream(Analyzer ofWriter, TokenStream reuse) {
                if (known != null) return ListedTokens.of(known, positionGap, reuse);
                TokenStream listed = isStandard ? ListedTokens.ofStandard(text, positionGap, reuse) : null;
                if (listed != null) return listed;
                return tokensOf(IndexingAnalyzer.this, text.length(), used -> used.tokenStream(name, text));
            }
        };
    }

    static TokenStream tokensOf(Analyzer analyzer, int length, Function<Analyzer, TokenStream> open) {
        if (length <= MAX_REUSING_LENGTH) return open.apply(analyzer);
        try (Analyzer once = new AnalyzerWrapper(GLOBAL_REUSE_STRATEGY) {
            @Override
            protected Analyzer getWrappedAnalyzer(String name) {
                return analyzer;
            }
        }) {
            return open.apply(once);
        }
    }

    @Override
    protected TokenStreamComponents wrapComponents(String field, TokenStreamComponents components) {
        return new TokenStreamComponents(components.getSource(), new Indexable(components.getTokenStream()));
    }

    private final class Indexable extends TokenFilter {
        private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
        private final PositionIncrementAttribute increment = addAttribute(PositionIncrementAttribute.class);
        private boolean first;

        Indexable(TokenStream input) {
            super(input);
        }

        @Override
        public void reset() throws IOException {
            super.reset();
            first = true;
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (!input.incrementToken()) return false;
            offsets.setOffset(0, 0);
            if (first && increment.getPositionIncrement() == 0) increment.setPositionIncrement(1);
            first = false;
            return true;
        }

        /** The writer adds this increment to the position at which the field's next value starts. */
        @Override
        public void end() throws IOException {
            super.end();
            increment.setPositionIncrement(increment.getPositionIncrement() + positionGap);
        }
    }
}
