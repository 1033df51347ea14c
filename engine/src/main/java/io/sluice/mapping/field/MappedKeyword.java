package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.Edition;
import io.sluice.mapping.analysis.LettersApart;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A string that is one term. */
public final class MappedKeyword extends MappedTerms {
    /**
     * Where patterns also look. It has a term only for a value in which the normalizer has joined letters.
     *
     * @param field no mapping can have its name
     */
    public record Unjoined(String field, Analyzer normalizer) {}

    private final boolean hasDocValues;
    private final int ignoreAbove;
    private final boolean scored;
    private final @Nullable Analyzer normalizer;
    private final @Nullable Unjoined unjoined;

    MappedKeyword(FieldSpec spec) {
        super(spec);
        JsonOptions options = spec.options();
        hasDocValues = options.flag("doc_values", true);
        ignoreAbove = options.integer("ignore_above", Integer.MAX_VALUE, 0, Integer.MAX_VALUE);
        scored = options.flag("use_similarity", false);
        String named = options.text("normalizer");
        normalizer = named == null ? null : spec.rules().analyzers().requireNormalizer(named, SluiceException::mapping);
        Analyzer apart =
                normalizer != null && spec.rules().analyzers().edition().includes(Edition.SINCE_0_7)
                        ? LettersApart.of(normalizer, spec.name())
                        : null;
        unjoined = apart == null ? null : new Unjoined(spec.name() + "..unjoined", apart);
        options.onlyDefault("index_options", "docs");
        options.onlyDefault("norms", "false");
        options.onlyDefault("split_queries_on_whitespace", "false");
    }

    @Override
    public DocValues docValues() {
        return hasDocValues ? DocValues.KEYWORD : DocValues.NONE;
    }

    @Override
    public @Nullable Analyzer searchAnalyzer(boolean phrase) {
        return normalizer;
    }

    @Override
    public boolean hasPositions() {
        return false;
    }

    @Override
    public BytesRef term(String value) {
        return normalizer == null ? new BytesRef(value) : normalizer.normalize(name(), value);
    }

    @Override
    public @Nullable Analyzer normalizer() {
        return normalizer;
    }

    public @Nullable Unjoined unjoined() {
        return unjoined;
    }

    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        requireSearchable();
        if (!indexed) return SortedSetDocValuesField.newSlowExactQuery(name(), term(value));
        Query query = new TermQuery(new Term(name(), term(value)));
        return scored ? query : new ConstantScoreQuery(query);
    }

    @Override
    public @Nullable String indexedText(JsonNode value) {
        String text = super.indexedText(value);
        return text == null || isTooLong(text) ? null : term(text).utf8ToString();
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        if (isTooLong(text) || !searchable()) return;
        BytesRef term = term(text);
        requireIndexable(term);
        if (!hasDocValues) out.add(new StringField(name(), term, Field.Store.NO));
        else if (!indexed) out.add(new SortedSetDocValuesField(name(), term));
        else out.add(new KeywordField(name(), term, Field.Store.NO));
        if (unjoined == null) return;
        BytesRef apart = unjoined.normalizer().normalize(name(), text);
        if (!apart.equals(term) && apart.length <= IndexWriter.MAX_TERM_LENGTH)
            out.add(new StringField(unjoined.field(), apart, Field.Store.NO));
    }

    @Override
    public boolean isTooLong(String text) {
        return text.length() > ignoreAbove;
    }
}
