package io.sluice.replication.publish;

/**
 * What a node's primary side shows to an operator. The first two count up, and the rest describe the running writer.
 *
 * @param fencedManifests manifests that were uploaded and never published, because the head had been sealed
 * @param unpublishedLogBytes the log from the start that the stored head names, which is what a takeover would read
 * @param cleanupBacklog log slots and packs that nothing needs and that are not yet deleted
 * @param heldCheckpoints the most checkpoints that one shard keeps whole in the bucket
 */
public record WriterFigures(
        long writersEnded, long fencedManifests, long unpublishedLogBytes, long cleanupBacklog, long heldCheckpoints) {
    public static final WriterFigures NONE = new WriterFigures(0, 0, 0, 0, 0);

    /** With the counts of the writers that came before. */
    public WriterFigures after(WriterFigures earlier) {
        return new WriterFigures(
                writersEnded + earlier.writersEnded,
                fencedManifests + earlier.fencedManifests,
                unpublishedLogBytes,
                cleanupBacklog,
                heldCheckpoints);
    }
}
