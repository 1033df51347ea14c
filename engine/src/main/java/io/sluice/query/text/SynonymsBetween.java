package io.sluice.query.text;

import io.sluice.mapping.analysis.SynonymMarks;
import io.sluice.mapping.analysis.SynonymMarks.Mark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the index whether a document may have a phrase with a synonym between its words. If no rule moves the phrase's own words, the
 * stored positions of all other documents are right, and their sources need not be read.
 *
 * @param leastWidth of the marks that count
 * @param stretches the words of each, of which the phrase has at least one
 * @param span the most positions that the phrase can take in a text
 * @param crossesValues whether the phrase can lie in two values, which a synonym ahead of its words may have pushed apart
 */
record SynonymsBetween(
        SynonymMarks marks, int leastWidth, List<List<String>> stretches, long span, boolean crossesValues) {
    /** A list may have too many marks to keep them all open. So they are read in turn, for this many documents at once. */
    private static final int BLOCK_DOCS = 1 << 13;

    private static final int DOC_SHIFT = 48;
    private static final int POSITION_SHIFT = 16;

    /** Where terms are. Each is a long of a document in the block, a position and a number of 16 bits, so that they sort so. */
    private static final class Places {
        long[] all = new long[0];
        int count;

        void add(int doc, PostingsEnum term, int number) throws IOException {
            all = ArrayUtil.grow(all, count + term.freq());
            for (int left = term.freq(); left > 0; left--) all[count++] = keyOf(doc, term.nextPosition()) | number;
        }

        static long keyOf(int doc, long position) {
            return (long) doc << DOC_SHIFT | Math.clamp(position, 0, Integer.MAX_VALUE) << POSITION_SHIFT;
        }

        int firstFrom(int doc, long position) {
            long key = keyOf(doc, position);
            int low = 0;
            for (int high = count; low < high; ) {
                int middle = (low + high) >>> 1;
                if (all[middle] < key) low = middle + 1;
                else high = middle;
            }
            return low;
        }

        boolean hasAny(int doc, long from, long to) {
            return firstFrom(doc, from) < firstFrom(doc, to + 1);
        }

        int position(int at) {
            return (int) (all[at] >>> POSITION_SHIFT);
        }

        int number(int at) {
            return (char) all[at];
        }
    }

    private record Word(PostingsEnum postings, int stretch) {}

    /** For one segment. Documents must be asked about in rising order. */
    final class Reader {
        private final TermsEnum terms;
        private final LongConsumer memory;
        private final List<Word> words = new ArrayList<>();
        private final Places ofWords = new Places();
        private final Places ofMarks = new Places();
        private List<Mark> left = marks.all();
        private int blockStart = -BLOCK_DOCS;

        /** @param memory is told now and then how many bytes it holds, and may throw */
        Reader(LeafReader segment, String field, LongConsumer memory) throws IOException {
            this.terms = Terms.getTerms(segment, field).iterator();
            this.memory = memory;
            for (int at = 0; at < stretches.size(); at++) {
                for (String word : stretches.get(at))
                    if (terms.seekExact(new BytesRef(word)))
                        words.add(new Word(terms.postings(null, PostingsEnum.POSITIONS), at));
            }
        }

        boolean mayBeIn(int doc) throws IOException {
            if (doc - BLOCK_DOCS >= blockStart) readMarksFrom(doc);
            int inBlock = doc - blockStart;
            int firstMark = ofMarks.firstFrom(inBlock, 0);
            int endOfMarks = ofMarks.firstFrom(inBlock + 1, 0);
            if (firstMark == endOfMarks) return false;
            // By mark, how many positions those before it may have added.
            long[] added = new long[endOfMarks - firstMark + 1];
            int widest = 0;
            for (int at = firstMark; at < endOfMarks; at++) {
                added[at - firstMark + 1] = added[at - firstMark] + ofMarks.number(at) - 1;
                widest = Math.max(widest, ofMarks.number(at));
            }
            readWordsOf(doc);
            int[] inWindow = new int[stretches.size()];
            int lacking = inWindow.length;
            // From each word, the shortest run that has every stretch.
            for (int first = 0, end = 0; first < ofWords.count; first++) {
                for (; lacking > 0 && end < ofWords.count; end++) if (inWindow[ofWords.number(end)]++ == 0) lacking--;
                if (lacking > 0) return false;
                if (--inWindow[ofWords.number(first)] == 0) lacking++;
                long start = ofWords.position(first);
                long last = ofWords.position(end - 1);
                long from = crossesValues ? start - widest : start;
                // [synonym] lays its words over those that follow, so a mark may lie past the word that ends its match.
                long to = last + widest;
                if (!ofMarks.hasAny(inBlock, from, start + span + widest)) continue;
                long mostAdded = added[ofMarks.firstFrom(inBlock, to) - firstMark]
                        - added[ofMarks.firstFrom(inBlock, from) - firstMark];
                if (last - start - mostAdded < span) return true;
            }
            return false;
        }

        private void readWordsOf(int doc) throws IOException {
            ofWords.count = 0;
            for (Word word : words) {
                if (word.postings().docID() < doc) word.postings().advance(doc);
                if (word.postings().docID() == doc) ofWords.add(0, word.postings(), word.stretch());
            }
            Arrays.sort(ofWords.all, 0, ofWords.count);
        }

        private void readMarksFrom(int start) throws IOException {
            blockStart = start;
            ofMarks.count = 0;
            List<Mark> later = new ArrayList<>();
            @Nullable PostingsEnum postings = null;
            for (Mark mark : left) {
                if (mark.width() < leastWidth || !terms.seekExact(mark.term())) continue;
                postings = terms.postings(postings, PostingsEnum.POSITIONS);
                for (int doc = postings.advance(start); doc - start < BLOCK_DOCS; doc = postings.nextDoc())
                    ofMarks.add(doc - start, postings, mark.width());
                if (postings.docID() != PostingsEnum.NO_MORE_DOCS) later.add(mark);
                memory.accept((long) Long.BYTES * ofMarks.all.length);
            }
            left = later;
            Arrays.sort(ofMarks.all, 0, ofMarks.count);
        }
    }
}
