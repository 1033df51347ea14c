package io.sluice.query.script;

import io.sluice.error.SluiceException;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.script.runtime.FieldValues;
import io.sluice.script.runtime.Halt;
import io.sluice.script.runtime.Location;
import io.sluice.script.runtime.Run;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;

/** One field's values in the current document. It is one class for every type, so that a script's calls of it are inlined. */
final class DocField extends FieldValues {
    enum Kind {
        WHOLE,
        DECIMAL,
        UNSIGNED,
        FLAG,
        DATE,
        PLACE,
        TEXT
    }

    private record Point(double latitude, double longitude) implements Location {
        @Override
        public double metresTo(double otherLatitude, double otherLongitude) {
            return SloppyMath.haversinMeters(latitude, longitude, otherLatitude, otherLongitude);
        }

        @Override
        public String toString() {
            return latitude + ", " + longitude;
        }
    }

    private final MappedField field;
    private final Kind kind;
    private final String name;
    private final LeafReader segment;
    private final Run run;
    private final LongConsumer listener;

    private @Nullable NumericDocValues single;
    private @Nullable SortedNumericDocValues several;
    private @Nullable Keywords keywords;

    /** The documents that have a place. */
    private @Nullable PostingsEnum placed;

    /** Before the first document, so that the file is opened. */
    private int doc = Integer.MAX_VALUE;

    /** Doc values, or the ordinals of keywords. */
    private long[] codes = new long[1];

    DocField(MappedField field, LeafReader segment, Run run, LongConsumer listener) {
        this.field = field;
        this.segment = segment;
        this.run = run;
        this.listener = listener;
        try {
            this.name = field instanceof MappedGeoPoint places ? places.sortField() : field.name();
            this.kind = kindOf(field);
        } catch (SluiceException noDocValues) {
            throw new IllegalArgumentException(noDocValues.reason(), noDocValues);
        }
    }

    static Kind kindOf(MappedField field) {
        if (field instanceof MappedGeoPoint) return Kind.PLACE;
        return switch (field.requireDocValues()) {
            case KEYWORD, NONE -> Kind.TEXT;
            case DOUBLE -> Kind.DECIMAL;
            case UNSIGNED -> Kind.UNSIGNED;
            case LONG ->
                field.type().equals("date") ? Kind.DATE : field.type().equals("boolean") ? Kind.FLAG : Kind.WHOLE;
        };
    }

    @Override
    protected void moveTo(int next) {
        if (next == doc) return;
        try {
            if (next < doc) open();
            doc = next;
            if (single == null) {
                readSeveral();
            } else if (single.advanceExact(next)) {
                codes[0] = single.longValue();
                count = 1;
            } else {
                count = 0;
            }
            if (kind == Kind.PLACE && count == 0) requireNoOldPlace();
        } catch (IOException | RuntimeException e) {
            throw new Halt(e);
        }
    }

    private void open() throws IOException {
        if (kind == Kind.TEXT) {
            keywords = new Keywords(DocValues.getSortedSet(segment, name), listener);
        } else {
            several = DocValues.getSortedNumeric(segment, name);
            single = DocValues.unwrapSingleton(several);
        }
        if (kind == Kind.PLACE)
            placed = segment.postings(new Term(MappedField.FIELD_NAMES, field.name()), PostingsEnum.NONE);
    }

    private void readSeveral() throws IOException {
        if (keywords != null) {
            SortedSetDocValues values = keywords.values;
            makeRoom(values.advanceExact(doc) ? values.docValueCount() : 0);
            for (int i = 0; i < count; i++) codes[i] = values.nextOrd();
        } else {
            SortedNumericDocValues values = Objects.requireNonNull(several);
            makeRoom(values.advanceExact(doc) ? values.docValueCount() : 0);
            for (int i = 0; i < count; i++) codes[i] = values.nextValue();
        }
    }

    private void makeRoom(int values) {
        count = values;
        if (values <= codes.length) return;
        run.allocate((long) Long.BYTES * values);
        codes = ArrayUtil.growNoCopy(codes, values);
    }

    /** Release 0.1.0 kept no doc values for places, and a script must not take such a document for one that has none. */
    private void requireNoOldPlace() throws IOException {
        if (placed != null && (placed.docID() < doc ? placed.advance(doc) : placed.docID()) == doc)
            throw SluiceException.illegalArgument(
                    "a script cannot read " + field + " of a document that release 0.1.0 indexed. Index it again");
    }

    @Override
    public Object first() {
        if (count == 0) throw none();
        return valueOf(codes[0]);
    }

    @Override
    public Object get(int index) {
        if (count == 0) throw none();
        return valueOf(codes[Objects.checkIndex(index, count)]);
    }

    private Object valueOf(long code) {
        if (kind == Kind.DECIMAL) return field.decode(code);
        return kind == Kind.WHOLE ? (Object) code : otherValueOf(code);
    }

    private Object otherValueOf(long code) {
        if (kind == Kind.FLAG) return code != 0;
        if (keywords != null) return keywords.text(code, run);
        run.allocateElements(2);
        return switch (kind) {
            case DATE -> Instant.ofEpochMilli(code).atZone(ZoneOffset.UTC);
            case PLACE ->
                new Point(
                        GeoEncodingUtils.decodeLatitude((int) (code >> Integer.SIZE)),
                        GeoEncodingUtils.decodeLongitude((int) code));
            default -> new BigInteger(field.exact(code).toString());
        };
    }
}
