package io.sluice.write;

/**
 * Says that a document which a rebuild's source had at the switch has since been written or deleted there. A job that has yet to go over
 * to the target learns from it what the target's copy is a copy of. It is logged and stored as a delete marker in a {@link MarkerScope} of its own.
 *
 * @param seqNo the document's, at the switch
 * @param writer the job that replaced it, or {@link #ANY_SHORT_JOB}, or 0 for none
 */
public record ReplacedOriginal(long seqNo, long writer) {
    /** Such a job has no number, and its writes look like a client's with {@code if_seq_no}. */
    public static final long ANY_SHORT_JOB = 1;

    public static ReplacedOriginal of(Document marker) {
        return new ReplacedOriginal(
                marker.revision().version(), marker.revision().term());
    }

    public Document asMarker(String id, long ownSeqNo) {
        return new Document(id, new Revision(seqNo, ownSeqNo, writer), null, null);
    }

    /** A get with this condition finds its id's marker, if that was made after the given sequence number. */
    public static WriteCondition madeAfter(long seqNo) {
        return WriteCondition.copied(seqNo);
    }

    public static boolean isAskedBy(Operation get) {
        return get.condition().kind() == WriteCondition.Kind.COPIED;
    }
}
