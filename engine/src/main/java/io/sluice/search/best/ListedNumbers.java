package io.sluice.search.best;

import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.query.score.ScoreFunction;
import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** A field's values for a list of documents. If its column is in memory they are read together, so that their cache misses overlap. */
public final class ListedNumbers implements ScoreFunction.Numbers {
    private final LeafReader segment;
    private final String field;
    private final SegmentColumns columns;
    private @Nullable PackedNumbers column;
    private ScoreFunction.@Nullable Numbers file;
    private int[] docs = {};
    private long[] codes = {};
    private int at;

    /** Without a column, how many values each has after {@link #loadFirsts}. The codes are then doc values. */
    private int[] counts = {};

    public ListedNumbers(LeafReader segment, String field, SegmentColumns columns) {
        this.segment = segment;
        this.field = field;
        this.columns = columns;
    }

    /** It will next be asked about some of these ascending documents. */
    public void load(int[] listed, int size) throws IOException {
        if (column == null) column = columns.numbers(segment, field, size);
        if (column == null) return;
        docs = listed;
        at = 0;
        codes = ArrayUtil.growNoCopy(codes, size);
        column.codesOf(listed, size, codes);
    }

    /** In place of {@link #load}, for the methods that answer for all of the documents at once. */
    public void loadFirsts(int[] listed, int size) throws IOException {
        load(listed, size);
        if (column != null) return;
        codes = ArrayUtil.growNoCopy(codes, size);
        counts = ArrayUtil.growNoCopy(counts, size);
        for (int i = 0; i < size; i++) {
            counts[i] = moveTo(listed[i]);
            if (counts[i] > 0) codes[i] = next();
        }
    }

    /** How many values each has, or {@code none}. */
    public void counts(int size, double none, double[] out) {
        long[] found = codes;
        if (column == null) for (int i = 0; i < size; i++) out[i] = counts[i];
        else for (int i = 0; i < size; i++) out[i] = (double) ((found[i] | -found[i]) >>> 63);
        if (none != 0) for (int i = 0; i < size; i++) out[i] = out[i] == 0 ? none : out[i];
    }

    /** The lowest value of each, or NaN. */
    void firsts(MappedField mapped, int size, double[] out) {
        if (column != null) column.decode(codes, size, mapped, out);
        else for (int i = 0; i < size; i++) out[i] = has(i) ? mapped.decode(codes[i]) : Double.NaN;
    }

    /** From a place to the first of each, or NaN. */
    public void metres(double latitude, double longitude, int size, double[] out) {
        for (int i = 0; i < size; i++)
            out[i] = has(i) ? MappedGeoPoint.metres(latitude, longitude, first(i)) : Double.NaN;
    }

    private boolean has(int place) {
        return column != null ? codes[place] != PackedNumbers.NO_CODE : counts[place] > 0;
    }

    private long first(int place) {
        return column != null ? column.docValue(codes[place]) : codes[place];
    }

    /** Lists those of the ascending documents that may have a doc value in this range, and returns how many they are. */
    int keepWithin(long least, long most, int[] listed, int size, int[] kept) throws IOException {
        System.arraycopy(listed, 0, kept, 0, size);
        if (column == null) column = columns.numbers(segment, field, size);
        if (column != null) return column.within(least, most).keep(kept, size);
        // A narrow range spares many distances. An open one spares little more than this reading would cost.
        if (most == Long.MAX_VALUE) return size;
        int count = 0;
        for (int i = 0; i < size; i++) {
            boolean within = false;
            for (int left = moveTo(listed[i]); left > 0; left--) {
                long value = next();
                within |= value >= least && value <= most;
            }
            if (within) kept[count++] = listed[i];
        }
        return count;
    }

    @Override
    public int moveTo(int doc) throws IOException {
        if (column == null) {
            if (file == null) file = ScoreFunction.Numbers.inFile(segment, field);
            return file.moveTo(doc);
        }
        while (docs[at] != doc) at++;
        return codes[at] == PackedNumbers.NO_CODE ? 0 : 1;
    }

    @Override
    public long next() throws IOException {
        return column != null
                ? column.docValue(codes[at])
                : Objects.requireNonNull(file).next();
    }
}
