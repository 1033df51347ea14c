package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import io.sluice.error.SluiceException;
import io.sluice.index.document.TokenList;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.mapping.analysis.AsciiChain;
import io.sluice.mapping.analysis.Trait;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.StopwordAnalyzerBase;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A string that an analyzer splits into terms. */
public final class MappedText extends MappedTerms {
    /** A shorter text could hold a term that is too long only if its analyzer made it 32 times longer. */
    private static final int SAFE_LENGTH = 1024;

    /** As of a title. */
    private static final int LONGEST_KEPT = 256;

    private static final int MOST_KEPT_BYTES = 8 << 10;

    private enum Postings {
        DOCS,
        FREQS,
        POSITIONS,
        OFFSETS
    }

    private enum TermVector {
        NO,
        YES,
        WITH_POSITIONS,
        WITH_OFFSETS,
        WITH_POSITIONS_OFFSETS
    }

    private final Analyzer analyzer;
    private final @Nullable AsciiChain shortcut;
    private final boolean alwaysMeasured;
    private final boolean keepsTerms;
    private final int positionGap;
    private final IndexingAnalyzer indexingAnalyzer;
    private final Analyzer searchAnalyzer;
    private final Analyzer phraseAnalyzer;
    private final FieldType luceneType = new FieldType();

    MappedText(FieldSpec spec) {
        super(spec);
        JsonOptions options = spec.options();
        Analyzers analyzers = spec.rules().analyzers();
        String indexName = options.text("analyzer", "default");
        String searchName = options.text("search_analyzer", analyzers.nameIfDefined("default_search", indexName));
        String phraseName =
                options.text("search_quote_analyzer", analyzers.nameIfDefined("default_search_quoted", searchName));
        analyzer = analyzers.requireForIndexing(indexName, SluiceException::mapping);
        shortcut = AsciiChain.of(analyzer);
        alwaysMeasured = Trait.METERED.isOf(analyzer) || Trait.MULTIPLIES.isOf(analyzer);
        searchAnalyzer = analyzers.requireAnalyzer(searchName, SluiceException::mapping);
        phraseAnalyzer = analyzers.requireAnalyzer(phraseName, SluiceException::mapping);
        positionGap = options.integer(
                "position_increment_gap", analyzers.positionGap(indexName), 0, Analyzers.MAX_POSITION_GAP);
        indexingAnalyzer = new IndexingAnalyzer(analyzer, positionGap);
        luceneType.setOmitNorms(!options.flag("norms", true));
        luceneType.setIndexOptions(
                switch (options.choice("index_options", Postings.POSITIONS)) {
                    case DOCS -> IndexOptions.DOCS;
                    case FREQS -> IndexOptions.DOCS_AND_FREQS;
                    case POSITIONS, OFFSETS -> IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
                });
        luceneType.freeze();
        // Highlighting analyzes the source again, so neither these nor offsets need to be indexed.
        options.choice("term_vector", TermVector.NO);
        // Its terms become doc values when it is indexed, where OpenSearch turns the postings round in the heap.
        keepsTerms = options.flag("fielddata", false);
        if (keepsTerms && !indexed) throw options.error("cannot have [fielddata] unless it is indexed");
        options.onlyDefault("doc_values", "false");
        options.onlyDefault("index_phrases", "false");
    }

    public Analyzer analyzer() {
        return analyzer;
    }

    /** How many positions are left empty between the values of an array. */
    public int positionGap() {
        return positionGap;
    }

    @Override
    public DocValues docValues() {
        return keepsTerms ? DocValues.KEYWORD : DocValues.NONE;
    }

    @Override
    public Analyzer searchAnalyzer(boolean phrase) {
        return phrase ? phraseAnalyzer : searchAnalyzer;
    }

    @Override
    public boolean hasPositions() {
        return luceneType.indexOptions() == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
    }

    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        requireSearchable();
        return new TermQuery(new Term(name(), value));
    }

    @Override
    boolean showsExistence() {
        return indexed && !luceneType.omitNorms() && !keepsTerms;
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        if (!indexed) return;
        AnalysisMeter meter = AnalysisMeter.current();
        if (keepsTerms) {
            indexWithDocValues(text, meter, out);
            return;
        }
        // The standard and language analyzers cut long words, so they are spared this second pass.
        boolean cutsWords = analyzer instanceof StopwordAnalyzerBase || (shortcut != null && shortcut.isPlain());
        boolean mayHaveLongTerm = text.length() > SAFE_LENGTH && !cutsWords;
        boolean measured = alwaysMeasured || mayHaveLongTerm || !meter.trusts(text);
        out.add(indexingAnalyzer.field(name(), text, luceneType, measured ? measure(text, meter, _ -> {}) : null));
    }

    private void indexWithDocValues(String text, AnalysisMeter meter, List<IndexableField> out) {
        Set<BytesRef> terms = new LinkedHashSet<>();
        TokenList tokens = measure(text, meter, term -> {
            if (terms.add(BytesRef.deepCopyOf(term))) meter.addBytes(AnalysisMeter.bytesOfKeptToken(term.length));
        });
        for (BytesRef term : terms) out.add(new SortedSetDocValuesField(name(), term));
        // Lucene wants doc values wherever the field is, so a text without terms only shows that it exists.
        out.add(terms.isEmpty() ? listing(name()) : indexingAnalyzer.field(name(), text, luceneType, tokens));
    }

    private TokenList measured(TokenList tokens, String text, AnalysisMeter meter, Consumer<BytesRef> onTerm) {
        meter.addSteps(text.length());
        meter.addBytes(tokens.heapBytes());
        BytesRef term = new BytesRef();
        for (int token = 0; token < tokens.size(); token++) {
            meter.addTerm(name(), tokens.term(token, term));
            onTerm.accept(term);
        }
        return tokens;
    }

    /** Returns the tokens of a short text, so that it is analyzed only once. Null if the analyzer must make them again. */
    private @Nullable TokenList measure(String text, AnalysisMeter meter, Consumer<BytesRef> onTerm) {
        TokenList listed = shortcut == null || text.length() > LONGEST_KEPT ? null : shortcut.tokensOf(text);
        if (listed != null) return measured(listed, text, meter, onTerm);
        meter.addText(analyzer, text.length());
        try (TokenStream tokens = IndexingAnalyzer.tokensOf(
                analyzer, text.length(), used -> used.tokenStream(name(), meter.timed(new StringReader(text))))) {
            TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
            PositionIncrementAttribute increment = tokens.addAttribute(PositionIncrementAttribute.class);
            TokenList kept = text.length() <= LONGEST_KEPT ? new TokenList() : null;
            tokens.reset();
            while (tokens.incrementToken()) {
                BytesRef bytes = term.getBytesRef();
                requireIndexable(bytes);
                meter.addTerm(name(), bytes);
                onTerm.accept(bytes);
                if (kept != null) kept.add(bytes, increment.getPositionIncrement());
                if (kept != null && (kept.heapBytes() > MOST_KEPT_BYTES || kept.increment(0) == 0)) kept = null;
            }
            tokens.end();
            if (kept == null || increment.getPositionIncrement() > 0) return null;
            meter.addBytes(kept.heapBytes());
            return kept;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
