package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import io.sluice.error.SluiceException;
import io.sluice.index.document.TokenList;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.mapping.analysis.AsciiChain;
import io.sluice.mapping.analysis.Trait;
import io.sluice.mapping.analysis.TypedAhead;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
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
import org.apache.lucene.search.PhraseQuery;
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

    /** For {@code search_as_you_type}, the subfield whose terms are the prefixes of this one's. */
    private final @Nullable String prefixField;

    private final boolean isDerived;

    /** What a subfield of {@code search_as_you_type} makes of the field's analyzers. */
    private record Derived(UnaryOperator<Analyzer> indexing, UnaryOperator<Analyzer> searching, boolean hasNorms) {}

    MappedText(FieldSpec spec) {
        this(spec, null, null);
    }

    /** It has a subfield for the runs of two words and of each further length, and one for the prefixes of the longest. */
    static MappedText asYouType(FieldSpec spec) {
        int longest = spec.options().integer("max_shingle_size", 3, 2, 4);
        String prefixes = spec.name() + "._index_prefix";
        List<MappedField> subfields = new ArrayList<>(spec.subfields());
        for (int size = 2; size <= longest; size++) {
            int words = size;
            UnaryOperator<Analyzer> runs = analyzer -> TypedAhead.shingles(analyzer, words);
            subfields.add(new MappedText(
                    spec.implying(spec.name() + "._" + size + "gram"), new Derived(runs, runs, true), prefixes));
        }
        subfields.add(new MappedText(
                spec.implying(prefixes),
                new Derived(
                        analyzer -> TypedAhead.prefixes(analyzer, longest),
                        analyzer -> TypedAhead.shingles(analyzer, longest),
                        false),
                prefixes));
        MappedText field = new MappedText(
                new FieldSpec(spec.name(), spec.type(), spec.options(), spec.rules(), subfields), null, prefixes);
        // OpenSearch shows these even when they are the defaults.
        field.definition().put("doc_values", false).put("max_shingle_size", longest);
        return field;
    }

    private MappedText(FieldSpec spec, @Nullable Derived derived, @Nullable String prefixField) {
        super(spec);
        this.prefixField = prefixField;
        this.isDerived = derived != null;
        JsonOptions options = spec.options();
        Analyzers analyzers = spec.rules().analyzers();
        String indexName = options.text("analyzer", "default");
        String searchName = options.text("search_analyzer", analyzers.nameIfDefined("default_search", indexName));
        String phraseName =
                options.text("search_quote_analyzer", analyzers.nameIfDefined("default_search_quoted", searchName));
        Analyzer own = analyzers.requireForIndexing(indexName, SluiceException::mapping);
        analyzer = derived == null ? own : derived.indexing.apply(own);
        shortcut = AsciiChain.of(analyzer);
        alwaysMeasured = derived != null || Trait.METERED.isOf(analyzer) || Trait.MULTIPLIES.isOf(analyzer);
        UnaryOperator<Analyzer> searching = named -> {
            if (derived == null) return named;
            // Queries take a shorter way if a field has one analyzer for both.
            return named.equals(own) && derived.searching.equals(derived.indexing)
                    ? analyzer
                    : derived.searching.apply(named);
        };
        searchAnalyzer = searching.apply(analyzers.requireAnalyzer(searchName, SluiceException::mapping));
        phraseAnalyzer = searching.apply(analyzers.requireAnalyzer(phraseName, SluiceException::mapping));
        positionGap = options.integer(
                "position_increment_gap", analyzers.positionGap(indexName), 0, Analyzers.MAX_POSITION_GAP);
        indexingAnalyzer = new IndexingAnalyzer(analyzer, positionGap);
        if (isMatchOnly(spec)) {
            // It keeps positions all the same, so that a phrase need not read sources.
            options.onlyDefault("norms", "false");
            options.onlyDefault("index_options", "docs");
        }
        luceneType.setOmitNorms(
                isMatchOnly(spec) || !options.flag("norms", true) || (derived != null && !derived.hasNorms));
        luceneType.setIndexOptions(
                switch (isMatchOnly(spec) ? Postings.POSITIONS : options.choice("index_options", Postings.POSITIONS)) {
                    case DOCS -> IndexOptions.DOCS;
                    case FREQS -> IndexOptions.DOCS_AND_FREQS;
                    case POSITIONS, OFFSETS -> IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
                });
        luceneType.freeze();
        // Highlighting analyzes the source again, so neither these nor offsets need to be indexed.
        options.choice("term_vector", TermVector.NO);
        // Its terms become doc values when it is indexed, where OpenSearch turns the postings round in the heap.
        keepsTerms = prefixField == null && options.flag("fielddata", false);
        if (keepsTerms && !indexed) throw options.error("cannot have [fielddata] unless it is indexed");
        options.onlyDefault("doc_values", "false");
        options.onlyDefault("index_phrases", "false");
    }

    public Analyzer analyzer() {
        return analyzer;
    }

    public boolean hasNorms() {
        return !luceneType.omitNorms();
    }

    /** The one term that stands for all of this field's terms with that prefix, if it has indexed such a one. */
    public @Nullable Term prefixTerm(String prefix) {
        return prefixField == null || prefix.isEmpty() || prefix.length() > TypedAhead.LONGEST_PREFIX
                ? null
                : new Term(prefixField, prefix);
    }

    /** The phrase with its last word unfinished, however many words begin so. Null unless it has indexed the prefixes that this takes. */
    public @Nullable PhraseQuery asUnfinished(PhraseQuery phrase) {
        if (isDerived || Trait.ADDS_SYNONYMS.isOf(analyzer)) return null;
        var prefixes = new PhraseQuery.Builder().setSlop(phrase.getSlop());
        Term[] words = phrase.getTerms();
        for (int i = 0; i < words.length; i++) {
            // In a run of words, a space follows each that is finished.
            Term prefix = prefixTerm(words[i].text() + (i < words.length - 1 ? " " : ""));
            if (prefix == null) return null;
            prefixes.add(prefix, phrase.getPositions()[i]);
        }
        return prefixes.build();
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
