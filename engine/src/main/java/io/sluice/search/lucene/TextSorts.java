package io.sluice.search.lucene;

import io.sluice.error.SluiceException;
import io.sluice.search.request.SortKey;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterBinaryDocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.SortedSetSortField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Sorts by keywords. */
final class TextSorts {
    @FunctionalInterface
    private interface Texts {
        @Nullable
        BytesRef of(int doc) throws IOException;
    }

    @FunctionalInterface
    private interface Source {
        Texts open(LeafReaderContext segment) throws IOException;
    }

    private TextSorts() {}

    static boolean isText(SortColumn column) {
        return column.field() instanceof SortedSetSortField
                || column.field().getComparatorSource() instanceof ByValue
                || (column.field().getComparatorSource() instanceof ScriptSort script && script.isText);
    }

    static SortColumn byKeyword(SortKey key, String name, NestedValues.@Nullable Choice nested) {
        SortedSetSelector.Type selector = switch (key.mode()) {
            case MIN -> SortedSetSelector.Type.MIN;
            case MAX -> SortedSetSelector.Type.MAX;
            default ->
                throw SluiceException.illegalArgument("we only support AVG, MEDIAN and SUM on number based fields");
        };
        if (nested != null) return byNestedKeyword(key, name, nested);
        if (key.missing() == null) {
            Object place = key.missingFirst() == key.descending() ? SortField.STRING_LAST : SortField.STRING_FIRST;
            return column(new SortedSetSortField(name, key.descending(), selector, place));
        }
        BytesRef missing = new BytesRef(key.missing().asText());
        Source source = segment -> {
            SortedDocValues values = SortedSetSelector.wrap(DocValues.getSortedSet(segment.reader(), name), selector);
            return doc -> values.advanceExact(doc) ? values.lookupOrd(values.ordValue()) : missing;
        };
        return column(new SortField(name, new ByValue(() -> source, false), key.descending()));
    }

    private static SortColumn byNestedKeyword(SortKey key, String name, NestedValues.Choice nested) {
        BytesRef missing =
                key.missing() == null ? null : new BytesRef(key.missing().asText());
        Supplier<Source> sources = () -> {
            NestedValues inner = new NestedValues(nested);
            return segment -> {
                SortedSetDocValues keywords = DocValues.getSortedSet(segment.reader(), name);
                SortedNumericDocValues ordinals = inner.ordinals(segment, keywords);
                return doc -> {
                    if (!ordinals.advanceExact(doc)) return missing;
                    for (int skip = key.mode() == SortKey.Mode.MAX ? ordinals.docValueCount() - 1 : 0; skip > 0; skip--)
                        ordinals.nextValue();
                    return keywords.lookupOrd(ordinals.nextValue());
                };
            };
        };
        return column(
                new SortField(name, new ByValue(sources, key.missingFirst() == key.descending()), key.descending()));
    }

    static SortColumn column(SortField field) {
        return new SortColumn(field, text -> ((BytesRef) text).utf8ToString(), value -> new BytesRef(value.asText()));
    }

    /** Compares the texts themselves, where there are no ordinals to compare. */
    private static final class ByValue extends FieldComparatorSource {
        private final Supplier<Source> sources;
        private final boolean missingLast;

        /** Each comparator gets a source of its own. */
        ByValue(Supplier<Source> sources, boolean missingLast) {
            this.sources = sources;
            this.missingLast = missingLast;
        }

        @Override
        public FieldComparator<?> newComparator(String name, int slots, Pruning pruning, boolean reversed) {
            Source source = sources.get();
            return new FieldComparator.TermValComparator(slots, name, missingLast) {
                @Override
                protected BinaryDocValues getBinaryDocValues(LeafReaderContext segment, String field)
                        throws IOException {
                    return asDocValues(source.open(segment));
                }
            };
        }

        private static BinaryDocValues asDocValues(Texts texts) {
            return new FilterBinaryDocValues(DocValues.emptyBinary()) {
                private int current = -1;
                private @Nullable BytesRef text;

                @Override
                public boolean advanceExact(int doc) throws IOException {
                    if (doc != current) text = texts.of(doc);
                    current = doc;
                    return text != null;
                }

                @Override
                public BytesRef binaryValue() {
                    return Objects.requireNonNull(text);
                }
            };
        }
    }
}
