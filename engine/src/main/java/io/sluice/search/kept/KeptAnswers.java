package io.sluice.search.kept;

import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import java.util.ArrayList;
import java.util.List;

/** The cache of answers. Any thread may call it, and a race can only lose a part. */
public final class KeptAnswers {
    private static final int BYTES_AN_ENTRY = 128;
    private static final int BYTES_A_PART = 64;
    /** A popular category is browsed in a few orders, and with a few sets of facets. */
    private static final int MOST_PARTS = 16;
    /** So many of the largest answer would fill the cache, so none pushes out most others. */
    private static final int LEAST_ANSWERS = 32;

    private final HeapCache<Signature, List<Kept>> answers;

    public KeptAnswers(MemoryLedger memory) {
        this.answers = memory.cache("answers", memory.heapBytes() / 12, KeptAnswers::bytes);
    }

    private static long bytes(Signature question, List<Kept> parts) {
        long bytes = BYTES_AN_ENTRY + question.bytes();
        for (Kept part : parts) bytes += bytes(part);
        return bytes;
    }

    private static long bytes(Kept part) {
        return BYTES_A_PART + part.bytes() + part.coverage().bytes();
    }

    /** The newest first. */
    List<Kept> get(Signature question) {
        List<Kept> parts = answers.getIfPresent(question);
        return parts == null ? List.of() : parts;
    }

    void put(Signature question, List<Kept> made, List<Kept> older) {
        List<Kept> parts = new ArrayList<>(made.size() + older.size());
        long room = answers.limitBytes() / LEAST_ANSWERS - question.bytes();
        for (List<Kept> some : List.of(made, older)) {
            for (Kept part : some) {
                if (parts.size() == MOST_PARTS || bytes(part) > room || isReplaced(part, parts)) continue;
                parts.add(part);
                room -= bytes(part);
            }
        }
        if (!parts.isEmpty()) answers.put(question, List.copyOf(parts));
    }

    private static boolean isReplaced(Kept part, List<Kept> newer) {
        for (Kept other : newer) {
            if (other.replaces(part)) return true;
        }
        return false;
    }
}
