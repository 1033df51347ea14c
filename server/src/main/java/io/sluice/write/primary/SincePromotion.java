package io.sluice.write.primary;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.error.SluiceException;
import io.sluice.write.Document;
import io.sluice.write.Operation;
import io.sluice.write.Revision;
import io.sluice.write.WriteCondition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a shard tells which ids are untouched since a forced promotion, for as long as what that left behind may be sent to it. The promoted index
 * goes by terms. Its rebuild's target can tell only what is untouched since its switch, and the export asks the promoted index for the rest.
 *
 * @param firstTerm from which every delete still has its marker, or 0 if there is none
 * @param lastCopy the sequence number after which that is so in such a target, or {@link #NO_SWITCH}
 */
record SincePromotion(long firstTerm, long lastCopy) {
    private static final long NO_SWITCH = Long.MIN_VALUE;

    static final SincePromotion NONE = new SincePromotion(0, NO_SWITCH);

    static SincePromotion of(IndexMetadata index, int shard, Catalog catalog) {
        long firstTerm = Region.remembersDeletesFrom(index, catalog);
        if (Region.promotedSourceOf(index, catalog) != null)
            return new SincePromotion(
                    firstTerm,
                    Objects.requireNonNull(index.origin().switchPoint()).lastCopyIn(shard));
        return firstTerm == 0 ? NONE : new SincePromotion(firstTerm, NO_SWITCH);
    }

    /** They would meet their conditions in an index that has stood still since, and nobody would see them. */
    @Nullable
    SluiceException refusalOf(List<Operation> writes, IndexMetadata index, Catalog catalog) {
        if (index.region() == null && lastCopy == NO_SWITCH) return null;
        if (writes.stream().noneMatch(write -> write.condition().isUntouchedSince())) return null;
        IndexMetadata next = Region.replacementOf(index, catalog);
        return next == null
                ? null
                : SluiceException.illegalArgument(
                        "[" + next.name() + "] has taken the place of [" + index.name()
                                + "], and cannot tell which of this file's writes are outdated. Export what was left behind again");
    }

    /** Whether a write that was left behind could still replace it. */
    boolean isUntouched(Revision revision) {
        return revision.term() < firstTerm || revision.seqNo() <= lastCopy;
    }

    /** Throws a 409 for what the write's condition cannot see by itself. */
    void check(Operation operation, @Nullable Document current) {
        WriteCondition condition = operation.condition();
        if (!condition.isUntouchedSince()) return;
        if (condition.term() == WriteCondition.THE_SWITCH) {
            if (lastCopy == NO_SWITCH)
                throw WriteCondition.conflict(
                        operation.id(),
                        "the index no longer knows what was deleted since its switch. It does while the index that"
                                + " it was rebuilt from exists, and the snapshot of that one's forced promotion");
            if (current != null && current.revision().seqNo() > lastCopy)
                throw WriteCondition.conflict(
                        operation.id(), "the document has been written or deleted since the switch");
        } else if (condition.term() != firstTerm && (lastCopy != NO_SWITCH || current == null || current.deleted())) {
            throw WriteCondition.conflict(
                    operation.id(),
                    "the index no longer knows what was deleted since term [" + condition.term()
                            + "]. It does from a forced promotion until that one's snapshot is deleted");
        }
    }
}
