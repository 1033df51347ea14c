package io.sluice.replication.takeover;

import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One takeover's questions to the witnesses of a log whose head it has sealed. A witness is <i>reliable</i> if the writer awaits its
 * receipts, which the head says. One that has not restarted knows of every acknowledged slot, so its answer is enough. Otherwise any of
 * them may know most, from its disk, and all are awaited. For fibers only.
 */
final class WitnessInquiry {
    /** A call may be lost, or be refused by a node that is starting. */
    private static final long ASK_AGAIN_MILLIS = 250;

    /** @param hasFollowed whether this process heard from the writer, and not only an earlier one on its disk */
    record Heard(long slots, boolean hasFollowed) {}

    private final Fibers fibers;
    private final Head head;
    private final Function<String, CompletableFuture<Heard>> call;
    private final Changes changes;
    private final Map<String, Heard> answers = new HashMap<>();

    WitnessInquiry(Fibers fibers, Head head, Function<String, CompletableFuture<Heard>> call) {
        this.fibers = fibers;
        this.head = head;
        this.call = call;
        this.changes = new Changes(fibers);
    }

    void onAnswer(String witness, Heard heard) {
        answers.putIfAbsent(witness, heard);
        changes.announce();
    }

    /** Returns once one answer is exact, all have answered, or the time is up. */
    void ask(Collection<String> witnesses, long millis) {
        long deadline = fibers.millis() + millis;
        while (!isOver(witnesses) && fibers.millis() < deadline) {
            for (String witness : witnesses) {
                if (answers.containsKey(witness)) continue;
                var _ = call.apply(witness).thenAcceptAsync(heard -> onAnswer(witness, heard), fibers::start);
            }
            changes.await(() -> isOver(witnesses), Math.min(ASK_AGAIN_MILLIS, deadline - fibers.millis()));
        }
    }

    /** The most slots that the head or any witness knows to have been stored. */
    long slots() {
        Head.Testimony testimony = head.testimony();
        return answers.values().stream()
                .mapToLong(Heard::slots)
                .reduce(testimony == null ? 0 : testimony.storedSlots(), Math::max);
    }

    /** Whether the writer relies on no witness, and so writes its head before it acknowledges a slot. */
    boolean headStandsIn() {
        Head.Testimony testimony = head.testimony();
        return testimony != null && testimony.reliable().isEmpty();
    }

    /** Whether the writer is sure to look at its head before it acknowledges a slot that it stores from now on. */
    boolean hasWarnedWriter() {
        return headStandsIn()
                || answers.entrySet().stream()
                        .filter(answer -> isReliable(answer.getKey()))
                        .map(Map.Entry::getValue)
                        .anyMatch(heard -> heard.hasFollowed() || heard.slots() > 0);
    }

    private boolean isOver(Collection<String> witnesses) {
        return answers.keySet().containsAll(witnesses)
                || answers.entrySet().stream()
                        .anyMatch(answer -> answer.getValue().hasFollowed() && isReliable(answer.getKey()));
    }

    /** For a node that has heard of the log. */
    private boolean isReliable(String witness) {
        Head.Testimony testimony = head.testimony();
        return testimony == null
                || testimony.reliable().contains(witness)
                || witness.equals(Keys.nodeOf(head.writer()));
    }
}
