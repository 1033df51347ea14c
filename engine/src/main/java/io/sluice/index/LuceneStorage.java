package io.sluice.index;

import io.sluice.binary.CorruptDataException;
import io.sluice.id.CheckpointId;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.index.folder.DiskRoom;
import io.sluice.index.folder.FileAudit;
import io.sluice.index.folder.FileIntake;
import io.sluice.index.folder.FileRangeStream;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.folder.ShardFolder;
import io.sluice.index.folder.WholeFile;
import io.sluice.index.reader.CheckpointReader;
import io.sluice.index.reader.ReaderState;
import io.sluice.index.reader.SegmentCores;
import io.sluice.index.writer.ShardWriter;
import io.sluice.load.DiskReserve;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.Crowding;
import io.sluice.shard.IndexFile;
import io.sluice.shard.NoRoomException;
import io.sluice.shard.PrimaryLink;
import io.sluice.shard.ReplicaDisk;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's folder, the reader of the checkpoint that it serves, and the way to its writer. It is thread-safe. */
public final class LuceneStorage implements ShardStorage {
    private static final Logger LOG = LoggerFactory.getLogger(LuceneStorage.class);

    private final IndexResources resources;
    private final Consumer<IOException> onDamage;
    private final ShardFolder folder;
    private final DiskHeadroom.Share headroom;
    private final FileIntake intake;
    private final FileAudit audit;
    private final SegmentCores cores;
    private final Views views;
    private final Object swapLock = new Object();
    private CheckpointId lastServed = CheckpointId.NONE;
    private volatile boolean isNew;
    private volatile long rewindBytes;

    private final Object writerLock = new Object();
    private volatile @Nullable ShardWriter writer;
    private long lastWriterTerm;

    private LuceneStorage(Path path, IndexResources resources, Consumer<IOException> onDamage) throws IOException {
        this.resources = resources;
        this.onDamage = onDamage;
        this.folder = new ShardFolder(
                path,
                resources.releaser(),
                resources.resident(),
                resources.limits().disk());
        this.headroom = resources.headroom().open(folder);
        this.isNew = folder.isEmpty();
        this.intake = new FileIntake(folder, resources.limits().unreadFromBytes(), headroom);
        this.audit = new FileAudit(folder, this::withdraw);
        this.cores = new SegmentCores(folder, resources.segmentMemory());
        this.views = new Views(reader -> release(List.of(reader)), audit::doubtAll);
    }

    /**
     * Opens or creates the folder, keeping whatever it holds.
     *
     * @param onDamage hears, on any thread, of a file that went bad while the shard was open. By then the file is
     *     deleted, {@link #acquire} gives null and an open writer has failed. Fetch what {@link #has} denies and serve
     *     again, even the same checkpoint.
     */
    public static LuceneStorage open(Path path, IndexResources resources, Consumer<IOException> onDamage)
            throws IOException {
        LuceneStorage storage = new LuceneStorage(path, resources, onDamage);
        resources.audits().add(storage.audit);
        return storage;
    }

    /** From now on a segment may be served before all of it is here. Losing the rest then counts as damage. */
    public void allowPartialCopy() {
        intake.allowOpeningEarly(this::withdraw);
    }

    @Override
    public boolean isPartial() {
        return folder.isPartial();
    }

    /** The checkpoint being served, or null if there is none. It takes no lock. The caller closes the view. */
    public @Nullable ShardView acquire() {
        return views.acquire();
    }

    /** At least how long ago it first served that operation. */
    public long servedForMillis(long seqNo) {
        return views.servedForMillis(seqNo);
    }

    /**
     * Opens a writer that goes on from {@code base}, whose files are all here, or from nothing. It closes the writer
     * before it. A term may have only one writer ever, on any node, since file names come from it.
     */
    public ShardWriter openWriter(long term, @Nullable CommitPoint base, Analyzer analyzer, PrimaryLink link)
            throws IOException {
        synchronized (writerLock) {
            if (term <= lastWriterTerm) {
                throw new IllegalArgumentException("term " + term + " is not after term " + lastWriterTerm);
            }
            IOUtils.close(writer);
            CommitPoint start = base != null ? base : blank();
            try (Views.View served = views.acquire();
                    CheckpointReader reader = openReader(start, served)) {
                ShardWriter opened = new ShardWriter(
                        term,
                        reader,
                        analyzer,
                        link,
                        new ShardWriter.Home(
                                folder,
                                cores,
                                audit,
                                resources.mergeLanes(),
                                resources.room(),
                                headroom,
                                Math.min(
                                        resources.limits().maxSegmentBytes(),
                                        DiskReserve.maxSegmentBytes(
                                                folder.space().totalBytes()))));
                writer = opened;
                lastWriterTerm = term;
                opened.markerFiles().inherit(start.files());
                return opened;
            }
        }
    }

