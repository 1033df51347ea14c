package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.field.MappedAddress;
import io.sluice.mapping.field.MappedField;
import io.sluice.search.column.SegmentColumns;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Keywords.
 *
 * @param field null if the index does not map it
 */
record KeywordColumn(@Nullable MappedField field, @Nullable String missing, Scope shard) implements Column {
    @Override
    public Object keyOf(JsonNode value) {
        return keyOf(field, value);
    }

    static String keyOf(@Nullable MappedField field, JsonNode value) {
        return field instanceof MappedAddress addresses ? addresses.canonical(value.asText()) : value.asText();
    }

    boolean holdsAddresses() {
        return field instanceof MappedAddress;
    }

    @Override
    public Ordinals open(LeafReaderContext segment) throws IOException {
        if (field == null) return new Ordinals(DocValues.emptySortedSet(), null, missing);
        SortedSetDocValues values = DocValues.getSortedSet(segment.reader(), field.name());
        return new Ordinals(
                values,
                shard.terms()
                        .of(
                                segment.reader(),
                                field.name(),
                                values.getValueCount(),
                                shard.conditions().plan()),
                missing);
    }

    @Override
    public void forEachKey(LeafReaderContext segment, Consumer<Object> action) throws IOException {
        Ordinals ordinals = open(segment);
        for (int ordinal = 0; ordinal < ordinals.size(); ordinal++) action.accept(ordinals.term(ordinal));
    }

    /** Null if the index does not map it. */
    SegmentColumns.@Nullable Keywords packed(Scope scope) {
        return field == null ? null : scope.columns().keywords(scope.indexName(), field.name());
    }

    /** Null also if it has very many terms. */
    SegmentColumns.@Nullable Keywords packedIfFew(Scope scope) throws IOException {
        return field != null && scope.columns().hasFewKeywords(scope.searcher().getIndexReader(), field.name())
                ? packed(scope)
                : null;
    }

    /** One segment's terms by their numbers in it. The {@code missing} term comes after the real ones. */
    static final class Ordinals implements Cursor {
        private final SortedSetDocValues values;
        private final SegmentTerms.@Nullable Met dictionary;
        private final @Nullable String missing;
        private final int realTerms;
        private boolean present;

        private Ordinals(SortedSetDocValues values, SegmentTerms.@Nullable Met dictionary, @Nullable String missing) {
            this.values = values;
            this.dictionary = dictionary;
            this.missing = missing;
            this.realTerms = Math.toIntExact(values.getValueCount());
        }

        int size() {
            return missing == null ? realTerms : realTerms + 1;
        }

        @Override
        public int advance(int doc) throws IOException {
            present = values.advanceExact(doc);
            if (present) return values.docValueCount();
            return missing == null ? 0 : 1;
        }

        int next() throws IOException {
            return present ? (int) values.nextOrd() : realTerms;
        }

        String term(int ordinal) throws IOException {
            if (ordinal == realTerms) return Objects.requireNonNull(missing);
            return dictionary != null
                    ? dictionary.term(ordinal, values)
                    : values.lookupOrd(ordinal).utf8ToString();
        }

        boolean isReal(int ordinal) {
            return ordinal < realTerms;
        }

        /** Of a real term. They last until the next call. */
        BytesRef bytes(int ordinal) throws IOException {
            return values.lookupOrd(ordinal);
        }

        /** Negative if no real term is that one. */
        int find(String term) throws IOException {
            return (int) values.lookupTerm(new BytesRef(term));
        }

        @Override
        public Object nextKey() throws IOException {
            return term(next());
        }
    }
}
