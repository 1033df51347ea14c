package io.sluice.index.reader;

import io.sluice.capacity.CacheBuilders;
import io.sluice.index.amendment.AmendedReader;
import io.sluice.index.document.Families;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A segment as one checkpoint sees it: a shared core at that checkpoint's {@link Position}. It is reference counted. */
public final class LiveSegment extends AmendedReader {
    private static final Logger LOG = LoggerFactory.getLogger(LiveSegment.class);

    private final SegmentReader core;
    private final ReaderState.Segment state;
    private final Position position;
    private final ChangeFeed feed;
    private final @Nullable Recipes recipes;
    /** Made for the searches that ask, and weak, so that an open scroll pins only the pages in which it differs. */
    private volatile WeakReference<Bits> liveDocs = new WeakReference<>(null);

    /** Takes over one reference to the core. */
    private LiveSegment(
            SegmentReader core,
            ReaderState.Segment state,
            Position position,
            ChangeFeed feed,
            @Nullable Recipes recipes) {
        super(core, position.amendments());
        this.core = core;
        this.state = state;
        this.position = position;
        this.feed = feed;
        this.recipes = recipes;
    }

    /** Every leaf of a checkpoint's reader is one. Any other segment's reader is taken as it is, at some cost. */
    public static LiveSegment of(LeafReader leaf) {
        if (leaf instanceof LiveSegment segment) return segment;
        SegmentReader core = (SegmentReader) leaf;
        Deletes deletes = Deletes.none(core.maxDoc());
        if (core.hasDeletions()) deletes = deletes.with(DocIdGaps.newlyDeleted(null, core.getLiveDocs()));
        try {
            return outsideACheckpoint(core, deletes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static LiveSegment outsideACheckpoint(SegmentReader core, Deletes deletes) throws IOException {
        Position position = Position.unamended(core, deletes);
        return new LiveSegment(
                core,
                ReaderState.Segment.asWritten(core.getSegmentName()),
                position,
                new ChangeFeed(position, null),
                null);
    }

    /** Returns a new reference, to {@code previous} itself if nothing has happened to the segment since. */
    static LiveSegment open(
            ReaderState.Segment state, @Nullable LiveSegment previous, SegmentCores cores, boolean merged)
            throws IOException {
        if (previous != null && cores.prefersOtherThan(previous.core)) return open(state, null, cores, true);
        if (previous != null && previous.state.samePosition(state)) {
            previous.incRef();
            return previous;
        }
        SegmentReader core = previous == null ? cores.acquire(state.name(), merged) : previous.shareCore();
        try {
            Position from =
                    previous != null ? previous.position : Position.unamended(core, Deletes.none(core.maxDoc()));
            ReaderState.Segment was = previous != null ? previous.state : ReaderState.Segment.asWritten(state.name());
            Position position = new Positions(cores.directory()).advance(from, was, state);
            ChangeFeed feed = cores.feedOf(core, position);
            feed.append(position);
            return new LiveSegment(core, state, position, feed, cores.recipes());
        } catch (IOException | RuntimeException e) {
            core.decRef();
            throw e;
        }
    }

    /** How many of a checkpoint's documents have been deleted. Unlike the reader's own count, it leaves out the live nested ones. */
    public static int removedFrom(IndexReader shard) {
        return shard.leaves().stream()
                .mapToInt(leaf -> of(leaf.reader()).position.removedCount())
                .sum();
    }

    /** Null if the segment has no nested document. */
    public static @Nullable Families familiesOf(LeafReader segment) throws IOException {
        return segment instanceof LiveSegment live ? live.position.families() : Families.of(segment);
    }

    private SegmentReader shareCore() {
        core.incRef();
        return core;
    }

    public ReaderState.Segment state() {
        return state;
    }

    public Position position() {
        return position;
    }

    public Mark mark() {
        return Mark.of(position);
    }

    /**
     * Says that a cache keeps something of this view, and will ask for the {@link #changesSince changes since} its {@link #mark}. Returns
     * false if those are forgotten already, as they may be for an old view.
     */
    public boolean followChanges() {
        return feed.follow(mark());
    }

    /** From an earlier view that was {@linkplain #followChanges followed} to this one. Null if they are forgotten, or the mark is a later one. */
    public @Nullable Changes changesSince(Mark earlier) {
        return feed.between(earlier, mark());
    }

    /**
     * Ascending, at least the documents whose value of the field is not what it was after the amendment with this sequence number, which
     * may be earlier or later than this view. Deleted and nested ones are included, and {@code _seq_no} stands for any field. Null only for
     * a view outside any checkpoint.
     */
    public int @Nullable [] amendedSince(long seqNo, String field) {
        return feed.amendedBetween(seqNo, position.amendments(), field);
    }

    /** The same segment at another position. It is valid while this one is open, and must not be closed. */
    public LiveSegment at(Position other) {
        return new LiveSegment(core, state, other, feed, recipes);
    }

    /**
     * Says that a search uses something that is built for each segment. For the next ten minutes of searching, this shard builds it for each merged
     * segment that it warms ahead of its checkpoint. That segment then has no deletes or amendments.
     *
     * @param key equal for equal work
     * @param build keeps its result under the {@link #coreKey}. It is itself kept, so it must hold no segment or request
     */
    public void keepReady(Object key, IOConsumer<LiveSegment> build) {
        if (recipes != null) recipes.note(key, build);
    }

    /**
     * Has the {@link CacheBuilders} build something of this segment, so that no search waits for it. The build is given the segment at this
     * position, open for as long as it runs, and is left out if the segment has closed by then. A failure is only logged: searches go
     * on reading the file, and report its damage if they meet it.
     */
    public void buildAside(IOConsumer<LiveSegment> build) {
        LiveSegment lasting = at(position);
        CacheBuilders.SHARED.execute(() -> {
            if (!lasting.core.tryIncRef()) return;
            try (Closeable _ = lasting.core::decRef) {
                build.accept(lasting);
            } catch (IOException | RuntimeException e) {
                LOG.debug("cannot prepare {}", lasting, e);
            }
        });
    }

    /** The segment as it was written, with its original values. Its live docs may be a writer's, and mean nothing. */
    public SegmentReader core() {
        return core;
    }

    /** The same at every position, so what is kept under it must be corrected for amendments. */
    public CacheHelper coreKey() {
        return core.getCoreCacheHelper();
    }

    @Override
    public @Nullable Bits getLiveDocs() {
        if (position.deletedCount() == 0) return null;
        Bits known = liveDocs.get();
        if (known != null) return known;
        // The searcher masks a word at a time only with the classes that it knows. Any other is 100 times slower.
        Bits made = position.deletes().liveDocs().asReadOnlyBits();
        liveDocs = new WeakReference<>(made);
        return made;
    }

    @Override
    public int numDocs() {
        return maxDoc() - position.deletedCount();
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