    /** That of a shard with no documents, and no writer state. */
    public static CommitPoint blank() {
        return new CommitPoint(List.of(), new ReaderState(List.of()).encode(), new byte[0], -1, 0);
    }

    private CheckpointReader openReader(CommitPoint commitPoint, Views.@Nullable View previous) throws IOException {
        try {
            return CheckpointReader.open(commitPoint, previous == null ? null : previous.reader(), folder, cores);
        } catch (IOException | CorruptDataException e) {
            audit.doubtAll(e);
            throw e;
        }
    }

    @Override
    public boolean has(IndexFile file) throws IOException {
        return intake.has(file);
    }

    /** As {@link FileIntake#link}. */
    public boolean link(IndexFile file, LuceneStorage other) throws IOException {
        return intake.link(file, other.folder);
    }

    @Override
    public Download download(IndexFile file, int stripes) throws IOException {
        return intake.download(file, stripes);
    }

    @Override
    public long bytesLacking(List<IndexFile> files) throws IOException {
        long bytes = 0;
        for (IndexFile file : files) bytes += intake.bytesLacking(file);
        return bytes;
    }

    @Override
    public int endBytes(IndexFile file) {
        return FileIntake.endBytes(file);
    }

    @Override
    public @Nullable StagedDownload downloadInStages(IndexFile file, byte[] end, LongToIntFunction stripes)
            throws IOException {
        return intake.downloadInStages(file, end, stripes);
    }

    @Override
    public InputStream read(IndexFile file, long offset, long length) throws IOException {
        Objects.checkFromIndexSize(offset, length, file.length());
        WholeFile whole = folder.require(file.name());
        if (!whole.file.equals(file)) throw new NoSuchFileException(file + " is not the local " + whole.file);
        if (whole.isArriving()) throw new NoSuchFileException(file + " is still being downloaded");
        return new FileRangeStream(whole, offset, length, audit);
    }

    @Override
    public void warm(List<IndexFile> segment) throws IOException {
        Runnable unpin = folder.pinWhole(segment);
        try {
            for (IndexFile file : segment) {
                if (file.name().endsWith(SegmentFiles.DATA)) cores.warm(IndexFileNames.parseSegmentName(file.name()));
            }
        } finally {
            unpin.run();
        }
    }

    @Override
    public void serve(CheckpointId id, CommitPoint commitPoint) throws IOException {
        if (views.current() == null) pageInLargeSegments(commitPoint);
        synchronized (swapLock) {
            boolean restores = views.current() == null && id.equals(lastServed);
            if (!id.isAfter(lastServed) && !restores) {
                throw new IllegalArgumentException("checkpoint " + id + " is not after " + lastServed);
            }
            CheckpointReader next = openReader(commitPoint, views.current());
            for (IndexFile file : commitPoint.files()) folder.keep(file.name());
            lastServed = id;
            isNew = false;
            views.serve(id, commitPoint.maxSeqNo(), next);
            headroom.onServed(commitPoint.files(), commitPoint.maxSeqNo());
        }
    }

    /**
     * A large shard's download pushes its own start out of memory, and a reboot all of it. Little time is added to a download,
     * but a restart is in a hurry, so what it found on the disk is paged in while it serves.
     */
    private void pageInLargeSegments(CommitPoint commitPoint) throws IOException {
        for (IndexFile file : commitPoint.files()) {
            if (!file.name().endsWith(SegmentFiles.DATA)
                    || file.length() < resources.limits().pagedInBytes()) continue;
            Runnable pageIn = () -> {
                try {
                    cores.pageIn(IndexFileNames.parseSegmentName(file.name()));
                } catch (IOException | RuntimeException e) {
                    // It is gone, or whoever reads it next reports the damage.
                    LOG.debug("cannot page in {}", file.name(), e);
                }
            };
            if (folder.require(file.name()).wasDownloaded()) pageIn.run();
            else resources.pager().execute(pageIn);
        }
    }

