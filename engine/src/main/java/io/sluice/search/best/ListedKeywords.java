package io.sluice.search.best;

import io.sluice.query.script.DocInput;
import io.sluice.script.batch.BatchProgram;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Fills the inputs of a batch that are about one field of keywords in one segment. It compares their ordinals, and decodes no text. */
final class ListedKeywords implements BatchInputs.Reader {
    /** The ordinals are ascending, and null for a count. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Wanted(BatchProgram.Register input, long @Nullable [] ordinals, boolean firstOnly) {}

    private final SortedSetDocValues values;
    private final List<Wanted> wanted = new ArrayList<>();
    private long[] own = new long[1];

    ListedKeywords(LeafReader segment, String field, List<BatchProgram.Register> inputs) throws IOException {
        this.values = DocValues.getSortedSet(segment, field);
        for (BatchProgram.Register input : inputs) {
            wanted.add(
                    input.name() instanceof DocInput.Among among
                            ? new Wanted(input, ordinalsOf(among.texts()), among.firstOnly())
                            : new Wanted(input, null, false));
        }
    }

    /** A text that the segment lacks gets a negative one. */
    private long[] ordinalsOf(List<BytesRef> texts) throws IOException {
        long[] ordinals = new long[texts.size()];
        for (int i = 0; i < ordinals.length; i++) ordinals[i] = values.lookupTerm(texts.get(i));
        Arrays.sort(ordinals);
        return ordinals;
    }

    @Override
    public void read(int[] docs, int size) throws IOException {
        for (int i = 0; i < size; i++) {
            int count = values.advanceExact(docs[i]) ? values.docValueCount() : 0;
            own = ArrayUtil.growNoCopy(own, count);
            for (int value = 0; value < count; value++) own[value] = values.nextOrd();
            for (Wanted one : wanted) one.input.lanes()[i] = answer(one, count);
        }
    }

    private double answer(Wanted one, int count) {
        if (one.ordinals == null) return count;
        if (one.firstOnly && count == 0) return Double.NaN;
        for (int value = 0; value < (one.firstOnly ? 1 : count); value++) {
            if (Arrays.binarySearch(one.ordinals, own[value]) >= 0) return 1;
        }
        return 0;
    }
}
