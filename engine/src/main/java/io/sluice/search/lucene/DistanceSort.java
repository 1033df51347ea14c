package io.sluice.search.lucene;

import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.GeoPoint;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.search.best.ListedNumbers;
import io.sluice.search.request.DistanceFrom;
import io.sluice.search.request.SortKey;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterNumericDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.LeafFieldComparator;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.comparators.DoubleComparator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;

/** A sort by the distance of a document's places from some origins. As in OpenSearch, one without a place is infinitely far. */
final class DistanceSort extends FirstKey.Source {
    private final DistanceFrom from;
    private final SortKey.Mode mode;
    private final boolean descending;

    /** Null if the field is unmapped. */
    private final @Nullable MappedGeoPoint field;

    private final String valuesField;

    private DistanceSort(DistanceFrom from, SortKey.Mode mode, boolean descending, @Nullable MappedGeoPoint field) {
        this.descending = descending;
        this.from = from;
        this.mode = mode;
        this.field = field;
        this.valuesField = field == null ? "" : field.sortField();
    }

    static SortColumn column(SortKey key, Schema schema) {
        DistanceFrom from = Objects.requireNonNull(key.distance());
        MappedField field = schema.field(from.field());
        if (field == null && !from.ignoreUnmapped())
            throw SluiceException.illegalArgument(
                    "failed to find mapper for [" + from.field() + "] for geo distance based sort");
        if (field != null && !(field instanceof MappedGeoPoint))
            throw SluiceException.illegalArgument("a sort by [_geo_distance] needs a geo_point, and not " + field);
        if (key.mode() == SortKey.Mode.SUM)
            throw SluiceException.illegalArgument("sort_mode [sum] isn't supported for sorting by geo distance");
        DistanceSort sort = new DistanceSort(from, key.mode(), key.descending(), (MappedGeoPoint) field);
        return new SortColumn(
                new SortField(sort.valuesField, sort, key.descending()), distance -> distance, SortColumn::number);
    }

    @Override
    public FieldComparator<?> newComparator(String name, int slots, Pruning pruning, boolean reversed) {
        return new DoubleComparator(slots, name, Double.POSITIVE_INFINITY, reversed, Pruning.NONE) {
            @Override
            public LeafFieldComparator getLeafComparator(LeafReaderContext segment) throws IOException {
                return new DoubleLeafComparator(segment) {
                    @Override
                    protected NumericDocValues getNumericDocValues(LeafReaderContext context, String fieldName)
                            throws IOException {
                        return new Distances(context.reader());
                    }
                };
            }
        };
    }

    /** Documents with one place are measured from their column, and the others as the collector will measure them. */
    @Override
    @Nullable
    FirstKey firstKey(ShardScanner first) {
        if (field == null || from.origins().size() > 1) return null;
        GeoPoint origin = from.origins().getFirst();
        long flip = descending ? -1 : 0;
        return new FirstKey() {
            private @Nullable LeafReader segment;
            private @Nullable ListedNumbers places;
            private @Nullable Distances others;
            private double[] metres = {};
            private double[] counts = {};

            @Override
            public boolean isComputed() {
                return true;
            }

            @Override
            public long of(Object value) {
                return NumericUtils.doubleToSortableLong((Double) value) ^ flip;
            }

            @Override
            public void open(LeafReaderContext next) {
                segment = next.reader();
                places = new ListedNumbers(segment, valuesField, first.columns);
                others = null;
            }

            @Override
            public void read(int[] docs, float @Nullable [] scores, int size, long[] keys) throws IOException {
                ListedNumbers listed = Objects.requireNonNull(places);
                metres = ArrayUtil.grow(metres, size);
                counts = ArrayUtil.grow(counts, size);
                listed.loadFirsts(docs, size);
                listed.counts(size, 0, counts);
                listed.metres(origin.latitude(), origin.longitude(), size, metres);
                for (int i = 0; i < size; i++)
                    keys[i] = NumericUtils.doubleToSortableLong(
                                    counts[i] == 1 ? metres[i] / from.unitMetres() : measured(docs[i]))
                            ^ flip;
            }

            private double measured(int doc) throws IOException {
                if (others == null) others = new Distances(Objects.requireNonNull(segment));
                return others.advanceExact(doc)
                        ? Double.longBitsToDouble(others.longValue())
                        : Double.POSITIVE_INFINITY;
            }
        };
    }

    /** The bits of each document's distance. */
    private final class Distances extends FilterNumericDocValues {
        private final LeafReader segment;
        private final SortedNumericDocValues places;

        /** The documents that have a place. Those of release 0.1.0 have no doc values for it. */
        private final @Nullable PostingsEnum placed;

        private @Nullable OldPlaces old;
        private double[] distances = new double[1];
        private int count;
        private int current = -1;

        Distances(LeafReader segment) throws IOException {
            super(DocValues.emptyNumeric());
            this.segment = segment;
            this.places = DocValues.getSortedNumeric(segment, valuesField);
            this.placed = field == null
                    ? null
                    : segment.postings(new Term(MappedField.FIELD_NAMES, field.name()), PostingsEnum.NONE);
        }

        @Override
        public boolean advanceExact(int doc) throws IOException {
            if (doc == current) return count > 0;
            current = doc;
            count = 0;
            if (places.advanceExact(doc)) {
                for (int left = places.docValueCount(); left > 0; left--) {
                    long place = places.nextValue();
                    measure((int) (place >> Integer.SIZE), (int) place);
                }
            } else if (placed != null && (placed.docID() < doc ? placed.advance(doc) : placed.docID()) == doc) {
                if (old == null) old = new OldPlaces(segment, Objects.requireNonNull(field));
                old.read(doc, this::measure);
            }
            Arrays.sort(distances, 0, count);
            return count > 0;
        }

        private void measure(int latitude, int longitude) {
            distances = ArrayUtil.grow(distances, count + from.origins().size());
            for (GeoPoint origin : from.origins()) {
                distances[count++] = SloppyMath.haversinMeters(
                                origin.latitude(),
                                origin.longitude(),
                                GeoEncodingUtils.decodeLatitude(latitude),
                                GeoEncodingUtils.decodeLongitude(longitude))
                        / from.unitMetres();
            }
        }

        @Override
        public long longValue() {
            return Double.doubleToRawLongBits(
                    switch (mode) {
                        case MIN -> distances[0];
                        case MAX -> distances[count - 1];
                        case MEDIAN -> (distances[(count - 1) / 2] + distances[count / 2]) / 2;
                        case AVG, SUM -> Arrays.stream(distances, 0, count).sum() / count;
                    });
        }
    }
}