    @Override
    public void forgetServed() {
        synchronized (swapLock) {
            views.serveNone();
            release(cores.forgetAll());
        }
    }

    @Override
    public Runnable hold(List<String> fileNames) throws IOException {
        return folder.pinAll(fileNames);
    }

    private void withdraw(IOException damage) {
        forgetServed();
        ShardWriter open = writer;
        if (open != null) open.fail(damage);
        onDamage.accept(damage);
    }

    @Override
    public void keepOnly(Set<String> fileNames) {
        release(cores.keepOnly(fileNames));
        intake.keepOnly(fileNames);
        folder.keepOnly(fileNames);
    }

    @Override
    public long bytesChecked() {
        return intake.bytesChecked();
    }

    @Override
    public boolean isNew() {
        return isNew;
    }

    @Override
    public void reserveLoad(List<IndexFile> missing, boolean forPrimary) throws IOException {
        long bytes = bytesLacking(missing);
        DiskHeadroom.Load load = !isNew
                ? DiskHeadroom.Load.CATCH_UP
                : forPrimary ? DiskHeadroom.Load.NEW_PRIMARY : DiskHeadroom.Load.NEW_REPLICA;
        String shortage = headroom.tryPlanLoad(bytes, load);
        if (shortage == null) return;
        // A part of a first download is of no use, and takes the room of other shards.
        if (isNew) keepOnly(Set.of());
        throw noRoomFor(isNew ? "a new copy" : "the next checkpoint", shortage);
    }

    /** Also shows it in health. Whoever lacks the room tries again for as long as it wants it, so the note lapses by itself. */
    public NoRoomException noRoomFor(String what, String shortage) {
        String reason = "no room for " + what + " of shard " + folder + ": " + shortage;
        resources.room().note(reason);
        return new NoRoomException(reason);
    }

    @Override
    public @Nullable Runnable claimRoom(long bytes) {
        // A new copy has room only for its first checkpoint, if for that.
        if (isNew) return null;
        DiskRoom room = resources.room();
        String shortage = room.shortage(folder, bytes);
        // The caller asks again for as long as it wants the room, so the note lapses by itself.
        if (shortage != null) room.note("a merged segment of shard " + folder + " cannot be fetched: " + shortage);
        return room.claim(folder, bytes);
    }

    @Override
    public Crowding crowding() {
        return resources.segmentMemory().pressure();
    }

    @Override
    public void onCopiesCrowding(Crowding worst) {
        cores.memory().onCopiesCrowding(worst);
    }

    @Override
    public @Nullable Long spareDiskBytes() {
        return headroom.spareBytesToReport();
    }

    @Override
    public long diskFloorBytes() {
        return headroom.floorBytes();
    }

    @Override
    public void onTightestReplica(@Nullable ReplicaDisk replica) {
        headroom.onTightestReplica(replica);
    }

    /** About what its files take. It does not block. */
    public long storedBytes() {
        return folder.storedBytes();
    }

    /** What the last try at replaying a rewind here turned out to need at least, if it ran out of room. Otherwise 0. */
    public long rewindBytes() {
        return rewindBytes;
    }

    public void setRewindBytes(long bytes) {
        rewindBytes = bytes;
    }

    /** Where its primary reserves room for writes. */
    public DiskHeadroom.Share headroom() {
        return headroom;
    }

    @Override
    public CheckpointId oldestInUse() {
        return views.oldestInUse();
    }

    @Override
    public void close() throws IOException {
        resources.audits().remove(audit);
        headroom.close();
        synchronized (writerLock) {
            try {
                IOUtils.close(writer);
            } finally {
                synchronized (swapLock) {
                    try {
                        folder.close();
                    } finally {
                        views.serveNone();
                        release(cores.close());
                    }
                }
            }
        }
    }

    private void release(List<? extends IndexReader> readers) {
        if (readers.isEmpty()) return;
        resources.releaser().execute(() -> {
            try {
                IOUtils.applyToAll(readers, IndexReader::decRef);
            } catch (IOException e) {
                LOG.warn("cannot close a reader", e);
            }
        });
    }
}
