package io.sluice.index.folder;

import io.sluice.binary.CorruptDataException;
import io.sluice.index.codec.PartPlace;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The two ways that a file from elsewhere becomes whole: it is downloaded, or found on disk and checked. */
public final class FileIntake {
    /** At most this much of each stripe is fetched again after a crash. */
    private static final long RECORD_EVERY_BYTES = 8 << 20;

    private static final int END_BYTES = 256 << 10;

    private final ShardFolder folder;
    private final long unreadFromBytes;
    private final DiskHeadroom.Share headroom;
    private volatile @Nullable Consumer<IOException> onLost;

    /** The files being checked or downloaded. */
    private final Map<String, Activity> busy = new HashMap<>();
    /** Where unfinished downloads stopped, so that going on needs no second read of the bytes so far. */
    private final Map<String, Progress> paused = new HashMap<>();

    private final AtomicLong bytesChecked = new AtomicLong();

    private enum Activity {
        CHECK,
        DOWNLOAD
    }

    private record Progress(IndexFile file, List<StripeProgress> stripes) {}

    /**
     * @param unreadFromBytes the size from which a segment that a restart finds is used without being read first
     * @param headroom where each download claims its room before it begins
     */
    public FileIntake(ShardFolder folder, long unreadFromBytes, DiskHeadroom.Share headroom) {
        this.headroom = headroom;
        this.unreadFromBytes = unreadFromBytes;
        this.folder = folder;
    }

    /** The listener hears of a file that is in use and will not become whole. */
    public void allowOpeningEarly(Consumer<IOException> onLost) {
        this.onLost = onLost;
    }

    public boolean has(IndexFile file) throws IOException {
        folder.ensureOpen();
        if (folder.keepIfWhole(file)) return true;
        // Asked again, since another thread may have just turned it from unproven into whole.
        if (!folder.isUnproven(file.name())) return folder.keepIfWhole(file);
        if (!claim(file.name(), Activity.CHECK)) return false;
        try {
            if (!folder.isWhole(file)) checkLeftover(file);
            return folder.keepIfWhole(file);
        } finally {
            release(file.name());
        }
    }

    /**
     * Takes a file that another folder has whole, by a hard link, so that the two share its blocks and its pages in memory. It is checked
     * as one that a restart has found. False if it must be downloaded after all.
     */
    public boolean link(IndexFile file, ShardFolder other) throws IOException {
        if (!other.isWhole(file) || other.isArriving(file.name()) || !claim(file.name(), Activity.CHECK)) return false;
        try {
            if (folder.link(file.name(), other)) checkLeftover(file);
            return folder.keepIfWhole(file);
        } finally {
            release(file.name());
        }
    }

    public long bytesChecked() {
        return bytesChecked.get();
    }

    private void checkLeftover(IndexFile file) throws IOException {
        Path path = folder.pathOf(file.name());
        try {
            FileStamp stamp = FileStamp.of(path);
            // It may be an unfinished download. If its bytes are wrong, the download's checksum says so.
            if (stamp.length() < file.length() || Files.exists(StripeProgress.recordOf(path))) return;
            if (stamp.length() == file.length() && adopt(file, path)) return;
        } catch (IOException e) {
            // An unreadable file is as good as a corrupt one, unless the fault is that the shard has closed.
            folder.ensureOpen();
            if (Thread.currentThread().isInterrupted()) throw e;
        }
        folder.discard(file.name());
    }

    /** Rot changes neither length nor change time, so a file is read whole unless each later read of it will be checked. */
    private boolean adopt(IndexFile file, Path path) throws IOException {
        if (file.length() >= unreadFromBytes
                && file.name().endsWith(SegmentFiles.DATA)
                && WholeFile.wasWrittenAs(path, file)) {
            folder.markWhole(file, true);
            return true;
        }
        boolean right = WholeFile.matches(path, file, bytesChecked::addAndGet);
        if (right) folder.markWhole(file);
        return right;
    }

    public ShardStorage.Download download(IndexFile file, int stripes) throws IOException {
        Receiving download = receive(file, new FileRange(0, file.length(), 0).split(stripes));
        return download == null ? new Finished() : download;
    }

