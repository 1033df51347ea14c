package io.sluice.write;

import java.io.IOException;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * The marker of a document that a rebuild left out. It has the version before that document's, so it stops older writes. Nobody has
 * deleted the id, so the marker has a {@link MarkerScope} of its own. A {@link Lineage} carries it as it does any marker.
 */
public final class LeftOut {
    private LeftOut() {}

    /** As {@link Lineage#markerAgainst}, with these markers too. */
    public static @Nullable Document markerAgainst(
            Lineage lineage,
            Operation write,
            @Nullable Document current,
            IOFunction<MarkerKey, @Nullable Document> markers)
            throws IOException {
        Document carried = lineage.markerAgainst(write, MarkerScope.DOCUMENT, current, markers);
        WriteCondition condition = write.condition();
        // An index that was rebuilt at feature level 1 has no lineage, and may have left documents out all the same.
        if (lineage.sourceUuid().isEmpty() && !condition.isExternal()) return carried;
        boolean lives = current != null && !current.deleted();
        if (lives && (carried != null || lineage.merged().isEmpty())) return carried;

        Document own = lives ? null : markers.apply(new MarkerKey(MarkerScope.LEFT_OUT, write.id()));
        Document leftOut = lineage.markerAgainst(write, MarkerScope.LEFT_OUT, lives ? current : own, markers);
        if (leftOut == null) leftOut = own;
        if (leftOut == null) return carried;

        Revision revision = leftOut.revision();
        Document delete = carried != null || lives ? carried : current;
        if (delete != null && delete.revision().version() > revision.version()) return carried;
        // A write that yields to every delete may still put the document back.
        if (condition.kind() == WriteCondition.Kind.EXTERNAL_INITIAL && condition.value() > revision.version()) {
            if (lives) return null;
            revision = new Revision(0, revision.seqNo(), revision.term());
        }
        return new Document(write.id(), revision, null, null);
    }
}
