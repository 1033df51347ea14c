package io.sluice.membership;

import io.sluice.blob.RequestBudget;
import io.sluice.cluster.Registration;
import io.sluice.format.Orders;
import io.sluice.format.Roll;
import io.sluice.roll.StoredRoll;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.runtime.SafetyTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps the roll as its controller wants it, and finds out when that has a successor. */
final class RollUpdater {
    /** A cluster that starts has news all the time. */
    private static final long WRITE_GAP_MILLIS = 100;

    private static final long RETRY_MILLIS = 250;
    /** After so long it does without a read or a write, where it can. */
    private static final long OVERDUE_MILLIS = 3_000;

    final Entries entries;

    private final MemberContext node;
    private final BooleanSupplier inOffice;
    private final Runnable onStored;
    private final Changes changes;

    /** The last one that is known to be stored, and then those that may have replaced it. */
    private final List<Roll> possible = new ArrayList<>();

    /** What the keys held after its last read or write. */
    private StoredRoll.@Nullable Found known;

    private CompletableFuture<Void> overdueRead = CompletableFuture.completedFuture(null);
    private Orders orders;
    private Roll.Office office;
    private Moment leasedAt;
    private boolean deposed;
    private boolean cloned;
    private long watchesUntil;
    private long writtenAt;
    private long writingSince = Long.MAX_VALUE;

    /** The last change that was noted only to renew the lease. */
    private long renewal = -1;

    RollUpdater(MemberContext node, Candidacy.Victory victory, BooleanSupplier inOffice, Runnable onStored) {
        this.node = node;
        this.inOffice = inOffice;
        this.onStored = onStored;
        this.changes = new Changes(node.fibers());
        this.entries = new Entries(victory.roll());
        this.orders = victory.roll().orders();
        this.office = victory.roll().office();
        this.leasedAt = victory.at();
        this.writtenAt = node.now();
        possible.add(victory.roll());
    }

    void start() {
        node.fibers().start(this::write);
        node.fibers().start(this::check);
    }

    Roll stored() {
        return possible.getFirst();
    }

    /** Any of these may be the one that a successor finds. */
    List<Roll> possible() {
        return possible;
    }

    boolean isDeposed() {
        return deposed;
    }

    /** Whether it was deposed by a process with its own lock, or by a copy of itself, which can only be on a clone of its machine. */
    boolean wasCloned() {
        return cloned;
    }

    boolean holdsLease() {
        return !deposed && leasedAt.ageMillis() < SafetyTimes.ROLL_LEASE;
    }

    /** For how long a read or a write has been overdue. */
    long failingMillis() {
        return Math.max(
                leasedAt.ageMillis() - MembershipTimes.ROLL_CHECK_EVERY,
                node.now() - Math.min(node.now(), writingSince));
    }

    /**
     * While the store takes no writes, a restarted process goes by its predecessor's entry. That entry already keeps every other
     * process from the name, and the level from rising past this one's.
     */
    void letInheritIfOverdue(HeartbeatResponse response) {
        if (node.now() - OVERDUE_MILLIS < writingSince || entries.hasStored(response.process())) return;
        Registration process = response.process();
        Roll.Entry entry = stored().entry(process.name());
        if (entry != null && response.speaksFor(entry) && response.highestLevel() >= entry.highestLevel())
            entries.letInherit(process);
    }

    /** The feature level that it wants, which may not be stored yet. */
    int level() {
        return office.level();
    }

    void setLevel(int level) {
        setOffice(new Roll.Office(node.name(), office.rivalled(), level));
    }

    /** No earlier controller can vouch any more. */
    void onAlone() {
        setOffice(new Roll.Office(node.name(), false, office.level()));
    }

    private void setOffice(Roll.Office next) {
        if (!next.equals(office)) entries.noteChange();
        office = next;
    }

    void setOrders(Orders next) {
        if (!next.equals(orders)) entries.noteChange();
        orders = next;
    }

    boolean hasStoredOrders() {
        return stored().orders().equals(orders);
    }

    /**
     * Half the nodes have been counted out. If they are only cut off, they elect another within seconds, and until this one knows, the two
     * take the shards from each other.
     */
    void watchForSuccessor() {
        boolean watching = node.now() < watchesUntil;
        watchesUntil = node.now() + MembershipTimes.ROLL_CHECK_EVERY;
        if (watching) return;
        node.fibers().start(() -> {
            while (node.now() < watchesUntil && inOffice.getAsBoolean()) {
                node.fibers().sleep(RETRY_MILLIS);
                if (!node.bucket().budget().underPressure()) {
                    var _ = readInTime();
                }
            }
        });
    }

    /** Call it after changes. */
    void flush() {
        if (!entries.isStored(entries.changes()) || !inOffice.getAsBoolean()) changes.announce();
    }

