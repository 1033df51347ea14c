package io.sluice.index.draft;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.util.BytesRef;

/** A draft's stored values. It keeps the caller's arrays, which must not change. */
final class DraftStoredFields extends StoredFieldsReader {
    private static final int DOCS_READ_AHEAD = 16;
    private static final int BYTES_READ_AHEAD = 512;
    private static final int CACHE_LINE_BYTES = 64;

    private final List<FieldInfo> fields;
    private final List<byte[]> values;

    /** Each document's places in the two lists. */
    private final ValueRuns places;

    /** Documents are read in their order. */
    private int run;

    /** See {@link TokenBatch#fetched}. */
    @SuppressWarnings("UnusedVariable")
    private int fetched;

    DraftStoredFields(Growth growth) {
        this(new ArrayList<>(), new ArrayList<>(), new ValueRuns(growth));
    }

    private DraftStoredFields(List<FieldInfo> fields, List<byte[]> values, ValueRuns places) {
        this.fields = fields;
        this.values = values;
        this.places = places;
    }

    void add(int doc, FieldInfo field, BytesRef value) {
        places.add(doc, values.size());
        fields.add(field);
        values.add(value.length == value.bytes.length ? value.bytes : BytesRef.deepCopyOf(value).bytes);
    }

    /** The place of the last document's first value. */
    int startOfLast() {
        return places.startOf(places.runs() - 1);
    }

    void set(int place, byte[] value) {
        values.set(place, value);
    }

    DraftStoredFields renumbered(int[] newDocs) {
        return new DraftStoredFields(fields, values, places.renumbered(newDocs));
    }

    void addFieldsTo(Set<FieldInfo> inUse) {
        for (int at = 0; at < places.size(); at++) inUse.add(fields.get((int) places.valueAt(at)));
    }

    @Override
    public void document(int doc, StoredFieldVisitor visitor) throws IOException {
        if (run > 0 && places.docOf(run - 1) >= doc) throw DraftReader.onlyForWriting();
        while (run < places.runs() && places.docOf(run) < doc) run++;
        if (run == places.runs() || places.docOf(run) > doc) return;
        if (run % DOCS_READ_AHEAD == 0) readAhead();
        for (int at = places.startOf(run); at < places.endOf(run); at++) {
            int place = (int) places.valueAt(at);
            if (visitor.needsField(fields.get(place)) == StoredFieldVisitor.Status.YES)
                visitor.binaryField(fields.get(place), values.get(place));
        }
    }

    /** The values lie all over the heap, and in a loop of their own the waits for memory overlap. */
    private void readAhead() {
        int sum = 0;
        int end = places.endOf(Math.min(places.runs(), run + DOCS_READ_AHEAD) - 1);
        for (int at = places.startOf(run); at < end; at++) sum += values.get((int) places.valueAt(at)).length;
        for (int at = places.startOf(run); at < end; at++) {
            byte[] value = values.get((int) places.valueAt(at));
            for (int i = Math.min(value.length, BYTES_READ_AHEAD) - 1; i > 0; i -= CACHE_LINE_BYTES) sum += value[i];
        }
        fetched = sum;
    }

    @Override
    public StoredFieldsReader clone() {
        return new DraftStoredFields(fields, values, places);
    }

    @Override
    public void checkIntegrity() {}

    @Override
    public void close() {}
}