    /** As {@link ShardStorage#endBytes}. A segment whose contents take more comes whole. */
    public static int endBytes(IndexFile file) {
        return file.name().endsWith(SegmentFiles.DATA) ? (int) Math.min(file.length(), END_BYTES) : 0;
    }

    /** As {@link ShardStorage#downloadInStages}. */
    public ShardStorage.@Nullable StagedDownload downloadInStages(IndexFile file, byte[] end, LongToIntFunction stripes)
            throws IOException {
        List<FileRange> ranges = FileRange.inStages(file.length(), PartPlace.allIn(end, file.checksum()), stripes);
        if (ranges.stream().allMatch(range -> range.stage() == 0)
                || StripeProgress.wasBegunOtherwise(folder.pathOf(file.name()), ranges)) return null;
        return receive(file, ranges);
    }

    /** Null if it is here. */
    private @Nullable Receiving receive(IndexFile file, List<FileRange> ranges) throws IOException {
        if (!claim(file.name(), Activity.DOWNLOAD)) throw new IOException(file.name() + " is being downloaded already");
        FileChannel channel = null;
        try {
            folder.keep(file.name());
            if (folder.isWhole(file)) {
                release(file.name());
                return null;
            }
            Progress earlier = folder.isUnproven(file.name()) ? takePaused(file.name()) : null;
            channel = folder.openForWriting(file.name());
            if (earlier != null
                    && earlier.file().equals(file)
                    && StripeProgress.rangesOf(earlier.stripes()).equals(ranges)) {
                return new Receiving(channel, file, earlier.stripes());
            }
            return new Receiving(
                    channel,
                    file,
                    StripeProgress.load(folder.pathOf(file.name()), channel, file, ranges, bytesChecked::addAndGet));
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(channel);
            release(file.name());
            throw e;
        }
    }

    /** How much is still to be downloaded of a file that is not whole. It may touch the disk. */
    public long bytesLacking(IndexFile file) throws IOException {
        synchronized (this) {
            Progress earlier = paused.get(file.name());
            if (earlier != null && earlier.file().equals(file)) return StripeProgress.lackingIn(earlier.stripes());
        }
        if (!folder.isUnproven(file.name())) return file.length();
        return file.length() - Math.min(file.length(), StripeProgress.bytesLeftAt(folder.pathOf(file.name()), file));
    }

    private synchronized @Nullable Progress takePaused(String name) {
        return paused.remove(name);
    }

    private synchronized void pause(Progress progress) {
        paused.put(progress.file().name(), progress);
    }

    public synchronized void keepOnly(Set<String> names) {
        paused.keySet().retainAll(names);
    }

    /** Waits out a check, and returns false if the file is being downloaded. */
    private synchronized boolean claim(String name, Activity activity) throws InterruptedIOException {
        try {
            while (busy.get(name) == Activity.CHECK) wait();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while " + name + " was being checked");
        }
        if (busy.putIfAbsent(name, activity) != null) return false;
        folder.pin(name);
        return true;
    }

    private synchronized void release(String name) {
        folder.unpin(name);
        busy.remove(name);
        notifyAll();
    }

    private static CorruptDataException tooLong(IndexFile file) {
        return new CorruptDataException("received more than the " + file.length() + " bytes of " + file.name());
    }

    private final class Receiving implements ShardStorage.StagedDownload {
        private final FileChannel channel;
        private final IndexFile file;
        private final List<StripeProgress> progress;
        private final WriteBack writeBack = new WriteBack();
        private final AtomicLong claimed;
        private volatile @Nullable Arrival arrival;
        private boolean closed;

        Receiving(FileChannel channel, IndexFile file, List<StripeProgress> progress) throws IOException {
            this.channel = channel;
            this.file = file;
            this.progress = progress;
            long lacking = StripeProgress.lackingIn(progress);
            headroom.claimDownload(lacking);
            claimed = new AtomicLong(lacking);
            try {
                record();
            } catch (IOException e) {
                endClaim();
                throw e;
            }
        }

