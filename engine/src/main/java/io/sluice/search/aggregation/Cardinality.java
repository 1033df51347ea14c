package io.sluice.search.aggregation;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.json.JsonOptions;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.column.TermIds;
import io.sluice.search.syntax.Options;
import java.io.IOException;
import java.math.BigInteger;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The number of distinct values: a set of their hashes while it is small, and a HyperLogLog sketch after that. */
final class Cardinality implements Aggregation {
    private static final int MAX_THRESHOLD = 40_000;
    private static final int REGISTER_BITS = 14;
    private static final int REGISTERS = 1 << REGISTER_BITS;

    private final FieldSource source;
    private final int threshold;

    Cardinality(JsonOptions options) {
        this.source = new FieldSource("cardinality", options, "keyword");
        this.threshold = Math.min(MAX_THRESHOLD, options.integer("precision_threshold", 3_000, 0, Integer.MAX_VALUE));
        // This chooses among OpenSearch's algorithms, and changes no answer.
        Options.choice(options, "execution_hint", "direct", "ordinals");
    }

    @Override
    public String type(Output output) {
        return "cardinality";
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new Distinct(workspace);
    }

    @Override
    public Binding bind(Scope scope) throws IOException {
        Column column = source.column(scope);
        SegmentColumns.Keywords inMemory =
                column instanceof KeywordColumn keywords ? keywords.packedIfFew(scope) : null;
        return segment -> new Values(column, inMemory, segment);
    }

    /** It opens the segment's file only if the field is not in memory. */
    private static final class Values implements Reader {
        private final Column column;
        private final SegmentColumns.@Nullable Keywords inMemory;
        private final LeafReaderContext segment;
        private SegmentColumns.@Nullable Terms packed;
        private Column.@Nullable Cursor file;
        private final LongArrayList ids = new LongArrayList(0);

        Values(Column column, SegmentColumns.@Nullable Keywords inMemory, LeafReaderContext segment) {
            this.column = column;
            this.inMemory = inMemory;
            this.segment = segment;
        }

        @Override
        public void collect(int doc, Tally tally) throws IOException {
            if (file == null) file = column.open(segment);
            for (int left = file.advance(doc); left > 0; left--) ((Distinct) tally).addHash(hash(file.nextKey()));
        }

        @Override
        public boolean tookAll(MatchBatch batch, Tally tally) throws IOException {
            if (packed == null && inMemory != null) packed = inMemory.in(segment.reader(), batch.size());
            if (packed == null) return false;
            Distinct distinct = (Distinct) tally;
            long[] hashes = packed.dictionary().hashes();
            ids.elementsCount = 0;
            ids.ensureCapacity(batch.size());
            int lacking = packed.column().forEachId(batch, ids::add);
            // They are read apart from the rest, so that the cache misses overlap.
            for (int i = 0; i < ids.size(); i++) ids.buffer[i] = hashes[(int) ids.buffer[i]];
            distinct.addHashes(ids.buffer, ids.size());
            String missing = ((KeywordColumn) column).missing();
            if (lacking > 0 && missing != null) distinct.addHash(hash(missing));
            return true;
        }
    }

    private static long hash(Object key) {
        return switch (key) {
            case Long whole -> BitMixer.mix64(whole);
            case BigInteger large -> BitMixer.mix64(large.longValue());
            case Double fraction -> BitMixer.mix64(Double.doubleToLongBits(fraction));
            default -> TermIds.hashOf(new BytesRef((String) key));
        };
    }

    @Override
    public @Nullable ToDoubleFunction<Tally> metric(String path) {
        return path.isEmpty() || path.equals(".value") ? tally -> (double) ((Distinct) tally).estimate() : null;
    }

    private final class Distinct implements Tally {
        private final Workspace workspace;
        private LongHashSet hashes = new LongHashSet();

        /** Empty until the hashes pass the threshold. */
        private byte[] registers = {};

        Distinct(Workspace workspace) {
            this.workspace = workspace;
        }

        void addHashes(long[] some, int count) {
            int before = hashes.size();
            int next = 0;
            if (registers.length == 0) hashes.ensureCapacity((int) Math.min(threshold + 1L, (long) before + count));
            while (registers.length == 0 && next < count && hashes.size() <= threshold) hashes.add(some[next++]);
            workspace.charge(2L * Long.BYTES * (hashes.size() - before));
            if (hashes.size() > threshold) switchToSketch();
            while (next < count) addHash(some[next++]);
        }

        void addHash(long hash) {
            if (registers.length > 0) {
                int register = (int) (hash >>> -REGISTER_BITS);
                int rank = Long.numberOfLeadingZeros(hash << REGISTER_BITS | 1L << (REGISTER_BITS - 1)) + 1;
                registers[register] = (byte) Math.max(registers[register], rank);
            } else if (hashes.add(hash)) {
                workspace.charge(2L * Long.BYTES);
                if (hashes.size() > threshold) switchToSketch();
            }
        }

        private void switchToSketch() {
            workspace.charge(REGISTERS - 2L * Long.BYTES * hashes.size());
            registers = new byte[REGISTERS];
            for (long hash : hashes.toArray()) addHash(hash);
            hashes = new LongHashSet();
        }

        long estimate() {
            if (registers.length == 0) return hashes.size();
            double inverses = 0;
            int untouched = 0;
            for (byte rank : registers) {
                inverses += Double.longBitsToDouble((long) (Double.MAX_EXPONENT - rank) << (Double.PRECISION - 1));
                if (rank == 0) untouched++;
            }
            // The harmonic mean overestimates until the registers fill, so the empty ones are counted until then.
            double byEmpties = REGISTERS * Math.log((double) REGISTERS / untouched);
            return Math.round(byEmpties <= 3 * REGISTERS ? byEmpties : 0.7213 * REGISTERS * REGISTERS / inverses);
        }

        @Override
        public void writeTo(Encoder out, boolean whole) {
            out.bytes(registers).number(hashes.size());
            for (long hash : hashes.toArray()) out.fixedLong(hash);
        }

        @Override
        public void add(Decoder in) {
            byte[] others = in.bytes();
            if (others.length > 0 && registers.length == 0) switchToSketch();
            for (int i = 0; i < others.length; i++) registers[i] = (byte) Math.max(registers[i], others[i]);
            for (int left = in.count(); left > 0; left--) addHash(in.fixedLong());
        }

        @Override
        public void render(Output output) throws IOException {
            output.json.writeNumberField("value", estimate());
        }
    }
}
