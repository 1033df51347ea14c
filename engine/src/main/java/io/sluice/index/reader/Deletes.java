package io.sluice.index.reader;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A segment's deleted documents, in pages that one checkpoint shares with the next. Immutable. */
@SuppressWarnings("ReferenceEquality")
final class Deletes {
    private static final int PAGE_SHIFT = 12;
    private static final int PAGE_WORDS = (1 << PAGE_SHIFT) / Long.SIZE;
    private static final long[] NONE = new long[PAGE_WORDS];

    private final int maxDoc;
    private final long[][] pages;
    private final int count;

    private Deletes(int maxDoc, long[][] pages, int count) {
        this.maxDoc = maxDoc;
        this.pages = pages;
        this.count = count;
    }

    static Deletes none(int maxDoc) {
        long[][] pages = new long[Math.ceilDiv(maxDoc, 1 << PAGE_SHIFT)][];
        Arrays.fill(pages, NONE);
        return new Deletes(maxDoc, pages, 0);
    }

    int maxDoc() {
        return maxDoc;
    }

    int count() {
        return count;
    }

    boolean has(int doc) {
        return (pages[doc >>> PAGE_SHIFT][(doc >>> 6) % PAGE_WORDS] & (1L << doc)) != 0;
    }

    /** With these documents too, some of which it may have. */
    Deletes with(int[] docs) {
        long[][] next = pages.clone();
        int added = 0;
        for (int doc : docs) {
            if (has(doc)) continue;
            int page = doc >>> PAGE_SHIFT;
            if (next[page] == pages[page]) next[page] = pages[page].clone();
            next[page][(doc >>> 6) % PAGE_WORDS] |= 1L << doc;
            added++;
        }
        return added == 0 ? this : new Deletes(maxDoc, next, count + added);
    }

    /** Exactly the documents that are not live, sharing the pages that say the same. It spoils the bits. */
    Deletes replacedBy(FixedBitSet live) {
        live.flip(0, maxDoc);
        long[][] next = new long[pages.length][];
        for (int page = 0; page < next.length; page++) {
            long[] words = Arrays.copyOfRange(live.getBits(), page * PAGE_WORDS, (page + 1) * PAGE_WORDS);
            next[page] = Arrays.equals(words, pages[page]) ? pages[page] : words;
        }
        return new Deletes(maxDoc, next, live.cardinality());
    }

    /** With every document that is not a root. A page that these share with {@code was} is taken from {@code wasHidden}. */
    Deletes hidingAllBut(FixedBitSet roots, @Nullable Deletes was, @Nullable Deletes wasHidden) {
        long[][] next = new long[pages.length][];
        int hidden = wasHidden == null ? 0 : wasHidden.count;
        for (int page = 0; page < next.length; page++) {
            if (was != null && wasHidden != null && pages[page] == was.pages[page]) {
                next[page] = wasHidden.pages[page];
                continue;
            }
            next[page] = pages[page].clone();
            for (int word = 0; word < PAGE_WORDS; word++) {
                long left = maxDoc - ((long) page * PAGE_WORDS + word) * Long.SIZE;
                if (left <= 0) break;
                long inSegment = left >= Long.SIZE ? -1 : (1L << left) - 1;
                next[page][word] |= ~roots.getBits()[page * PAGE_WORDS + word] & inSegment;
                hidden += Long.bitCount(next[page][word])
                        - (wasHidden == null ? 0 : Long.bitCount(wasHidden.pages[page][word]));
            }
        }
        return new Deletes(maxDoc, next, hidden);
    }

    long bytesNotSharedWith(Deletes other) {
        if (pages == other.pages) return 0;
        long bytes = (long) Long.BYTES * pages.length;
        for (int page = 0; page < pages.length; page++) {
            if (pages[page] != other.pages[page] && pages[page] != NONE) bytes += PAGE_WORDS * Long.BYTES;
        }
        return bytes;
    }

    FixedBitSet liveDocs() {
        FixedBitSet live = new FixedBitSet(maxDoc);
        long[] words = live.getBits();
        for (int page = 0; page < pages.length; page++) {
            int first = page * PAGE_WORDS;
            System.arraycopy(pages[page], 0, words, first, Math.min(PAGE_WORDS, words.length - first));
        }
        live.flip(0, maxDoc);
        return live;
    }

    /** Tells, in order, of each document that only one of the two deletes. */
    void forEachDifference(Deletes other, IntConsumer differing) {
        if (pages == other.pages) return;
        for (int page = 0; page < pages.length; page++) {
            if (pages[page] == other.pages[page]) continue;
            for (int word = 0; word < PAGE_WORDS; word++) {
                for (long bits = pages[page][word] ^ other.pages[page][word]; bits != 0; bits &= bits - 1)
                    differing.accept((page << PAGE_SHIFT) + word * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
        }
    }
}
