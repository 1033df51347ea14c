package io.sluice.shard;

import io.sluice.id.CheckpointId;
import io.sluice.load.DiskReserve;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One shard's local files and the reader over them. A copy and a primary on one node share it. It is thread-safe, and
 * its methods may block unless they say otherwise.
 */
public interface ShardStorage {
    /** Whether the file is here whole, or was {@linkplain StagedDownload#openEarly opened early}. One left by an earlier process is checked first, and deleted if it is bad. */
    boolean has(IndexFile file) throws IOException;

    /**
     * Starts to receive a file, or continues from the bytes that an earlier download left. One at a time per file.
     *
     * @param stripes into how many equal ranges to divide it, which may then be filled side by side
     */
    Download download(IndexFile file, int stripes) throws IOException;

    /** How much a download of those files, none of which is whole here, would still have to fetch. */
    default long bytesLacking(List<IndexFile> files) throws IOException {
        return IndexFile.totalLength(files);
    }

    /** How many of the file's last bytes {@link #downloadInStages} needs, or 0 if it is of use only whole. It does not block. */
    default int endBytes(IndexFile file) {
        return 0;
    }

    /**
     * As {@link #download}, with what searches read in stripes of its own. Null if this file, or what is here of it, does not allow that.
     *
     * @param stripes into how many to divide a range of that length
     */
    default @Nullable StagedDownload downloadInStages(IndexFile file, byte[] end, LongToIntFunction stripes)
            throws IOException {
        return null;
    }

    /** Whether any file was opened early, and is still arriving. It does not block. */
    default boolean isPartial() {
        return false;
    }

    /** Reads part of a file that a {@link Primary.Capture} or a held merge keeps alive. */
    InputStream read(IndexFile file, long offset, long length) throws IOException;

    /** Opens and pages in a merged segment that a later checkpoint will use. Its files are here. */
    void warm(List<IndexFile> segment) throws IOException;

    /** Swaps the reader atomically. Every file is here, and the id is after the one served so far. */
    void serve(CheckpointId id, CommitPoint commitPoint) throws IOException;

    /** Serves nothing until the next checkpoint, which may lack deletes and amendments of the last, and so shares no reader with it. */
    default void forgetServed() {}

    /** Keeps the files of those names, whole or not, whatever {@link #keepOnly} says. Running the result lets go of them, and may block. */
    default Runnable hold(List<String> fileNames) throws IOException {
        return () -> {};
    }

    /** Deletes files and partial downloads that are not named here, once no reader and no primary uses them. */
    void keepOnly(Set<String> fileNames) throws IOException;

    /** A running total of the bytes that {@link #has} and {@link #download} have read to check them. It does not block. */
    default long bytesChecked() {
        return 0;
    }

    /**
     * Sets room aside for a download that can wait, so that it takes none from those that cannot.
     *
     * @return gives the room back; null if there is not enough
     */
    default @Nullable Runnable claimRoom(long bytes) {
        return () -> {};
    }

    /** Whether its folder was empty when it was opened, and it has served no checkpoint since. It does not block. */
    default boolean isNew() {
        return false;
    }

    /**
     * Sets room aside for all that a checkpoint lacks, until one is served or the copy closes. A later call replaces this one. Each
     * download claims its own room too, but a load that stopped halfway would keep what it had, to no purpose.
     *
     * @param forPrimary whether the shard has no primary until this copy loads, which lets a new one take the reserve's room for merges
     * @throws NoRoomException if the files would take room that the node's other shards need. A {@linkplain #isNew new} copy's folder is
     *     then empty again
     */
    default void reserveLoad(List<IndexFile> missing, boolean forPrimary) throws IOException {}

    /**
     * Comes before each load, with the size of the whole checkpoint. A replica's primary has judged its growth already. It does not block.
     *
     * @throws NoRoomException if the shard would grow into the disk's reserve
     */
    default void requireRoomToGrowTo(long bytes) throws IOException {}

    /** That of this node. It does not block. */
    default Crowding crowding() {
        return Crowding.NONE;
    }

    /** Tells a primary the worst of its copies' nodes, which only its merges can relieve. It does not block. */
    default void onCopiesCrowding(Crowding worst) {}

    /**
     * How much of this node's disk was lately free beyond its {@link DiskReserve}, which may be negative. Null if that is unknown, or
     * the disk is {@linkplain DiskReserve#isExhausted exhausted}. It does not block.
     */
    default @Nullable Long spareDiskBytes() {
        return null;
    }

    /** The {@linkplain DiskReserve#floorBytes floor} of this node's disk, whose size a primary does not know. It does not block. */
    default long diskFloorBytes() {
        return 0;
    }

    /** Tells a primary which of the nodes that may take over has the least disk to spare, if any has said. It does not block. */
    default void onTightestReplica(@Nullable ReplicaDisk replica) {}

    /** The oldest checkpoint that a reader still holds, or {@link CheckpointId#NONE}. It does not block. */
    CheckpointId oldestInUse();

    /** Searches under way finish first, in the background. The files stay, and the shard may be opened again at once. */
    void close() throws IOException;

    /** A file on its way in. Closing it unfinished keeps the bytes so far. */
    interface Download extends Closeable {
        /** In the order of the file. There are none if the file is here whole already. */
        List<? extends Stripe> stripes();

        /**
         * Checks length and checksum. On a mismatch it drops the bytes and throws: {@link CorruptDataException} if they all came from the
         * source, and an IOException if an earlier process had left some.
         */
        void finish() throws IOException;
    }

    /** A download whose file can be used once its first stage is here. */
    interface StagedDownload extends Download {
        /**
         * From now on the file counts as here, until the download is closed unfinished. False if it must be whole first.
         *
         * @param demand is asked for the bytes that a read cannot do without
         */
        boolean openEarly(Demand demand) throws IOException;

        /** Takes bytes ahead of their stripe, which will still bring them. */
        void patch(long offset, byte[] bytes) throws IOException;

        /** Closes the download of a file that is in use, and has the copy reopened. */
        void fail(IOException cause) throws IOException;
    }

    /** Any thread may call it, and it does not block. */
    interface Demand {
        /** Completes once that range has been {@linkplain StagedDownload#patch patched} in. Cancelling it gives up. */
        CompletableFuture<Void> fetch(long offset, int length);
    }

    /** A range of a file that is filled from its start, by one thread at a time. */
    interface Stripe {
        /** The offset in the file of the first byte that it lacks. It does not block. */
        long position();

        long end();

        /** Stripes are fetched in this order, from 0. */
        default int stage() {
            return 0;
        }

        void append(byte[] bytes, int offset, int length) throws IOException;
    }
}
