package io.sluice.index.writer;

import io.sluice.shard.Crowding;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.apache.lucene.index.IndexWriter;

/** How many Lucene documents a shard may hold. Each nested object is one, and so is each deleted one until a merge drops it. */
public final class DocumentLimit {
    /** {@link IndexWriter#MAX_DOCS}, unless a test has lowered it. Lucene enforces this one, and has no public way to ask for it. */
    private static final MethodHandle ENFORCED = findEnforced();

    private DocumentLimit() {}

    /** Lucene fails a flush, and refuses to open an index, past this. */
    static long ofLucene() {
        try {
            return (int) ENFORCED.invokeExact();
        } catch (Throwable e) {
            throw new LinkageError("cannot read Lucene's limit on documents", e);
        }
    }

    /** Writes are refused past this. The last hundredth is for documents that a batch or a replay has to index twice. */
    public static long forWrites() {
        return ofLucene() - ofLucene() / 100;
    }

    /** A shard is crowded from four fifths of the limit, when health warns. */
    public static Crowding pressureAt(long docs) {
        long limit = forWrites();
        if (docs >= limit - limit / 20) return Crowding.FULL;
        return docs >= limit - limit / 5 ? Crowding.CROWDED : Crowding.NONE;
    }

    /** Whether a full shard with so many live documents has enough deleted ones that merges will make room by themselves. */
    public static boolean isWorthReclaiming(long liveDocs) {
        return liveDocs <= forWrites() * (1 - ReclaimingMergePolicy.leastDeletedAt(Crowding.FULL));
    }

    private static MethodHandle findEnforced() {
        try {
            return MethodHandles.privateLookupIn(IndexWriter.class, MethodHandles.lookup())
                    .findStatic(IndexWriter.class, "getActualMaxDocs", MethodType.methodType(int.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot find Lucene's limit on documents", e);
        }
    }
}
