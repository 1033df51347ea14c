package io.sluice.search.aggregation;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.search.aggregation.Aggregation.Tally;
import java.io.IOException;

/** A number of documents, and a tally of them for each sub-aggregation. A whole search is the outermost bucket. */
public final class TallyBucket {
    private final Aggregations children;
    final Tally[] tallies;
    long count;

    TallyBucket(Aggregations children, Tally[] tallies) {
        this.children = children;
        this.tallies = tallies;
    }

    public long count() {
        return count;
    }

    /** See {@link Tally#writeTo}. */
    public void writeTo(Encoder out, boolean whole) {
        out.number(count);
        for (Tally tally : tallies) tally.writeTo(out, whole);
    }

    /** Adds what another node wrote. */
    public void add(Decoder in) {
        count += in.number();
        for (Tally tally : tallies) tally.add(in);
    }

    /** See {@link Tally#add(Tally, int)}. */
    public boolean add(TallyBucket other, int sign) {
        count += sign * other.count;
        for (int i = 0; i < tallies.length; i++) {
            if (!tallies[i].add(other.tallies[i], sign)) return false;
        }
        return true;
    }

    void save(SavedBuckets.Out out) {
        out.bytes().number(count);
        for (Tally tally : tallies) tally.save(out);
    }

    void restore(SavedBuckets.In in) {
        count = in.bytes().number();
        for (Tally tally : tallies) tally.restore(in);
    }

    /** See {@link Tally#isSure}. */
    public boolean isSure(boolean whole) {
        for (Tally tally : tallies) {
            if (!tally.isSure(whole)) return false;
        }
        return true;
    }

    /** Takes the tallies of the global aggregations from a bucket in which only those were counted. */
    public void takeGlobal(TallyBucket other) {
        for (int i = 0; i < tallies.length; i++) {
            if (children.isGlobal(i)) tallies[i] = other.tallies[i];
        }
    }

    /** Its sub-aggregations do not see them. */
    public void addDocuments(long documents) {
        count += documents;
    }

    void render(Output output) throws IOException {
        output.json.writeNumberField("doc_count", count);
        renderChildren(output);
    }

    public void renderChildren(Output output) throws IOException {
        children.render(tallies, output);
    }
}
