package io.sluice.index.reader;

import io.sluice.index.codec.NamedSegmentInfos;
import io.sluice.index.folder.FolderDirectory;
import io.sluice.index.folder.SearchedParts;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.folder.ShardFolder;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.DirectoryReader;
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
    private final Map<String, SegmentReader> known = new HashMap<>();
    private final Map<String, SegmentReader> warmed = new HashMap<>();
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

    Directory directory() {
        return directory;
    }

    /** The caller gives the reference back with {@code decRef}. */
    SegmentReader acquire(String segment) throws IOException {
        SegmentReader shared = tryShare(segment);
        if (shared != null) return shared;
        memory.requireRoomToOpen();
        SegmentInfos alone = new SegmentInfos(ReaderState.LUCENE_MAJOR);
        alone.add(new SegmentCommitInfo(readInfo(directory, segment), 0, 0, -1, -1, -1, null));
        try (DirectoryReader parent = StandardDirectoryReader.open(directory, alone, List.of(), null, null)) {
            SegmentReader opened = (SegmentReader) parent.leaves().getFirst().reader();
            opened.incRef();
            offer(List.of(opened));
            return opened;
        }
    }

    private synchronized @Nullable SegmentReader tryShare(String segment) {
        SegmentReader reader = known.get(segment);
        return reader != null && reader.tryIncRef() ? reader : null;
    }

    /** Lets others share these readers for as long as they stay open. */
    public synchronized void offer(List<SegmentReader> readers) {
        known.values().removeIf(reader -> reader.getRefCount() == 0);
        for (SegmentReader reader : readers) {
            known.putIfAbsent(reader.getSegmentName(), reader);
            memory.count(reader);
        }
    }

    /** See {@link SearchedParts}. */
    public long pageIn(String segment) throws IOException {
        return SearchedParts.pageIn(folder, readInfo(directory, segment));
    }

    public void warm(String segment) throws IOException {
        pageIn(segment);
        SegmentReader reader = acquire(segment);
        if (!holdWarm(segment, reader)) reader.decRef();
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
        return forgetAll();
    }
}
