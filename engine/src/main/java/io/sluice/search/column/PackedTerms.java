package io.sluice.search.column;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/** A field of keywords in one segment, as their {@link TermIds}. Keywords are never amended. Immutable. */
public final class PackedTerms {
    private static final int TERMS_PER_SIZE_CHECK = 1_024;

    /** A document without a term has one {@link TermIds#NONE}. */
    private final Packed ids;

    /** Where each document's ids start, and the last one's end. Null if each has one. */
    private final @Nullable Packed starts;

    private final int highestId;

    private PackedTerms(Packed ids, @Nullable Packed starts, int highestId) {
        this.ids = ids;
        this.starts = starts;
        this.highestId = highestId;
    }

    /** Null if the column or the dictionary would pass the limit. */
    static @Nullable PackedTerms of(LeafReader segment, String field, TermIds dictionary, long maxBytes)
            throws IOException {
        SortedSetDocValues values = DocValues.getSortedSet(segment, field);
        int[] byOrdinal = number(values, dictionary, maxBytes);
        if (byOrdinal == null) return null;
        int highest = Arrays.stream(byOrdinal).max().orElse(TermIds.NONE);
        int maxDoc = segment.maxDoc();
        long size = DocValues.unwrapSingleton(values) != null
                ? maxDoc
                : size(DocValues.getSortedSet(segment, field), maxDoc);
        long bytes = Packed.bytesFor(size, highest) + (size == maxDoc ? 0 : Packed.bytesFor(maxDoc, size));
        if (size >= Integer.MAX_VALUE || bytes > maxBytes) return null;
        Packed ids = Packed.zeros((int) size, highest);
        Packed starts = size == maxDoc ? null : Packed.zeros(maxDoc + 1, size);
        for (int doc = 0, next = 0; doc < maxDoc; doc++) {
            if (!values.advanceExact(doc)) next++;
            else
                for (int left = values.docValueCount(); left > 0; left--)
                    ids.set(next++, byOrdinal[(int) values.nextOrd()]);
            if (starts != null) starts.set(doc + 1, next);
        }
        return new PackedTerms(ids, starts, highest);
    }

    private static int @Nullable [] number(SortedSetDocValues values, TermIds dictionary, long maxBytes)
            throws IOException {
        int[] byOrdinal = new int[Math.toIntExact(values.getValueCount())];
        TermsEnum terms = values.termsEnum();
        for (int ordinal = 0; ordinal < byOrdinal.length; ordinal++) {
            if (ordinal % TERMS_PER_SIZE_CHECK == 0 && dictionary.bytes() > maxBytes) return null;
            byOrdinal[ordinal] = dictionary.add(terms.next());
        }
        return byOrdinal;
    }

    private static long size(SortedSetDocValues values, int maxDoc) throws IOException {
        long size = maxDoc;
        while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) size += values.docValueCount() - 1;
        return size;
    }

    long bytes() {
        return ids.bytes() + (starts == null ? 0 : starts.bytes());
    }

    public int highestId() {
        return highestId;
    }

    /** Adds one to the count of each id of each document. */
    public void count(MatchBatch batch, int[] counts) {
        ids.count(placesOf(batch), counts);
    }

    /** For fewer documents than would repay an array of counts. */
    public void forEachId(MatchBatch batch, IntConsumer action) {
        MatchBatch places = placesOf(batch);
        long[] found = ids.gather(places);
        for (int i = 0; i < places.size(); i++) action.accept((int) found[i]);
    }

    @FunctionalInterface
    public interface Visitor {
        void accept(int doc, int id) throws IOException;
    }

    /** In the order of the documents. The visitor must not use the batch. */
    public void forEach(MatchBatch batch, Visitor visitor) throws IOException {
        int[] docs = batch.docs();
        long[] found = ids.gather(placesOf(batch));
        for (int i = 0, next = 0; i < batch.size(); i++) {
            long terms = starts == null ? 1 : starts.get(docs[i] + 1) - starts.get(docs[i]);
            for (; terms > 0; terms--) visitor.accept(docs[i], (int) found[next++]);
        }
    }

    /** Where the documents' ids are. Listing them first lets many reads of memory be under way at once. */
    private MatchBatch placesOf(MatchBatch batch) {
        if (starts == null) return batch;
        long[] firsts = starts.gather(batch);
        int[] docs = batch.docs();
        MatchBatch places = batch.part();
        for (int i = 0; i < batch.size(); i++) {
            int end = (int) starts.get(docs[i] + 1);
            for (int at = (int) firsts[i]; at < end; at++) places.add(at);
        }
        return places;
    }
}
