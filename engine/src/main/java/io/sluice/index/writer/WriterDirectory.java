package io.sluice.index.writer;

import io.sluice.index.codec.checked.ResidentMemory;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.index.folder.FolderDirectory;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.folder.ShardFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.ReadOnceHint;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * One writer's view of the folder. It lists only the writer's own files, since an IndexWriter deletes whatever it
 * finds unreferenced, and deleting merely unpins. Small files that are never shipped stay off the disk: the twenty or
 * so parts of a compound file, Lucene's delete files, and the commit that the writer opens.
 */
final class WriterDirectory extends FolderDirectory {
    private static final ScopedValue<Runnable> BEFORE_CREATING = ScopedValue.newInstance();

    private static final ScopedValue<Merging> MERGING = ScopedValue.newInstance();

    /** Hears of the files of one merge. */
    interface Merging {
        void beforeCreating(String name);

        void beforeWriting(int bytes) throws IOException;

        /** Returns what to throw instead. */
        IOException onWriteFailed(IOException cause);
    }

    private final DiskHeadroom.Share headroom;
    private final Set<String> pinned = ConcurrentHashMap.newKeySet();
    private final Map<String, byte[]> inMemory = new ConcurrentHashMap<>();
    private final Map<String, IndexInput> segments = new ConcurrentHashMap<>();
    private final AtomicLong nextTemporary = new AtomicLong();
    private volatile boolean abandoned;

    WriterDirectory(ShardFolder folder, DiskHeadroom.Share headroom) {
        super(folder);
        this.headroom = headroom;
    }

    /**
     * Claims room for a file that no write has paid for, such as one that joins others, until the result is run. Null if there is none,
     * and the caller then does without the file.
     */
    @Nullable
    Runnable claim(long bytes) {
        return headroom.tryReserve(bytes, DiskHeadroom.Use.DELETE) == null ? () -> headroom.release(bytes) : null;
    }

    /** Does the work, and tells the listener before each file that it creates. Other threads' files do not count. */
    void watchCreations(Runnable listener, IORunnable work) throws IOException {
        ScopedValue.where(BEFORE_CREATING, listener).call(() -> {
            work.run();
            return true;
        });
    }

    /** Runs a merge on this thread. */
    void merge(Merging listener, IORunnable work) throws IOException {
        ScopedValue.where(MERGING, listener).call(() -> {
            ResidentMemory.inPassing(work);
            return true;
        });
    }

    /** Has the kernel read ahead in a segment whose reader is open, since a merge is about to read all of it. */
    void readAheadIn(String segment) throws IOException {
        IndexInput mapped = segments.get(segment + SegmentFiles.DATA);
        try {
            // A slice shares the mapping, and gives its advice to that.
            if (mapped != null) mapped.slice("merge", 0, mapped.length(), IOContext.merge());
        } catch (AlreadyClosedException _) {
            // Lucene opened the file once more for a moment. The merge is only slower for it.
        }
    }

    /** Makes a file of the folder one of the writer's. */
    void adopt(String name) {
        if (pinned.add(name)) folder.pin(name);
    }

    /** Fails all further writes, which is what stops a long merge. */
    void abandon() {
        abandoned = true;
    }

    /** Every write to the disk goes through here. A merge has claimed its own room, and any other draws on what its batches have. */
    void write(int bytes, IORunnable write) throws IOException {
        if (abandoned) throw new MergePolicy.MergeAbortedException("the writer is closing");
        if (!MERGING.isBound()) {
            headroom.spend(bytes, write);
            return;
        }
        try {
            MERGING.get().beforeWriting(bytes);
            write.run();
        } catch (IOException e) {
            throw MERGING.get().onWriteFailed(e);
        }
    }

    FileChannel createOnDisk(String name) throws IOException {
        adopt(name);
        folder.discard(name);
        return folder.openForWriting(name);
    }

    void keepInMemory(String name, byte[] content) {
        inMemory.put(name, content);
    }

    @Override
    public String[] listAll() {
        return Stream.concat(pinned.stream(), inMemory.keySet().stream())
                .sorted()
                .toArray(String[]::new);
    }

    @Override
    public long fileLength(String name) throws IOException {
        byte[] content = inMemory.get(name);
        return content == null ? super.fileLength(name) : content.length;
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        byte[] content = inMemory.get(name);
        if (content == null) {
            if (!name.endsWith(SegmentFiles.DATA) || context.hints().contains(ReadOnceHint.INSTANCE))
                return folder.openInput(name, context);
            IndexInput mapped = folder.openAtRandom(name, context);
            segments.put(name, mapped);
            return mapped;
        }
        ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
        return new ByteBuffersIndexInput(new ByteBuffersDataInput(List.of(buffer)), name);
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        if (BEFORE_CREATING.isBound()) BEFORE_CREATING.get().run();
        if (pinned.contains(name) || inMemory.containsKey(name)) throw new FileAlreadyExistsException(name);
        if (MERGING.isBound()) MERGING.get().beforeCreating(name);
        return new SpillingOutput(this, name);
    }

    @Override
    public IndexOutput createTempOutput(String prefix, String suffix, IOContext context) throws IOException {
        return createOutput(getTempFileName(prefix, suffix, nextTemporary.getAndIncrement()), context);
    }

    /** A missing file is no error: a rollback lets go of the base's files again, long after merges replaced them. */
    @Override
    public void deleteFile(String name) {
        inMemory.remove(name);
        segments.remove(name);
        if (pinned.remove(name)) folder.unpin(name);
    }

    /** Lucene renames only its commit file, which is small. */
    @Override
    public void rename(String source, String target) throws IOException {
        byte[] content = inMemory.remove(source);
        if (content == null) throw new NoSuchFileException(source);
        inMemory.put(target, content);
    }

    @Override
    public void close() {
        abandon();
        for (String name : listAll()) deleteFile(name);
    }
}
