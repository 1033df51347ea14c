package io.sluice.index.reader;

import io.sluice.index.codec.NamedSegmentInfos;
import io.sluice.index.folder.FolderDirectory;
import io.sluice.index.folder.SearchedParts;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.folder.ShardFolder;
import io.sluice.shard.Crowding;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.StandardDirectoryReader;
import org.apache.lucene.store.Directory;
import org.jspecify.annotations.Nullable;

/**
 * Finds or opens the reader of a segment, so that a copy and a primary on one node, and one checkpoint and the next,
 * share its mapping and its caches. It holds a reference only to segments that are warmed ahead of their checkpoint.
 */
public final class SegmentCores {
    private final Directory directory;
    private final ShardFolder folder;
    private final SegmentMemory.Share memory;
    private final Map<String, SegmentReader> known = new ConcurrentHashMap<>();
    private final Map<String, SegmentReader> warmed = new HashMap<>();
    private final Map<IndexReader.CacheKey, ChangeFeed> feeds = new ConcurrentHashMap<>();
    private final Recipes recipes = new Recipes();
    private boolean closed;

    public SegmentCores(ShardFolder folder, SegmentMemory memory) {
        this.memory = memory.new Share();
        this.directory = new FolderDirectory(folder);
        this.folder = folder;
    }

    public static SegmentInfo readInfo(Directory directory, String segment) throws IOException {
        SegmentInfo info = NamedSegmentInfos.read(directory, segment);
        info.setCodec(NamedSegmentInfos.codecOf(info));
        return info;
    }

    public SegmentMemory.Share memory() {
        return memory;
    }

    Recipes recipes() {
        return recipes;
    }

    /** The one feed of an open segment, which begins at this position if it is new. */
    ChangeFeed feedOf(SegmentReader core, Position position) {
        IndexReader.CacheHelper segment = core.getCoreCacheHelper();
        return feeds.computeIfAbsent(segment.getKey(), _ -> {
            ChangeFeed feed = new ChangeFeed(position, memory.roomForChangeFeeds());
            segment.addClosedListener(key -> {
                feeds.remove(key);
                feed.close();
            });
            return feed;
        });
    }

    Directory directory() {
        return directory;
    }

    /**
     * The caller gives the reference back with {@code decRef}.
     *
     * @param merged whether it takes the place of several, and so is opened on a crowded node too
     */
    SegmentReader acquire(String segment, boolean merged) throws IOException {
        SegmentReader shared = tryShare(segment);
        if (shared != null) return shared;
        SegmentInfos alone = new SegmentInfos(ReaderState.LUCENE_MAJOR);
        alone.add(new SegmentCommitInfo(readInfo(directory, segment), 0, 0, -1, -1, -1, null));
        try (DirectoryReader parent = StandardDirectoryReader.open(directory, alone, List.of(), null, null)) {
            SegmentReader opened = (SegmentReader) parent.leaves().getFirst().reader();
            memory.admit(opened, merged);
            opened.incRef();
            offer(List.of(opened));
            return opened;
        }
    }

    private synchronized @Nullable SegmentReader tryShare(String segment) {
        SegmentReader reader = known.get(segment);
        return reader != null && reader.tryIncRef() ? reader : null;
    }

    /**
     * Whether a copy should give up its reader of a segment for the one that a new primary's writer has opened beside it. That halves
     * the heap that the segment takes, and loses what searches have cached of it, so only a crowded node does it.
     */
    boolean prefersOtherThan(SegmentReader core) {
        if (memory.pressure() == Crowding.NONE) return false;
        SegmentReader latest = known.get(core.getSegmentName());
        return latest != null && !shareCore(latest, core);
    }

    private static boolean shareCore(SegmentReader one, SegmentReader other) {
        return one.getCoreCacheHelper()
                .getKey()
                .equals(other.getCoreCacheHelper().getKey());
    }

    /** Lets others share these readers for as long as they stay open. */
    public synchronized void offer(List<SegmentReader> readers) {
        for (SegmentReader reader : readers) {
            memory.count(reader);
            String name = reader.getSegmentName();
            SegmentReader old = known.get(name);
            if (old != null && old.getRefCount() > 0 && shareCore(old, reader)) continue;
            known.put(name, reader);
            // A closed reader takes as much heap as an open one, and is no longer counted.
            reader.getReaderCacheHelper().addClosedListener(_ -> known.remove(name, reader));
        }
    }

    synchronized void onOpened(List<LiveSegment> checkpoint) {
        if (closed) return;
        memory.onChanges(checkpoint.stream()
                .mapToLong(segment -> segment.position().heapBytes())
                .sum());
    }

    /** See {@link SearchedParts}. */
    public long pageIn(String segment) throws IOException {
        return SearchedParts.pageIn(folder, readInfo(directory, segment));
    }

    public void warm(String segment) throws IOException {
        pageIn(segment);
        SegmentReader reader = acquire(segment, true);
        try {
            recipes.applyTo(LiveSegment.outsideACheckpoint(reader, Deletes.none(reader.maxDoc())));
        } finally {
            if (!holdWarm(segment, reader)) reader.decRef();
        }
    }

    private synchronized boolean holdWarm(String segment, SegmentReader reader) {
        return !closed && warmed.putIfAbsent(segment, reader) == null;
    }

    /** Forgets the warmed segments whose files are not named, and returns their references. */
    public synchronized List<SegmentReader> keepOnly(Set<String> fileNames) {
        List<SegmentReader> dropped = warmed.values().stream()
                .filter(reader -> !fileNames.contains(reader.getSegmentName() + SegmentFiles.DATA))
                .toList();
        for (SegmentReader reader : dropped) warmed.remove(reader.getSegmentName());
        return dropped;
    }

    /** Shares nothing opened so far, and returns the references that it held. */
    public synchronized List<SegmentReader> forgetAll() {
        known.clear();
        return keepOnly(Set.of());
    }

    public synchronized List<SegmentReader> close() {
        closed = true;
        memory.onChanges(0);
        return forgetAll();
    }
}