    /** Writes the roll even if nothing has changed, which shows that this is still the controller. False if that takes too long. */
    boolean commit(long millis) {
        long change = entries.noteChange();
        changes.announce();
        changes.await(() -> entries.isStored(change) || !inOffice.getAsBoolean(), millis);
        return entries.isStored(change);
    }

    private void write() {
        while (changes.await(() -> !entries.isStored(entries.changes()) || !inOffice.getAsBoolean(), Fibers.FOREVER)
                && inOffice.getAsBoolean()) {
            if (isPointless()) {
                writingSince = Long.MAX_VALUE;
                node.fibers().sleep(RETRY_MILLIS);
                continue;
            }
            writingSince = Math.min(writingSince, node.now());
            var _ = readInTime();
            boolean written = !deposed && known != null && replace(known);
            node.fibers().sleep(written ? WRITE_GAP_MILLIS : RETRY_MILLIS);
        }
    }

    /** On a very slow store, a write that only stands in for a read takes longer than the lease, and makes the reads go round again. */
    private boolean isPointless() {
        return entries.changes() == renewal && node.bucket().health().isVerySlow();
    }

    private boolean replace(StoredRoll.Found found) {
        long change = entries.changes();
        Roll last = possible.getLast();
        Roll next = new Roll(last.epoch(), change, entries.list(), 0, orders, office);
        if (!next.equals(last)) possible.add(next);
        Moment sentAt = Moment.now(node.fibers());
        StoredRoll.Found written = node.replaceRoll(found, next, () -> inOffice.getAsBoolean() && !isPointless());
        if (written == null) return false;
        known = written;
        writtenAt = node.now();
        possible.retainAll(List.of(next));
        renew(sentAt);
        writingSince = Long.MAX_VALUE;
        entries.onStored(change);
        changes.announce();
        onStored.run();
        return true;
    }

    /** On a fiber of its own, since a store that takes no writes must not end the lease. Nor must one that answers no reads: a
     * conditional write shows as well that nobody else has changed the roll. */
    private void check() {
        while (inOffice.getAsBoolean()) {
            long wait = checkGapMillis() - leasedAt.ageMillis();
            if (wait <= 0 && (!readInTime() || isWriteDue())) {
                if (entries.isStored(entries.changes())) renewal = entries.noteChange();
                flush();
            }
            node.fibers().sleep(Math.max(wait, RETRY_MILLIS));
        }
    }

    private long checkGapMillis() {
        return watchesForClones() ? MembershipTimes.LONE_ROLL_CHECK_EVERY : MembershipTimes.ROLL_CHECK_EVERY;
    }

    /** Under a low cap, the copies' proofs need those requests more. */
    private boolean watchesForClones() {
        RequestBudget budget = node.bucket().budget();
        return stored().processes().size() == 1 && !budget.underPressure() && !budget.wasRefusedLately();
    }

    private boolean isWriteDue() {
        return watchesForClones() && node.now() - writtenAt >= MembershipTimes.LONE_ROLL_WRITE_EVERY;
    }

    private boolean readInTime() {
        if (!overdueRead.isDone()) return false;
        CompletableFuture<Void> read = node.fibers().run(this::read);
        while (!node.fibers().waitFor(read, OVERDUE_MILLIS)) {
            // Under throttling, or on a very slow store, a write would be no quicker, and takes more requests.
            if (node.bucket().budget().wasRefusedLately()
                    || node.bucket().health().isVerySlow()) continue;
            overdueRead = read;
            return false;
        }
        return true;
    }

    private void read() {
        StoredRoll.Found found = node.readRoll();
        if (found == null) return;
        Roll roll = found.roll();
        if (roll == null
                || roll.epoch() != stored().epoch()
                || !roll.office().controller().equals(node.name())) {
            deposed = true;
            cloned = roll != null && roll.epoch() > stored().epoch() && isOnAClone(roll.entry(node.name()));
            return;
        }
        if (isByACopy(roll)) {
            deposed = true;
            cloned = true;
            return;
        }
        known = found;
        // The maker of a mark waits out only the leases from before it.
        if (roll.challenge() == 0) renew(found.at());
        else writeAgain();
    }

    /** Only this process counts the versions of its epoch, so it has sent each one that is above the last that it knows. */
    private boolean isByACopy(Roll roll) {
        return roll.version() > stored().version()
                && possible.stream().noneMatch(sent -> sent.version() == roll.version());
    }

    private boolean isOnAClone(Roll.@Nullable Entry namesake) {
        return namesake != null
                && namesake.incarnation() != node.self().incarnation()
                && node.self().hasLockOf(namesake);
    }

    private void writeAgain() {
        renewal = -1;
        if (entries.isStored(entries.changes())) entries.noteChange();
        flush();
    }

    private void renew(Moment at) {
        if (at.millis() > leasedAt.millis()) leasedAt = at;
    }
}
