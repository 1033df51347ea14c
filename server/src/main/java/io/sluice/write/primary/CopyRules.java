package io.sluice.write.primary;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import io.sluice.write.Document;
import io.sluice.write.Lineage;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import io.sluice.write.Routing;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.CopyStep;
import io.sluice.write.message.FeedState;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which of one source shard's copies a rebuild's target passes over. An id is unique only within a shard, so documents from two shards of
 * the source can meet here. Each shard may touch only its own, which the routing key tells.
 *
 * @param carriesMarkers whether the source's markers have a scope of their own here; see {@link Lineage}
 */
record CopyRules(IndexMetadata source, int sourceShard, boolean carriesMarkers) {
    private static final Outcome NOTHING_TO_DO = new Outcome.Written(Outcome.Result.NOOP, Revision.NONE, null);

    /** Null unless the batch is a rebuild's, and the catalog lets it in. */
    static @Nullable CopyRules of(@Nullable CopyStep step, Catalog catalog, Lineage lineage) {
        if (step == null) return null;
        Rebuild rebuild = catalog.rebuild(step.job());
        IndexMetadata source = rebuild == null ? null : catalog.byUuid(rebuild.source());
        return source == null ? null : new CopyRules(source, step.sourceShard(), lineage.carriesMarkersOf(source));
    }

    /** Null if it is to be written. */
    @Nullable
    Outcome answer(Operation operation, @Nullable Document current, Schema schema) {
        WriteCondition condition = operation.condition();
        boolean evicts = condition.kind() == WriteCondition.Kind.OUTDATED;
        byte[] copied = operation.action() instanceof Operation.Index index ? index.source() : null;
        if (copied != null && operation.routing() == null && schema.routingRequired())
            return new Outcome.Failed(
                    SluiceException.mapping("it has no routing key, and the new mapping requires one"));
        if (current == null) return evicts ? NOTHING_TO_DO : null;
        // A marker is written again, since a delete that was repeated in the source lasts longer there.
        if (current.deleted()) return evicts && !condition.outdatesMarker(current) ? NOTHING_TO_DO : null;
        String key = Objects.requireNonNullElse(current.routing(), current.id());
        if (Routing.shardOf(source, key) != sourceShard) return copied == null ? NOTHING_TO_DO : collision(key);
        if (evicts) return condition.allows(current) ? null : NOTHING_TO_DO;
        boolean isThere = current.revision().version() == condition.value()
                && Objects.equals(current.routing(), operation.routing())
                && Arrays.equals(current.source(), copied);
        return isThere ? NOTHING_TO_DO : null;
    }

    /** What gives its version to the marker of a delete that is to be written. */
    WriteCondition ofMarker(WriteCondition sent, @Nullable Document current) {
        if (sent.kind() == WriteCondition.Kind.OUTDATED) {
            if (current != null && current.deleted()) return WriteCondition.copied(sent.term() - 1);
            // This marker would count under the keys of every source shard, so it must stop no write.
            if (carriesMarkers) return WriteCondition.copied(0);
            if (current == null || sent.equals(WriteCondition.outdatedBy(null))) return sent;
            // The state that is left out may have this copy's version, and can be sent again with it.
            return WriteCondition.copied(Math.max(0, current.revision().version() - 1));
        }
        return current != null && current.deleted()
                ? WriteCondition.copied(
                        Math.max(sent.value(), current.revision().version()))
                : sent;
    }

    private static Outcome collision(String otherKey) {
        return new Outcome.Failed(
                new SluiceException(
                        400,
                        FeedState.Refusal.COLLISION,
                        "the document with routing [" + otherKey
                                + "] has the same id, and the new index puts both in one shard. Delete one, or give it another id"));
    }
}
