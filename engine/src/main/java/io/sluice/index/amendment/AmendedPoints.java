package io.sluice.index.amendment;

import java.io.IOException;
import org.apache.lucene.codecs.PointsReader;
import org.apache.lucene.index.PointValues;
import org.jspecify.annotations.Nullable;

/** Points with the amended ones in place. Their least and greatest values are only bounds, as they are after deletes. */
final class AmendedPoints extends PointsReader {
    private final PointsReader original;
    private final Amendments amendments;
    private final boolean hasDeletes;

    AmendedPoints(PointsReader original, Amendments amendments, boolean hasDeletes) {
        this.original = original;
        this.amendments = amendments;
        this.hasDeletes = hasDeletes;
    }

    @Override
    public @Nullable PointValues getValues(String field) throws IOException {
        PointValues points = original.getValues(field);
        return points != null && amendments.amends(field) ? new Field(points, amendments.values(field)) : points;
    }

    @Override
    public PointsReader getMergeInstance() {
        return new AmendedPoints(original.getMergeInstance(), amendments, hasDeletes);
    }

    @Override
    public void checkIntegrity() throws IOException {
        original.checkIntegrity();
    }

    @Override
    public void close() throws IOException {
        original.close();
    }

    private final class Field extends PointValues {
        private final PointValues points;
        private final AmendedValues amended;

        Field(PointValues points, AmendedValues amended) {
            this.points = points;
            this.amended = amended;
        }

        @Override
        public PointTree getPointTree() throws IOException {
            return new AmendedPointTree(points.getPointTree(), amended, 0, amended.count());
        }

        @Override
        public byte[] getMinPackedValue() throws IOException {
            return AmendedPointTree.least(points.getMinPackedValue(), amended.ordered(), 0);
        }

        @Override
        public byte[] getMaxPackedValue() throws IOException {
            return AmendedPointTree.greatest(points.getMaxPackedValue(), amended.ordered(), amended.count() - 1);
        }

        /**
         * With no deletes and one point for each document, Lucene counts a range's matches by the sizes of the tree's nodes.
         * Those include the replaced points, so in that case this does too.
         */
        @Override
        public long size() {
            return points.size() + (hasDeletes ? 0 : amended.count());
        }

        @Override
        public int getDocCount() {
            return points.getDocCount();
        }

        @Override
        public int getNumDimensions() {
            return 1;
        }

        @Override
        public int getNumIndexDimensions() {
            return 1;
        }

        @Override
        public int getBytesPerDimension() {
            return Long.BYTES;
        }
    }
}
