package io.sluice.search.term;

import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;

/** A word that may be misspelled, to compare terms with as Lucene's fuzzy query does. One thread uses it. */
final class FuzzyWord {
    static final int LETTER_BITS = 26;
    static final int LETTERS = (1 << LETTER_BITS) - 1;
    private static final int LONGEST = (1 << (Integer.SIZE - LETTER_BITS)) - 1;

    /** What a term must begin with. */
    final BytesRef prefix;

    final int maxEdits;
    final int outline;
    /** Room for the places of terms that may be near. */
    final int[] candidates = new int[3 * Long.SIZE];

    private final int[] word;
    private final int fixed;
    private final boolean transpositions;
    /** For each ASCII character, the places after the prefix where the word has it. */
    private final long[] places = new long[128];

    private UnicodeUtil.UTF8CodePoint wide = new UnicodeUtil.UTF8CodePoint();

    /** Its word must be {@link #takes taken}. */
    FuzzyWord(FuzzyQuery query) {
        this.word = query.getTerm().text().codePoints().toArray();
        this.fixed = Math.min(query.getPrefixLength(), word.length);
        this.prefix = new BytesRef(new String(word, 0, fixed));
        this.maxEdits = query.getMaxEdits();
        this.transpositions = query.getTranspositions();
        this.outline = outline(query.getTerm().bytes());
        for (int i = fixed; i < word.length; i++) {
            if (word[i] < places.length) places[word[i]] |= 1L << (i - fixed);
        }
    }

    /** A place in the word is a bit of a long. For an empty word Lucene allows no edit, by an accident of its arithmetic. */
    static boolean takes(FuzzyQuery query) {
        int length = UnicodeUtil.codePointCount(query.getTerm().bytes());
        return length > 0 && length <= Long.SIZE;
    }

    /** Its length, and a bit for each character by the last byte of it. An edit moves the length by one at most, and sets and clears a bit. */
    static int outline(BytesRef term) {
        int letters = 0;
        int length = 0;
        for (int i = term.offset, end = i + term.length; i < end; i++) {
            if (i + 1 < end && (term.bytes[i + 1] & 0xC0) == 0x80) continue;
            letters |= 1 << ((term.bytes[i] & 0xFF) % LETTER_BITS);
            length++;
        }
        return (Math.min(length, LONGEST) << LETTER_BITS) | letters;
    }

    /**
     * The term has the prefix. It is Myers's method with Hyyrö's transpositions: a column of the table of distances is two longs, with
     * a bit where a cell is one more, or one less, than that above it.
     */
    int editsTo(BytesRef term) {
        int length = 0;
        long rises = -1;
        long falls = 0;
        long level = 0;
        long equalBefore = 0;
        for (int at = term.offset + prefix.length, end = term.offset + term.length; at < end; length++) {
            int letter = term.bytes[at++];
            if (letter < 0) {
                wide = UnicodeUtil.codePointAt(term.bytes, at - 1, wide);
                letter = wide.codePoint;
                at += wide.numBytes - 1;
            }
            long equal = placesOf(letter);
            long swapped = transpositions ? ((~level & equal) << 1) & equalBefore : 0;
            level = (((equal & rises) + rises) ^ rises) | equal | falls | swapped;
            long grew = ((falls | ~(level | rises)) << 1) | 1;
            long shrank = (level & rises) << 1;
            rises = shrank | ~(level | grew);
            falls = grew & level;
            equalBefore = equal;
        }
        long cells = word.length == fixed ? 0 : -1L >>> (Long.SIZE - (word.length - fixed));
        return length + Long.bitCount(rises & cells) - Long.bitCount(falls & cells);
    }

    private long placesOf(int letter) {
        if (letter < places.length) return places[letter];
        long found = 0;
        for (int i = fixed; i < word.length; i++) found |= word[i] == letter ? 1L << (i - fixed) : 0;
        return found;
    }

    /** Lucene's boost for a term that is so many edits away. */
    float likeness(BytesRef term, int edits) {
        return edits == 0 ? 1 : 1f - (float) edits / Math.min(UnicodeUtil.codePointCount(term), word.length);
    }
}
