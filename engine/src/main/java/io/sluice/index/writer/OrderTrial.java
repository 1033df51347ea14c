package io.sluice.index.writer;

import io.sluice.index.document.MetadataFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/** Tries each keyword as the order of a segment's first documents, and sees how close together the documents of each word then lie. */
final class OrderTrial {
    private static final int MOST_DOCS = 131_072;
    private static final int POSTINGS = 200_000;
    private static final int MOST_KEYWORDS = 16;
    /** An order has at least so many values, and they have so many documents on average. */
    private static final int LEAST_RUN = 16;

    private static final int LEAST_DOCS_OF_A_WORD = 4;
    private static final int DOCS_A_DOC_OF_A_COMMON_WORD = 20;
    /** Of the bits that the gaps take now. */
    private static final double WORTHWHILE = 0.9;
    /** Values follow the present order if a neighbour's is so many times more often the nearer than a distant document's. */
    private static final int ODDS_OF_A_SEQUENCE = 9;

    private final LeafReader segment;
    /** Ascending, and none is nested. Everything else names a document by its place here. */
    private final int[] docs;

    private OrderTrial(LeafReader segment) throws IOException {
        this.segment = segment;
        NumericDocValues roots = segment.getNumericDocValues(MetadataFields.PARENT);
        DocIdSetIterator all = roots != null ? roots : DocIdSetIterator.all(segment.maxDoc());
        IntStream.Builder first = IntStream.builder();
        for (int count = 0; count < MOST_DOCS && all.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; count++)
            first.add(all.docID());
        this.docs = first.build().toArray();
    }

    /** Null if none gains much, or if the present order serves some field of numbers, as a log's serves its times. */
    static @Nullable String bestKeyword(LeafReader segment) throws IOException {
        OrderTrial trial = new OrderTrial(segment);
        String best = trial.best();
        if (best == null) return null;
        for (FieldInfo field : segment.getFieldInfos()) {
            if (field.getDocValuesType() == DocValuesType.SORTED_NUMERIC && trial.isInSequence(field.name)) return null;
        }
        return best;
    }

    private @Nullable String best() throws IOException {
        List<int[]> words = sampleWords();
        double fewest =
                WORTHWHILE * gapBits(words, IntStream.range(0, docs.length).toArray());
        String best = null;
        int tried = 0;
        for (FieldInfo field : segment.getFieldInfos()) {
            if (field.getDocValuesType() != DocValuesType.SORTED_SET) continue;
            SortedDocValues values = DocValues.unwrapSingleton(DocValues.getSortedSet(segment, field.name));
            if (values == null
                    || values.getValueCount() < LEAST_RUN
                    || values.getValueCount() > segment.maxDoc() / LEAST_RUN) continue;
            if (++tried > MOST_KEYWORDS) break;
            long bits = gapBits(words, placesInOrderOf(values));
            if (bits < fewest) best = field.name;
            fewest = Math.min(fewest, (double) bits);
        }
        return best;
    }

    /** The documents of some words that are neither unique nor everywhere. */
    private List<int[]> sampleWords() throws IOException {
        List<Terms> texts = new ArrayList<>();
        long postings = 0;
        for (FieldInfo field : segment.getFieldInfos()) {
            if (!field.hasNorms()) continue;
            texts.add(Terms.getTerms(segment, field.name));
            postings += texts.getLast().getSumDocFreq();
        }
        int end = docs[docs.length - 1] + 1;
        long step = 1 + postings / POSTINGS * end / segment.maxDoc();
        List<int[]> words = new ArrayList<>();
        long seen = 0;
        for (Terms text : texts) {
            TermsEnum each = text.iterator();
            while (each.next() != null) {
                if (each.docFreq() >= LEAST_DOCS_OF_A_WORD
                        && each.docFreq() <= text.getDocCount() / DOCS_A_DOC_OF_A_COMMON_WORD
                        && seen++ % step == 0) words.add(placesOf(each.postings(null, PostingsEnum.NONE), end));
            }
        }
        return words;
    }

    private int[] placesOf(PostingsEnum word, int end) throws IOException {
        IntStream.Builder places = IntStream.builder();
        while (word.nextDoc() < end) {
            int place = Arrays.binarySearch(docs, word.docID());
            if (place >= 0) places.add(place);
        }
        return places.build().toArray();
    }

    /** Where each document would be. */
    private int[] placesInOrderOf(SortedDocValues values) throws IOException {
        long[] sorted = new long[docs.length];
        for (int i = 0; i < docs.length; i++)
            sorted[i] = ((values.advanceExact(docs[i]) ? values.ordValue() + 1L : 0) << Integer.SIZE) | i;
        Arrays.sort(sorted);
        int[] places = new int[docs.length];
        for (int place = 0; place < docs.length; place++) places[(int) sorted[place]] = place;
        return places;
    }

    private static long gapBits(List<int[]> words, int[] places) {
        long bits = 0;
        for (int[] word : words) {
            int[] moved = new int[word.length];
            Arrays.setAll(moved, i -> places[word[i]]);
            Arrays.sort(moved);
            for (int i = 1; i < moved.length; i++)
                bits += Integer.SIZE - Integer.numberOfLeadingZeros(moved[i] - moved[i - 1]);
        }
        return bits;
    }

    private boolean isInSequence(String field) throws IOException {
        SortedNumericDocValues column = DocValues.getSortedNumeric(segment, field);
        double[] values = new double[docs.length];
        int count = 0;
        for (int doc : docs) {
            if (column.advanceExact(doc)) values[count++] = (double) column.nextValue();
        }
        long nearer = 0;
        long further = 0;
        for (int i = 1; i < count; i++) {
            double toNeighbour = Math.abs(values[i] - values[i - 1]);
            double toDistant = Math.abs(values[i] - values[(i + count / 2) % count]);
            if (toNeighbour < toDistant) nearer++;
            if (toNeighbour > toDistant) further++;
        }
        return nearer > docs.length / 2 && nearer > ODDS_OF_A_SEQUENCE * further;
    }
}
