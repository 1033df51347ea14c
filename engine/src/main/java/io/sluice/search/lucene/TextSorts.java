package io.sluice.search.lucene;

import io.sluice.error.SluiceException;
import io.sluice.search.request.SortKey;
import java.io.IOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterBinaryDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.SortedSetSortField;
import org.apache.lucene.util.BytesRef;

/** Sorts by keywords. */
final class TextSorts {
    @FunctionalInterface
    private interface Texts {
        BytesRef of(int doc) throws IOException;
    }

    @FunctionalInterface
    private interface Source {
        Texts open(LeafReader segment) throws IOException;
    }

    private TextSorts() {}

    static boolean isText(SortColumn column) {
        return column.field() instanceof SortedSetSortField
                || column.field().getComparatorSource() instanceof ByValue
                || (column.field().getComparatorSource() instanceof ScriptSort script && script.isText);
    }

    static SortColumn byKeyword(SortKey key, String name) {
        SortedSetSelector.Type selector = switch (key.mode()) {
            case MIN -> SortedSetSelector.Type.MIN;
            case MAX -> SortedSetSelector.Type.MAX;
            default ->
                throw SluiceException.illegalArgument("we only support AVG, MEDIAN and SUM on number based fields");
        };
        if (key.missing() == null) {
            Object place = key.missingFirst() == key.descending() ? SortField.STRING_LAST : SortField.STRING_FIRST;
            return column(new SortedSetSortField(name, key.descending(), selector, place));
        }
        BytesRef missing = new BytesRef(key.missing().asText());
        Source source = segment -> {
            SortedDocValues values = SortedSetSelector.wrap(DocValues.getSortedSet(segment, name), selector);
            return doc -> values.advanceExact(doc) ? values.lookupOrd(values.ordValue()) : missing;
        };
        return column(new SortField(name, new ByValue(source), key.descending()));
    }

    static SortColumn column(SortField field) {
        return new SortColumn(field, text -> ((BytesRef) text).utf8ToString(), value -> new BytesRef(value.asText()));
    }

    /** Compares the texts themselves, where there are no ordinals to compare. */
    private static final class ByValue extends FieldComparatorSource {
        private final Source source;

        ByValue(Source source) {
            this.source = source;
        }

        @Override
        public FieldComparator<?> newComparator(String name, int slots, Pruning pruning, boolean reversed) {
            return new FieldComparator.TermValComparator(slots, name, false) {
                @Override
                protected BinaryDocValues getBinaryDocValues(LeafReaderContext segment, String field)
                        throws IOException {
                    return asDocValues(source.open(segment.reader()));
                }
            };
        }

        private static BinaryDocValues asDocValues(Texts texts) {
            return new FilterBinaryDocValues(DocValues.emptyBinary()) {
                private int current = -1;
                private BytesRef text = new BytesRef();

                @Override
                public boolean advanceExact(int doc) throws IOException {
                    if (doc != current) text = texts.of(doc);
                    current = doc;
                    return true;
                }

                @Override
                public BytesRef binaryValue() {
                    return text;
                }
            };
        }
    }
}
