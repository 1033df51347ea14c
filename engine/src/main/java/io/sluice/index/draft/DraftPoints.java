package io.sluice.index.draft;

import java.io.IOException;
import org.apache.lucene.codecs.MutablePointTree;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;

/** One field's points, which Lucene's writer sorts in place. A point's dimensions together are eight bytes. */
final class DraftPoints extends PointValues {
    private final FieldInfo info;
    private final ValueRuns runs;

    DraftPoints(FieldInfo info, ValueRuns runs) {
        this.info = info;
        this.runs = runs;
    }

    @Override
    public PointTree getPointTree() {
        return new Unsorted(runs);
    }

    @Override
    public int getNumDimensions() {
        return info.getPointDimensionCount();
    }

    @Override
    public int getNumIndexDimensions() {
        return info.getPointIndexDimensionCount();
    }

    @Override
    public int getBytesPerDimension() {
        return info.getPointNumBytes();
    }

    @Override
    public long size() {
        return runs.size();
    }

    @Override
    public int getDocCount() {
        return runs.runs();
    }

    @Override
    public byte[] getMinPackedValue() {
        throw DraftReader.onlyForWriting();
    }

    @Override
    public byte[] getMaxPackedValue() {
        throw DraftReader.onlyForWriting();
    }

    private static final class Unsorted extends MutablePointTree {
        private final ValueRuns runs;
        private final int[] docs;
        private final int[] order;
        private final int[] saved;
        private final byte[] bytes;

        Unsorted(ValueRuns runs) {
            this.runs = runs;
            this.docs = new int[runs.size()];
            this.order = new int[runs.size()];
            this.saved = new int[runs.size()];
            this.bytes = new byte[Math.multiplyExact(runs.size(), Long.BYTES)];
            for (int run = 0; run < runs.runs(); run++) {
                for (int at = runs.startOf(run); at < runs.endOf(run); at++) {
                    docs[at] = runs.docOf(run);
                    order[at] = at;
                    NumericUtils.longToSortableBytes(runs.valueAt(at), bytes, at * Long.BYTES);
                }
            }
        }

        @Override
        public long size() {
            return runs.size();
        }

        @Override
        public void getValue(int place, BytesRef into) {
            into.bytes = bytes;
            into.offset = order[place] * Long.BYTES;
            into.length = Long.BYTES;
        }

        @Override
        public byte getByteAt(int place, int offset) {
            return bytes[order[place] * Long.BYTES + offset];
        }

        @Override
        public int getDocID(int place) {
            return docs[order[place]];
        }

        @Override
        public void swap(int one, int other) {
            int moved = order[one];
            order[one] = order[other];
            order[other] = moved;
        }

        @Override
        public void save(int from, int to) {
            saved[to] = order[from];
        }

        @Override
        public void restore(int from, int to) {
            System.arraycopy(saved, from, order, from, to - from);
        }

        @Override
        public void visitDocValues(IntersectVisitor visitor) throws IOException {
            byte[] point = new byte[Long.BYTES];
            for (int at : order) {
                NumericUtils.longToSortableBytes(runs.valueAt(at), point, 0);
                visitor.visit(docs[at], point);
            }
        }
    }
}
