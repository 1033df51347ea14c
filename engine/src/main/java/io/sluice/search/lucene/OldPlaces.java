package io.sluice.search.lucene;

import io.sluice.index.document.StoredDocuments;
import io.sluice.json.Json;
import io.sluice.mapping.field.GeoPoint;
import io.sluice.mapping.field.MappedGeoPoint;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * The places of one segment's documents that release 0.1.0 indexed, which have points but no doc values. A source does not always
 * tell them, since a {@code copy_to} may have changed. Ask in document order.
 */
final class OldPlaces {
    /** Points are in no order of documents, so all of them are read to find those of this many. */
    private static final int DOCS_PER_PASS = 1 << 19;

    private static final int NONE = -1;

    /** Takes a place as Lucene encodes it. */
    interface Receiver {
        void accept(int latitude, int longitude);
    }

    private final LeafReader segment;
    private final MappedGeoPoint field;
    private final @Nullable PointValues points;
    private @Nullable StoredDocuments sources;

    private int firstDoc;

    /** For each document from {@link #firstDoc}, where its last entry is. */
    private int[] lastEntries = {};

    /** Each is a latitude, a longitude, and where the same document's entry before it is. */
    private int[] entries = {};

    private int used;

    OldPlaces(LeafReader segment, MappedGeoPoint field) throws IOException {
        this.segment = segment;
        this.field = field;
        this.points = segment.getPointValues(field.name());
    }

    void read(int doc, Receiver receiver) throws IOException {
        if (points == null) return;
        if (doc >= firstDoc + lastEntries.length) {
            // What is under the field's own name was indexed by any mapping, and then leaves no room for another place.
            List<GeoPoint> own = points.size() == points.getDocCount() ? inSource(doc) : List.of();
            if (own.size() == 1) {
                receiver.accept(
                        GeoEncodingUtils.encodeLatitude(own.getFirst().latitude()),
                        GeoEncodingUtils.encodeLongitude(own.getFirst().longitude()));
                return;
            }
            pass(points, doc);
        }
        for (int at = lastEntries[doc - firstDoc]; at != NONE; at = entries[at + 2])
            receiver.accept(entries[at], entries[at + 1]);
    }

    private List<GeoPoint> inSource(int doc) throws IOException {
        if (sources == null) sources = new StoredDocuments(segment);
        return field.inSource(Json.parse(sources.read(doc, true).source()));
    }

    private void pass(PointValues all, int from) throws IOException {
        firstDoc = from;
        lastEntries = new int[Math.min(DOCS_PER_PASS, segment.maxDoc() - from)];
        Arrays.fill(lastEntries, NONE);
        used = 0;
        all.intersect(new PointValues.IntersectVisitor() {
            @Override
            public PointValues.Relation compare(byte[] least, byte[] most) {
                return PointValues.Relation.CELL_CROSSES_QUERY;
            }

            @Override
            public void visit(int doc) {
                throw new IllegalStateException("no cell is taken whole");
            }

            @Override
            public void visit(int doc, byte[] point) {
                if (doc < from || doc - from >= lastEntries.length) return;
                entries = ArrayUtil.grow(entries, used + 3);
                entries[used] = NumericUtils.sortableBytesToInt(point, 0);
                entries[used + 1] = NumericUtils.sortableBytesToInt(point, Integer.BYTES);
                entries[used + 2] = lastEntries[doc - from];
                lastEntries[doc - from] = used;
                used += 3;
            }
        });
    }
}
