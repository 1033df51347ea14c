package io.sluice.replication.takeover;

import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.runtime.SafetyTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A writer's side of its {@link Witnesses}. A witness cannot know that it has missed a note. So a slot is acknowledged only once each
 * node that was ever told of the log has confirmed it, or the head no longer calls that node reliable. If that leaves none, the head
 * counts the slot itself. So a takeover needs only one reliable witness. {@code model/receipts.pml} checks this.
 *
 * <p>The store may also lose a seal, and then take a slot in its place. But the takeover has asked a witness, whose token has changed
 * for that reason, and a new token makes the writer look at its head. {@code model/lost-seal.pml} checks that. The writer also looks
 * after its first slot, and when its last look has expired, for which a takeover that reaches no reliable witness waits. For fibers only.
 */
public final class WitnessReceipts {
    /** After this the head is written, so that a write waits for the store and not for a node. */
    private static final long PATIENCE_MILLIS = 50;

    /** While the head can be neither read nor written. */
    private static final long REREAD_MILLIS = 1_000;

    /** The witnesses that a head leaves out, and what it says for that reason. */
    private record Stance(List<String> doubted, Head.@Nullable Testimony testimony) {
        static final Stance NO_DOUBT = new Stance(List.of(), null);

        boolean hasWitnessOf(long slots) {
            return testimony == null || !testimony.reliable().isEmpty() || testimony.storedSlots() >= slots;
        }
    }

    private final Fibers fibers;
    private final Witnesses witnesses;
    private final String writer;
    private final Changes changes;
    private final SortedMap<String, Long> confirmed = new TreeMap<>();

    /** The last head that is known to be stored, and the last that was sent. A takeover may find either. */
    private Stance stored = Stance.NO_DOUBT;

    private Stance sent = Stance.NO_DOUBT;

    private long told;

    private final Map<String, Long> tokens = new HashMap<>();
    private long ownToken;

    /** Counts the reasons to suspect a seal: all, those before the last head was sent, and those that an unsealed head has refuted. */
    private long alarms;

    private long alarmsAtHead;
    private long alarmsRefuted;

    /** A read has failed to refute so many. */
    private long alarmsLeftToHead;

    /** When the last head was sent, and the last request that found none sealed. */
    private Moment headSentAt;

    private Moment unsealedAt;

    /** Whoever has confirmed fewer slots is doubted in the next head. */
    private long due;

    /** How many slots are waiting to count as acknowledged, or 0. */
    private long awaited;

    /** So many slots had been stored when the head was last looked at. */
    private long storedBeforeLook;

    private boolean ended;

    WitnessReceipts(Fibers fibers, Witnesses witnesses, String writer) {
        this.fibers = fibers;
        this.witnesses = witnesses;
        this.writer = writer;
        this.ownToken = witnesses.token();
        this.changes = new Changes(fibers);
        this.headSentAt = Moment.now(fibers);
        this.unsealedAt = headSentAt;
    }

    /** The writer has stored its first so many slots. */
    public void tell(long slots) {
        if (told == 0 && slots > 0) alarms++;
        told = slots;
        witnesses.hear(writer, slots);
        if (ownToken != witnesses.token()) alarms++;
        ownToken = witnesses.token();
        List<String> chosen = witnesses.chosen();
        chosen.forEach(witness -> confirmed.putIfAbsent(witness, 0L));
        for (String witness : confirmed.keySet()) {
            if (isExcused(witness) && !chosen.contains(witness)) continue;
            var _ = witnesses
                    .send(witness, writer, slots)
                    .thenAcceptAsync(token -> onReceipt(witness, slots, token), fibers::start);
        }
    }

    void tellAgain() {
        tell(told);
    }

    boolean lacksOne() {
        return !witnesses.chosen().stream().allMatch(witness -> hasConfirmed(witness, told));
    }

    private void onReceipt(String witness, long slots, long token) {
        if (!Objects.equals(tokens.put(witness, token), token)) alarms++;
        confirmed.merge(witness, slots, Math::max);
        changes.announce();
    }