        private long takeFromClaim(long bytes) {
            return Math.min(bytes, claimed.getAndUpdate(left -> Math.max(0, left - bytes)));
        }

        private void endClaim() {
            headroom.onDownloadEnded(claimed.getAndSet(0));
        }

        @Override
        public List<Filling> stripes() {
            return progress.stream().map(Filling::new).toList();
        }

        /** One stripe leaves no holes, so the file's length is its record. */
        private void record() throws IOException {
            if (progress.size() > 1) folder.recordProgress(file.name(), progress);
        }

        /** The end on the disk shows that it is the manifest's file, as it does after a restart. */
        @Override
        public boolean openEarly(ShardStorage.Demand demand) throws IOException {
            if (onLost == null || !WholeFile.wasWrittenAs(folder.pathOf(file.name()), file)) return false;
            Arrival begun = new Arrival(file, progress, demand);
            arrival = begun;
            record();
            folder.markArriving(file, begun);
            return true;
        }

        @Override
        public void patch(long offset, byte[] bytes) throws IOException {
            folder.ensureOpen();
            Objects.requireNonNull(arrival).patch(folder, channel, offset, bytes);
        }

        @Override
        public void fail(IOException cause) throws IOException {
            try {
                close();
            } finally {
                Objects.requireNonNull(onLost).accept(cause);
            }
        }

        @Override
        public void finish() throws IOException {
            if (closed) throw new IOException("the download of " + file.name() + " is closed");
            closed = true;
            endClaim();
            try {
                channel.close();
                IndexFile received = StripeProgress.describe(file.name(), progress);
                if (!received.equals(file)) {
                    folder.discard(file.name());
                    // Nothing here is synced, so a loss of power can spoil it. Only a whole download shows that the
                    // source is at fault.
                    if (progress.stream().anyMatch(stripe -> stripe.resumed))
                        throw new IOException("what this node's disk had of " + file.name()
                                + " may have been wrong, and it is fetched again");
                    throw new CorruptDataException("expected " + file + " but received " + received);
                }
                if (progress.size() > 1) Files.deleteIfExists(StripeProgress.recordOf(folder.pathOf(file.name())));
                Arrival early = arrival;
                if (early != null) early.onWhole();
                folder.markWhole(file).downloaded = true;
                // One that was opened early is kept already, unless the checkpoints have left it behind.
                if (early == null) folder.keep(file.name());
            } finally {
                folder.unmarkArriving(file.name());
                release(file.name());
            }
        }

        @Override
        public void close() throws IOException {
            if (closed) return;
            closed = true;
            endClaim();
            try {
                folder.unmarkArriving(file.name());
                channel.close();
                pause(new Progress(file, progress));
                record();
            } finally {
                release(file.name());
            }
        }

        private final class Filling implements ShardStorage.Stripe {
            private final StripeProgress stripe;

            Filling(StripeProgress stripe) {
                this.stripe = stripe;
            }

            @Override
            public long position() {
                return stripe.position();
            }

            @Override
            public long end() {
                return stripe.end;
            }

            @Override
            public int stage() {
                return stripe.range.stage();
            }

            @Override
            public void append(byte[] bytes, int offset, int length) throws IOException {
                folder.ensureOpen();
                long position = stripe.position();
                if (length > stripe.end - position) throw tooLong(file);
                // A patch takes turns with it.
                synchronized (stripe) {
                    folder.write(file.name(), channel, position, bytes, offset, length);
                    stripe.add(bytes, offset, length);
                }
                headroom.onDownloaded(takeFromClaim(length));
                if (position / RECORD_EVERY_BYTES != stripe.position() / RECORD_EVERY_BYTES) record();
                writeBack.onWritten(channel, length);
            }
        }
    }

    /** The download of a file that became whole after the caller last asked. */
    private record Finished() implements ShardStorage.Download {
        @Override
        public List<ShardStorage.Stripe> stripes() {
            return List.of();
        }

        @Override
        public void finish() {}

        @Override
        public void close() {}
    }
}
