package io.sluice.shard;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's whole state at one instant. It stands alone: opening it needs no earlier commit point.
 *
 * @param readerState what a copy needs beside the files: the segment list and recent deletes
 * @param writerState what only the next primary needs: delete markers and receipts
 * @param maxSeqNo the commit point holds exactly the operations up to this one; -1 if there are none
 * @param imported null unless the shard follows another region
 */
public record CommitPoint(
        List<IndexFile> files,
        byte[] readerState,
        byte[] writerState,
        long maxSeqNo,
        long mappingVersion,
        @Nullable Imported imported) {
    public CommitPoint {
        files = List.copyOf(files);
    }

    public CommitPoint(
            List<IndexFile> files, byte[] readerState, byte[] writerState, long maxSeqNo, long mappingVersion) {
        this(files, readerState, writerState, maxSeqNo, mappingVersion, null);
    }

    /** The same content, with that tail's files in place of any other's. */
    public CommitPoint with(Imported next) {
        List<IndexFile> all = new ArrayList<>(files);
        if (imported != null) imported.tail().forEach(part -> all.remove(part.file()));
        next.tail().forEach(part -> all.add(part.file()));
        return new CommitPoint(all, readerState, writerState, maxSeqNo, mappingVersion, next);
    }
}
