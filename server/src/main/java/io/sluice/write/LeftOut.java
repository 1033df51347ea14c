package io.sluice.write;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * The marker of a document that a rebuild left out. It has the version before that document's, so it stops older writes. Nobody has
 * deleted the id, so the marker has a name of its own, which a {@link Lineage} carries as it does any id.
 */
public final class LeftOut {
    private LeftOut() {}

    public static String nameOf(String id) {
        return "\uFFFF\1" + id;
    }

    /** As {@link Lineage#markerAgainst}, with these markers too. */
    public static @Nullable Document markerAgainst(
            Lineage lineage,
            Operation write,
            @Nullable Document current,
            IOFunction<String, @Nullable Document> markers)
            throws IOException {
        Document carried = lineage.markerAgainst(write, current, markers);
        WriteCondition condition = write.condition();
        // An index that was rebuilt at feature level 1 has no lineage, and may have left documents out all the same.
        if (lineage.sourceUuid().isEmpty() && !condition.isExternal()) return carried;
        boolean lives = current != null && !current.deleted();
        if (lives && (carried != null || lineage.merged().isEmpty())) return carried;

        String name = nameOf(write.id());
        Document own = lives ? null : markers.apply(name);
        var renamed =
                new Operation(name, Objects.requireNonNullElse(write.routing(), write.id()), condition, write.action());
        Document leftOut = lineage.markerAgainst(renamed, lives ? current : own, markers);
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
