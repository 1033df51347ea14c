package io.sluice.write.primary;

import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schema;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Scheduler;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.Addressing;
import io.sluice.write.message.ShardReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One batch's way through the catalog. A field cannot be taken back, and a 4xx says that nothing was changed, so a write
 * whose fields are stored is past being refused. One thread at a time works on it.
 */
final class NewFields implements Mappings.Dependents {
    private static final int MAX_ROUNDS = 8;
    private static final long TIMEOUT_MILLIS = 10_000;

    private final Mappings mappings;
    private final Scheduler scheduler;
    private final Set<Integer> added = new HashSet<>();
    private final Map<Integer, SluiceException> refused = new HashMap<>();
    private final Set<Integer> unexpected = new HashSet<>();
    private final List<Operation> operations;
    private final Map<String, List<Integer>> positionsById = new HashMap<>();
    private int rounds;
    private long logGrowth;

    NewFields(Mappings mappings, Scheduler scheduler, List<Operation> operations) {
        this.operations = operations;
        for (int i = 0; i < operations.size(); i++)
            positionsById
                    .computeIfAbsent(operations.get(i).id(), _ -> new ArrayList<>(1))
                    .add(i);
        this.mappings = mappings;
        this.scheduler = scheduler;
    }

    /** The positions of the writes whose fields the mapping would not take. */
    Map<Integer, SluiceException> refused() {
        return refused;
    }

    /** The first writes, up to the last whose fields are stored. */
    LogRoom.Inseparable inseparable() {
        if (added.isEmpty()) return LogRoom.Inseparable.NONE;
        return new LogRoom.Inseparable(Collections.max(added) + 1, logGrowth);
    }

    /** Stores the fields, or if there are none, reads a newer catalog. It fails with a 429 only if it has stored nothing. */
    CompletableFuture<Void> learn(Turn.NeedsMapping needed, Addressing addressing, Deadline deadline) {
        Map<Integer, Mappings.Need> needs = needed.additions();
        logGrowth = Math.max(logGrowth, needed.logGrowth());
        if (rounds++ == MAX_ROUNDS) {
            return CompletableFuture.failedFuture(
                    SluiceException.rejected("the index's mapping keeps changing, or the index is being deleted"));
        }
        if (needs.isEmpty()) {
            return scheduler
                    .orTimeout(mappings.refresh().thenAccept(_ -> {}), TIMEOUT_MILLIS)
                    .exceptionally(failure -> {
                        throw SluiceException.rejected("the index's mapping could not be read, so nothing was applied: "
                                + Failures.unwrap(failure));
                    });
        }
        return scheduler
                .orTimeout(mappings.extend(needs, this, addressing, deadline), TIMEOUT_MILLIS)
                .exceptionally(failure -> {
                    if (Failures.unwrap(failure) instanceof SluiceException known) throw known;
                    throw SluiceException.unfinishedWrite("the blob store has not confirmed its new fields");
                })
                .thenAccept(outcome -> {
                    added.addAll(outcome.added());
                    // A round that settles a write is no sign of a mapping that keeps changing.
                    if (unexpected.addAll(outcome.unexpected())
                            || !refused.keySet().containsAll(outcome.refused().keySet())) rounds--;
                    refused.putAll(outcome.refused());
                });
    }

    @Override
    public boolean isFollowed(int position) {
        return sharingIdWith(position).getLast() > position;
    }

    /** A whole document with no condition is the same write whatever it finds. */
    @Override
    public boolean dependsOnEarlier(int position) {
        Operation operation = operations.get(position);
        return !(operation.action() instanceof Operation.Index)
                || !operation.condition().equals(WriteCondition.NONE);
    }

    @Override
    public int firstUnsettledAfter(int position, Schema schema) {
        return sharingIdWith(position).stream()
                .filter(later -> later > position && dependsOnEarlier(later))
                .filter(later -> isUnsettled(operations.get(later), schema))
                .findFirst()
                .orElse(operations.size());
    }

    private List<Integer> sharingIdWith(int position) {
        return positionsById.getOrDefault(operations.get(position).id(), List.of(position));
    }

    private static boolean isUnsettled(Operation operation, Schema schema) {
        Predicate<byte[]> hasNew =
                source -> DocumentParser.parse(schema, operation.id(), source) instanceof ParsedDocument.NeedsMapping;
        try {
            return switch (operation.action()) {
                case Operation.Index index -> hasNew.test(index.source());
                case Operation.Update update ->
                    hasNew.test(update.changes()) || (update.upsert() != null && hasNew.test(update.upsert()));
                // Only running it would tell.
                case Operation.Scripted _ -> true;
                case Operation.Delete _, Operation.Get _ -> false;
            };
        } catch (SluiceException _) {
            // Changes that are unfit alone may fit their document, and any source may fit a later write's fields.
            return true;
        }
    }

    /** The reply, with an open outcome in place of each refusal that would be untrue. */
    ShardReply amend(ShardReply reply) {
        if (added.isEmpty()) return reply;
        return switch (reply) {
            case ShardReply.Refused refusal -> new ShardReply.Unknown(refusal.reason(), List.copyOf(added));
            case ShardReply.NotHere _ ->
                new ShardReply.Unknown("the primary changed while it stored new fields", List.copyOf(added));
            case ShardReply.Unknown unknown
            when unknown.withNewFields() != null -> new ShardReply.Unknown(unknown.reason(), List.copyOf(added));
            case ShardReply.Done done -> {
                List<Outcome> outcomes = new ArrayList<>(done.outcomes());
                for (int position : added) {
                    while (outcomes.size() <= position)
                        outcomes.add(new Outcome.Failed(
                                SluiceException.unfinishedWrite("the mapping changed under its batch")));
                    if (outcomes.get(position) instanceof Outcome.Written) continue;
                    String why = outcomes.get(position) instanceof Outcome.Failed(SluiceException cause)
                            ? cause.reason()
                            : "the document was not as it had expected";
                    outcomes.set(
                            position,
                            new Outcome.Failed(SluiceException.unfinishedWrite(
                                    "its new fields were added to the mapping, and then " + why)));
                }
                yield new ShardReply.Done(outcomes, done.maxSeqNo());
            }
            case ShardReply.Counted _,
                    ShardReply.Chosen _,
                    ShardReply.Tallied _,
                    ShardReply.Fed _,
                    ShardReply.Unknown _ -> reply;
        };
    }
}