    /**
     * Returns once so many slots may be acknowledged, or the writer has ended. Only one fiber calls it.
     *
     * @param tryEndIfSealed reads the head, and says whether it could
     */
    public void await(long slots, Runnable onHeadNeeded, BooleanSupplier tryEndIfSealed) {
        boolean mayFollowASeal = slots > Math.max(due, storedBeforeLook);
        if (slots > due) awaited = slots;

        while (!isWaitOver()) {
            if (needHead()) onHeadNeeded.run();
            if (!changes.await(this::isWaitOver, PATIENCE_MILLIS)) due = slots;
        }
        due = slots;
        awaited = 0;
        if (alarms > alarmsRefuted || (mayFollowASeal && unsealedAt.ageMillis() >= SafetyTimes.UNSEALED_LEASE))
            lookAtHead(onHeadNeeded, tryEndIfSealed);
    }

    /** A head that is stored shows as well as a read that none was sealed. */
    private void lookAtHead(Runnable onHeadNeeded, BooleanSupplier tryEndIfSealed) {
        // A new alarm, since a head that is already on its way may be older than the last slots.
        long raised = ++alarms;
        storedBeforeLook = told;
        BooleanSupplier isOver = () -> ended || alarmsRefuted >= raised;
        do {
            Moment sentAt = Moment.now(fibers);
            if (tryEndIfSealed.getAsBoolean()) {
                onUnsealed(raised, sentAt);
                return;
            }
            alarmsLeftToHead = raised;
            onHeadNeeded.run();
        } while (!changes.await(isOver, REREAD_MILLIS));
    }

    private void onUnsealed(long alarmsBefore, Moment sentAt) {
        alarmsRefuted = Math.max(alarmsRefuted, alarmsBefore);
        unsealedAt = sentAt;
        changes.announce();
    }

    private boolean isWaitOver() {
        return ended || (hasWitness() && hasReceipts());
    }

    /** Whether a slot waits for a head, or the stored one is out of date. */
    public boolean needHead() {
        return !hasWitness()
                || (due == awaited && !hasReceipts())
                || alarmsRefuted < alarmsLeftToHead
                || (reliesOnOwnNode() && !witnesses.chosen().isEmpty() && !lacksOne());
    }

    /** A takeover would then wait for this node in vain, so the head names other witnesses as soon as there are any. */
    private boolean reliesOnOwnNode() {
        Head.Testimony testimony = stored.testimony();
        return testimony != null && testimony.reliable().contains(Keys.nodeOf(writer));
    }

    private boolean hasWitness() {
        return stored.hasWitnessOf(awaited) && sent.hasWitnessOf(awaited);
    }

    private boolean hasReceipts() {
        return confirmed.keySet().stream().allMatch(witness -> hasConfirmed(witness, awaited) || isExcused(witness));
    }

    private boolean hasConfirmed(String witness, long slots) {
        return confirmed.getOrDefault(witness, 0L) >= slots;
    }

    private boolean isExcused(String witness) {
        return stored.doubted().contains(witness) && sent.doubted().contains(witness);
    }

    /** What the head that is about to be sent must say. */
    public Head.@Nullable Testimony propose() {
        alarmsAtHead = alarms;
        headSentAt = Moment.now(fibers);
        List<String> reliable = confirmed.keySet().stream()
                .filter(witness ->
                        hasConfirmed(witness, due) && witnesses.chosen().contains(witness))
                .toList();
        List<String> doubted = confirmed.keySet().stream()
                .filter(witness -> !reliable.contains(witness))
                .toList();
        // A node that is alone names itself, or it would write a head for every slot.
        List<String> named = witnesses.chosen().isEmpty() ? List.of(Keys.nodeOf(writer)) : reliable;
        sent = doubted.isEmpty() ? Stance.NO_DOUBT : new Stance(doubted, new Head.Testimony(told, named));
        return sent.testimony();
    }

    public void onHeadStored() {
        stored = sent;
        onUnsealed(alarmsAtHead, headSentAt);
    }

    public void end() {
        ended = true;
        changes.announce();
    }
}
