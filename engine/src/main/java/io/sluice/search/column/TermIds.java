package io.sluice.search.column;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.StringHelper;

/**
 * Numbers the terms of one field across all its segments and shards on this node, so that their counts add up in one array.
 * It only grows, so no refresh or merge renumbers it. Any thread may call it.
 */
public final class TermIds {
    /** Stands for a document without a term. */
    public static final int NONE = 0;

    private final BytesRefHash terms = new BytesRefHash();
    private volatile long[] beginnings = {};
    private volatile long[] hashes = {};

    /** Columns and kept counts name it by this, so that they do not keep it alive. */
    public final Reference<TermIds> weakly = new WeakReference<>(this);

    /** No account of the heap has it from now on, so only searches that are under way may hold it. */
    public void drop() {
        weakly.clear();
    }

    synchronized int add(BytesRef term) {
        int found = terms.add(term);
        if (found < 0) return -found;
        long[] grown = ArrayUtil.grow(beginnings, found + 2);
        for (int i = 0; i < Long.BYTES; i++)
            grown[found + 1] =
                    grown[found + 1] << Byte.SIZE | (i < term.length ? term.bytes[term.offset + i] & 0xFF : 0);
        grown[found + 1] ^= Long.MIN_VALUE;
        beginnings = grown;
        long[] more = ArrayUtil.grow(hashes, found + 2);
        more[found + 1] = hashOf(term);
        hashes = more;
        return found + 1;
    }

    /** A term's first bytes as a number. Of two terms, the one with the lower number comes first. */
    public long beginning(int id) {
        return beginnings[id];
    }

    /** It is the same on every node. */
    public static long hashOf(BytesRef term) {
        return StringHelper.murmurhash3_x64_128(term)[0];
    }

    /** {@link #hashOf} each term so far, by its id. They must not be changed. */
    public long[] hashes() {
        return hashes;
    }

    /** {@link #NONE} if it has none. */
    public synchronized int find(String term) {
        return terms.find(new BytesRef(term)) + 1;
    }

    /** Those of a part of the ids. All are found before any is decoded, so that their cache misses overlap. */
    public synchronized String[] terms(int[] ids, int from, int to) {
        BytesRef term = new BytesRef();
        long seen = 0;
        for (int i = from; i < to; i++) seen += terms.get(ids[i] - 1, term).length;
        DocLanes.use(seen);
        String[] texts = new String[to - from];
        for (int i = from; i < to; i++) texts[i - from] = textOf(terms.get(ids[i] - 1, term));
        return texts;
    }

    private static String textOf(BytesRef term) {
        return new String(term.bytes, term.offset, term.length, StandardCharsets.UTF_8);
    }

    public synchronized String term(int id) {
        return textOf(terms.get(id - 1, new BytesRef()));
    }

    synchronized long bytes() {
        return terms.ramBytesUsed() + (long) Long.BYTES * (beginnings.length + hashes.length);
    }
}
