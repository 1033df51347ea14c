package io.sluice.index.reader;

import io.sluice.binary.CorruptDataException;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.FilterCodecReader;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A segment as one checkpoint sees it: a shared core under that checkpoint's live docs. It is reference counted. */
public final class LiveSegment extends FilterCodecReader {
    private final SegmentReader core;
    private final ReaderState.Segment state;
    private final @Nullable FixedBitSet live;
    private final @Nullable Bits liveDocs;

    /** Takes over one reference to the core. The core's own live docs, which may be a writer's, play no part. */
    private LiveSegment(SegmentReader core, ReaderState.Segment state, @Nullable FixedBitSet live) {
        super(core);
        this.core = core;
        this.state = state;
        this.live = live;
        // The searcher masks a word at a time only with the classes that it knows. Any other is 100 times slower.
        this.liveDocs = live == null ? null : live.asReadOnlyBits();
    }

    /** Returns a new reference, to {@code previous} itself if no delete has changed. */
    static LiveSegment open(ReaderState.Segment state, @Nullable LiveSegment previous, SegmentCores cores)
            throws IOException {
        if (previous != null && previous.state.sameDeletes(state)) {
            previous.incRef();
            return previous;
        }
        SegmentReader core = previous == null ? cores.acquire(state.name()) : previous.shareCore();
        try {
            FixedBitSet live = previous == null ? null : previous.advanceTo(state);
            if (live == null && state.deletedCount() > 0) live = load(state, core.maxDoc(), cores.directory());
            return new LiveSegment(core, state, live);
        } catch (IOException | RuntimeException e) {
            core.decRef();
            throw e;
        }
    }

    private SegmentReader shareCore() {
        core.incRef();
        return core;
    }

    /** These live docs less the new delta, or null if that is not the new state. The count proves that it is. */
    private @Nullable FixedBitSet advanceTo(ReaderState.Segment next) {
        if (live == null || !Objects.equals(state.bitmap(), next.bitmap())) return null;
        FixedBitSet advanced = live.clone();
        return state.deletedCount() + DocIdGaps.clear(next.delta(), advanced) == next.deletedCount() ? advanced : null;
    }

    private static FixedBitSet load(ReaderState.Segment state, int maxDoc, Directory directory) throws IOException {
        FixedBitSet live;
        if (state.bitmap() == null) {
            live = DeleteBitmap.allLive(maxDoc);
        } else {
            try (IndexInput in = directory.openInput(state.bitmap(), IOContext.READONCE)) {
                byte[] file = new byte[Math.toIntExact(in.length())];
                in.readBytes(file, 0, file.length);
                live = DeleteBitmap.decode(file, maxDoc);
            }
        }
        DocIdGaps.clear(state.delta(), live);
        int deleted = maxDoc - live.cardinality();
        if (deleted != state.deletedCount()) {
            throw new CorruptDataException(state.name() + " has " + deleted + " deletes, not " + state.deletedCount());
        }
        return live;
    }

    public ReaderState.Segment state() {
        return state;
    }

    @Override
    public @Nullable Bits getLiveDocs() {
        return liveDocs;
    }

    @Override
    public int numDocs() {
        return maxDoc() - state.deletedCount();
    }

    @Override
    public CacheHelper getCoreCacheHelper() {
        return core.getCoreCacheHelper();
    }

    /** None, since the core's key would stand for other live docs too. */
    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    @Override
    protected void doClose() throws IOException {
        core.decRef();
    }

    @Override
    public String toString() {
        return state.name() + "(" + numDocs() + "/" + maxDoc() + ")";
    }
}
