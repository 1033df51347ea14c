package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.query.clause.TermListQuery;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.IndexReader.ClosedListener;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/**
 * The documents of the {@link TermSet}s that took long to unite: short prefixes, of which there are few, and lists that come again. No
 * amendment changes a word or a keyword, so nothing needs correcting. Any thread may call it.
 */
final class UnionCache implements ClosedListener {
    private static final int BYTES_AN_ENTRY = 250;

    /** No one entry may push out most others. */
    private static final int LEAST_ENTRIES = 8;

    private static final int REMEMBERED = 4_096;

    /** @param set a prefix's term, since its query holds an automaton, or else a list's query */
    private record Key(CacheKey segment, Object set) {}

    private final HeapCache<Key, UnitedDocs> unions;
    private final long[] rents = new long[REMEMBERED];
    private final int[] recentLists = new int[REMEMBERED];

    UnionCache(MemoryLedger memory) {
        this.unions = memory.cache("unions", memory.heapBytes() / 64, UnionCache::bytesOf);
    }

    private static long bytesOf(Key key, UnitedDocs docs) {
        long name = key.set instanceof Term prefix ? prefix.bytes().length : ((TermListQuery) key.set).ramBytesUsed();
        return BYTES_AN_ENTRY + name + docs.bytes();
    }

    /** Notes that a shard is searched for a list, and guesses whether it was lately. */
    boolean comesAgain(TermListQuery list, int shard) {
        int hash = 31 * list.hashCode() + shard;
        int place = Math.floorMod(hash, REMEMBERED);
        boolean again = recentLists[place] == hash;
        recentLists[place] = hash;
        return again;
    }

    /**
     * Notes work on a part of a prefix's documents, and returns whether searches have by now spent what uniting all would take. Counts
     * that race may be lost, and some prefixes share one.
     */
    boolean isDue(CacheKey segment, Term prefix, long spent, long price) {
        int place = Math.floorMod(new Key(segment, prefix).hashCode(), REMEMBERED);
        long paid = rents[place] + spent;
        rents[place] = paid < price ? paid : 0;
        return paid >= price;
    }

    @Nullable
    UnitedDocs get(CacheKey segment, Object set) {
        return unions.getIfPresent(new Key(segment, set));
    }

    /** The segment is open. */
    void put(LiveSegment segment, Object set, UnitedDocs docs) {
        Key key = new Key(segment.coreKey().getKey(), set);
        if (bytesOf(key, docs) > unions.limitBytes() / LEAST_ENTRIES) return;
        segment.coreKey().addClosedListener(this);
        unions.put(key, docs);
    }

    @Override
    public void onClose(CacheKey segment) {
        unions.asMap().keySet().removeIf(key -> key.segment.equals(segment));
    }
}
