package io.sluice.index.folder;

import io.sluice.index.codec.checked.ArrivingInput;
import io.sluice.index.codec.checked.ResidentMemory;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.ReadAdvice;
import org.apache.lucene.store.ReadOnceHint;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one shard, and the one place that deletes them. A file stays while it is <i>pinned</i> by a reader, a
 * writer, a capture or a download, or <i>kept</i> because replication asked for it since the last {@link #keepOnly}.
 * Once closed it changes nothing on disk, so that another instance may take the folder while old searches finish.
 */
public final class ShardFolder {
    private static final Logger LOG = LoggerFactory.getLogger(ShardFolder.class);
    private static final long SLOW_TO_FREE_BYTES = 16 << 20;
    private static final long GROUPED_FILE_BYTES = 512 << 10;
    private static final int FILES_PER_GROUP = 8;

    private final AtomicLong groupedFiles = new AtomicLong();
    final ResidentMemory resident;

    private final Path path;
    private final Executor releaser;
    private final Disk disk;
    private final MMapDirectory mapped;
    private final MMapDirectory mappedAtRandom;
    private final NIOFSDirectory unmapped;
    private final Map<String, WholeFile> whole = new ConcurrentHashMap<>();
    /** Those of them that were opened early. */
    private final Set<String> arriving = ConcurrentHashMap.newKeySet();
    /** On disk but not known to be whole: being written, partly downloaded, or left by an earlier process. */
    private final Set<String> unproven = new HashSet<>();

    private final Map<String, Integer> pins = new HashMap<>();
    private final Set<String> kept = new HashSet<>();
    private final FileSizes sizes = new FileSizes();
    private volatile boolean closed;

    public ShardFolder(Path path, Executor releaser, ResidentMemory resident, Disk disk) throws IOException {
        this.disk = disk;
        this.resident = resident;
        this.path = path;
        this.releaser = releaser;
        this.mapped = new MMapDirectory(path, NoLockFactory.INSTANCE);
        mapped.setGroupingFunction(this::mappingGroup);
        this.unmapped = new NIOFSDirectory(path, NoLockFactory.INSTANCE);
        this.mappedAtRandom = new MMapDirectory(path, NoLockFactory.INSTANCE);
        mappedAtRandom.setGroupingFunction(MMapDirectory.NO_GROUPING);
        mappedAtRandom.setReadAdvice((_, context) ->
                Optional.of(context.context() == IOContext.Context.MERGE ? ReadAdvice.SEQUENTIAL : ReadAdvice.RANDOM));
        Set<String> names = Set.of(mapped.listAll());
        for (String name : names) {
            if (!name.endsWith(StripeProgress.RECORD_SUFFIX)) unproven.add(name);
            else if (!names.contains(name.substring(0, name.lastIndexOf('.')))) Files.delete(path.resolve(name));
        }
        kept.addAll(unproven);
    }

    /**
     * Unmapping stops every thread of the process in turn, so a few successive flushes, which one merge will replace,
     * are unmapped together. A group holds its closed mappings until the last closes, so larger files are in none.
     */
    private Optional<String> mappingGroup(String name) {
        WholeFile file = whole.get(name);
        if (file == null || file.file.length() > GROUPED_FILE_BYTES || !name.endsWith(SegmentFiles.DATA))
            return Optional.empty();
        return Optional.of(Long.toString(groupedFiles.getAndIncrement() / FILES_PER_GROUP));
    }

    /** Its name, which is its shard's. */
    @Override
    public String toString() {
        return String.valueOf(path.getFileName());
    }

    /** It touches the disk. */
    public DiskSpace space() {
        return disk.measure(path);
    }

    /** Every byte of its files comes through here. Any thread may call it. */
    public void write(String name, FileChannel file, long position, byte[] bytes, int offset, int length)
            throws IOException {
        disk.write(file, position, bytes, offset, length);
        sizes.add(name, length);
    }

    /** About what the files take that it has written or found whole. */
    public long storedBytes() {
        return sizes.total();
    }

    /** The listener hears of each change to that. It must not block. */
    void watchSize(Runnable listener) {
        sizes.watch(listener);
    }

    public synchronized boolean isEmpty() {
        return whole.isEmpty() && unproven.isEmpty();
    }

    Path path() {
        return path;
    }

    Path pathOf(String name) {
        return path.resolve(name);
    }

    Collection<WholeFile> wholeFiles() {
        return whole.values();
    }

    public WholeFile require(String name) throws NoSuchFileException {
        WholeFile found = whole.get(name);
        if (found == null) throw new NoSuchFileException(pathOf(name).toString());
        return found;
    }

    boolean isWhole(IndexFile file) {
        WholeFile found = whole.get(file.name());
        return found != null && found.file.equals(file);
    }

    /** False once the file is deleted or replaced, or the folder is closed. */
    boolean holds(WholeFile file) {
        return file.equals(whole.get(file.file.name()));
    }

    /** Whether the file is whole. If so, it is kept. */
    synchronized boolean keepIfWhole(IndexFile file) {
        if (!isWhole(file)) return false;
        kept.add(file.name());
        return true;
    }

    public synchronized void keep(String name) {
        kept.add(name);
    }

    synchronized boolean isUnproven(String name) {
        return unproven.contains(name);
    }

    public IndexInput openInput(String name, IOContext context) throws IOException {
        return open(mapped, require(name), context);
    }

    private static IndexInput open(Directory directory, WholeFile file, IOContext context) throws IOException {
        IndexInput in = directory.openInput(file.file.name(), context);
        return file.arrival == null ? in : new ArrivingInput(in, file.arrival);
    }

    /**
     * For a segment's reader. A term or a hit that is not in memory then costs its own pages, where the kernel would read
     * megabytes around it and push out as much. {@link SearchedParts} does the reading ahead, and so does a merge.
     */
    public IndexInput openAtRandom(String name, IOContext context) throws IOException {
        WholeFile file = require(name);
        boolean large = file.file.length() > GROUPED_FILE_BYTES && name.endsWith(SegmentFiles.DATA);
        // Mapping and unmapping cost more than the few kilobytes that are read so.
        if (context.hints().contains(ReadOnceHint.INSTANCE)) return open(unmapped, file, context);
        return open(large ? mappedAtRandom : mapped, file, context);
    }

    /** Opens a file that the caller has pinned, to write it or to go on writing it. */
    public synchronized FileChannel openForWriting(String name) throws IOException {
        ensureOpen();
        if (whole.containsKey(name) || (unproven.contains(name) && FileStamp.isLinked(pathOf(name)))) discard(name);
        unproven.add(name);
        return FileChannel.open(
                pathOf(name), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    /** False if the name is taken, the other has just lost the file, or the file system has no links. */
    synchronized boolean link(String name, ShardFolder other) throws IOException {
        ensureOpen();
        try {
            Files.createLink(pathOf(name), other.pathOf(name));
        } catch (FileSystemException | UnsupportedOperationException e) {
            LOG.debug("cannot link {} from {}", name, other, e);
            return false;
        }
        unproven.add(name);
        return true;
    }

    /** Declares a file on disk whole. */
    public WholeFile markWhole(IndexFile file) throws IOException {
        return markWhole(file, false);
    }

    synchronized WholeFile markWhole(IndexFile file, boolean unread) throws IOException {
        WholeFile added = add(file, null);
        added.unread = unread;
        return added;
    }

    /** Lets a file be opened while its download goes on. */
    synchronized void markArriving(IndexFile file, Arrival arrival) throws IOException {
        add(file, arrival).downloaded = true;
    }

    private WholeFile add(IndexFile file, @Nullable Arrival arrival) throws IOException {
        ensureOpen();
        Path filePath = pathOf(file.name());
        WholeFile added = new WholeFile(file, filePath, FileStamp.of(filePath), arrival);
        unproven.remove(file.name());
        // In this order, it never seems whole while a file of it is arriving.
        if (arrival != null) arriving.add(file.name());
        WholeFile before = whole.put(file.name(), added);
        if (arrival == null) arriving.remove(file.name());
        if (arrival == null) sizes.set(file.name(), file.length());
        added.needsChecksum = before != null && before.isArriving() && before.needsChecksum;
        return added;
    }

    /** Its download has ended unfinished. */
    synchronized void unmarkArriving(String name) {
        if (!arriving.contains(name)) return;
        whole.remove(name);
        unproven.add(name);
        arriving.remove(name);
    }

    /** Whether any file is in use and still being downloaded. It does not block. */
    public boolean isPartial() {
        return !arriving.isEmpty();
    }

    public boolean isArriving(String name) {
        return arriving.contains(name);
    }

    public synchronized void pin(String name) {
        pins.merge(name, 1, Integer::sum);
    }

    public synchronized void unpin(String name) {
        if (pins.merge(name, -1, (count, change) -> count == 1 ? null : count + change) == null
                && !kept.contains(name)) {
            discard(name);
        }
    }

    /** Pins whole files, all or none. Running the result unpins them, and running it again does nothing. */
    public synchronized Runnable pinWhole(List<IndexFile> files) throws IOException {
        ensureOpen();
        for (IndexFile file : files) {
            if (!isWhole(file))
                throw new NoSuchFileException(pathOf(file.name()).toString());
        }
        return pinAll(files.stream().map(IndexFile::name).toList());
    }

    /** The same for files that need not be here yet. */
    public synchronized Runnable pinAll(List<String> names) throws IOException {
        ensureOpen();
        names.forEach(this::pin);
        AtomicBoolean released = new AtomicBoolean();
        return () -> {
            if (!released.getAndSet(true)) unpinAll(names);
        };
    }

    private synchronized void unpinAll(List<String> names) {
        names.forEach(this::unpin);
    }

    public synchronized void keepOnly(Set<String> names) {
        for (Iterator<String> each = kept.iterator(); each.hasNext(); ) {
            String name = each.next();
            if (names.contains(name)) continue;
            each.remove();
            if (!pins.containsKey(name)) discard(name);
        }
        kept.addAll(names);
    }

    /** Deletes a file that turned out bad, unless it has been deleted or replaced since. */
    synchronized boolean discardDamaged(WholeFile file) {
        if (!holds(file)) return false;
        discard(file.file.name());
        return true;
    }

    /** Notes how far a download with holes has come, so that the next process can go on with it. */
    synchronized void recordProgress(String name, List<StripeProgress> stripes) throws IOException {
        if (closed) return;
        Files.write(
                StripeProgress.recordOf(pathOf(name)),
                StripeProgress.encode(stripes),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
    }

    /** Deletes a file whoever holds it. Readers that have it open are not disturbed. */
    public synchronized void discard(String name) {
        unmarkArriving(name);
        sizes.set(name, 0);
        WholeFile removed = whole.remove(name);
        if ((!unproven.remove(name) && removed == null) || closed) return;
        Path file = pathOf(name);
        try {

            if (removed == null) Files.deleteIfExists(StripeProgress.recordOf(file));
            if (removed != null && removed.file.length() < SLOW_TO_FREE_BYTES) Files.delete(file);
            else deleteAndFreeLater(file);
        } catch (NoSuchFileException e) {
            LOG.debug("{} was gone already", file);
        } catch (IOException e) {
            LOG.warn("cannot delete {}; the next start will try again", file, e);
        }
    }

    /** The kernel frees a file's blocks at its last close, so an open channel moves that work off this lock. */
    private void deleteAndFreeLater(Path file) throws IOException {
        FileChannel lastUser = FileChannel.open(file);
        try {
            Files.delete(file);
        } finally {
            releaser.execute(() -> IOUtils.closeWhileHandlingException(lastUser));
        }
    }

    void ensureOpen() throws IOException {
        if (closed) throw new IOException("the shard in " + path + " is closed");
    }

    public synchronized void close() {
        closed = true;
        whole.clear();
    }
}
