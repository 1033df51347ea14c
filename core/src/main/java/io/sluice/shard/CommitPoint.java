package io.sluice.shard;

import java.util.List;

/**
 * A shard's whole state at one instant. It stands alone: opening it needs no earlier commit point.
 *
 * @param readerState what a copy needs beside the files: the segment list and recent deletes
 * @param writerState what only the next primary needs: delete markers and receipts
 * @param maxSeqNo the commit point holds exactly the operations up to this one; -1 if there are none
 */
public record CommitPoint(
        List<IndexFile> files, byte[] readerState, byte[] writerState, long maxSeqNo, long mappingVersion) {
    public CommitPoint {
        files = List.copyOf(files);
    }
}
