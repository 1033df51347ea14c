package io.sluice.index.reader;

/**
 * Names a {@link Position} of a segment, and holds none of its memory. A cache keeps one beside whatever it derives from the segment.
 * Published checkpoints form one history, in which both numbers only grow.
 *
 * @param amendedThrough the sequence number of the latest amendment, or -1
 */
public record Mark(int deleted, long amendedThrough) {
    public static Mark of(Position position) {
        return new Mark(position.deletedCount(), position.amendments().lastSeqNo());
    }

    public boolean isAfter(Mark other) {
        return deleted > other.deleted || amendedThrough > other.amendedThrough;
    }
}
