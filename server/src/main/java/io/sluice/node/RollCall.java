package io.sluice.node;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.cluster.Stamp;
import io.sluice.control.Attendance;
import io.sluice.format.Orders;
import io.sluice.format.Roll;
import io.sluice.format.Stored;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link Roll} in the bucket. A controller keeps it, and a node that hears from none consults it. For fibers only. */
final class RollCall {
    private static final long LOOK_MILLIS = 100;
    private static final long READ_MILLIS = 1_000;
    private static final long CHECK_MILLIS = 5_000;
    private static final long PATIENCE_MILLIS = 30_000;

    /** A controller that runs has checked the roll and put it back by then. */
    private static final long CHALLENGE_MILLIS = CHECK_MILLIS + 3_000;

    /** Its nodes have registered again by then, if this node's coordinator is theirs and has just restarted. */
    private static final long REGISTER_MILLIS = 15_000;

    /** Once or twice, a late write of a cluster that has died may undo a challenge. */
    private static final int ANSWERS_NEEDED = 3;

    private final Fibers fibers;
    private final Bucket bucket;
    private final Incumbent incumbent;
    private volatile Stamp storedLayout = Stamp.NONE;
    private volatile Orders lastClustersOrders = Orders.NONE;

    RollCall(Fibers fibers, Bucket bucket) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.incumbent = new Incumbent(fibers);
    }

    Fibers fibers() {
        return fibers;
    }

    Incumbent incumbent() {
        return incumbent;
    }

    /** The newest layout whose members and orders {@link #keep} has stored. Any thread may ask. */
    Stamp storedLayout() {
        return storedLayout;
    }

    /** Those that {@link #rivals} found. Any thread may ask. */
    Orders lastClustersOrders() {
        return lastClustersOrders;
    }

    /** Stores each change of the members or orders while this node is the controller, and undoes what anybody else writes. The roll beats while
     * the coordinator may elect another, and for the rest of a term in which a stranger has replaced it. */
    void keep(Supplier<@Nullable Attendance> office) {
        Roll stored = null;
        long checkedAt = 0;
        long contestedEpoch = 0;
        // The last beat of a predecessor may land after this controller's first write, so the first check comes soon.
        long checkedEpoch = 0;
        while (true) {
            fibers.sleep(LOOK_MILLIS);
            Attendance attendance = office.get();
            if (attendance == null) continue;
            boolean beats = !attendance.elected() || attendance.layout().epoch() == contestedEpoch;
            Roll due = rollOf(attendance, beats ? fibers.random().nextLong() | 1 : 0);
            try {
                if (stored != null
                        && stored.epoch() == due.epoch()
                        && stored.entries().equals(due.entries())
                        && stored.orders().equals(due.orders())
                        && (stored.beat() != 0) == beats) {
                    storedLayout = Stamp.of(attendance.layout());
                    boolean calm = attendance.unrivalled() && !beats && checkedEpoch == due.epoch();
                    if (fibers.millis() - checkedAt < (calm ? CHECK_MILLIS : READ_MILLIS)) continue;
                    checkedAt = fibers.millis();
                    checkedEpoch = due.epoch();
                    Stored<Roll> found = read();
                    if (found == null || beats || !found.value().equals(stored)) stored = null;
                    if (found != null
                            && found.value().beat() == 0
                            && Incumbent.isForeign(found.value(), due.epoch(), attendance.incarnations()))
                        contestedEpoch = due.epoch();
                } else {
                    stored = null;
                    requests().putWhole(Roll.KEY, BlobStore.Body.of(due.encode()));
                    stored = due;
                    storedLayout = Stamp.of(attendance.layout());
                    checkedAt = fibers.millis();
                    // A cluster that starts has news all the time.
                    fibers.sleep(2 * LOOK_MILLIS);
                }
            } catch (CancellationException | BlobException _) {
                fibers.sleep(READ_MILLIS);
            }
        }
    }

    /** Reads it for a node that has joined, whenever no controller calls. It then undoes a challenge in the controller's place. */
    void consult(Standing standing) {
        while (true) {
            fibers.sleep(LOOK_MILLIS);
            if (standing.isProbed() || (standing.state() == Standing.State.JOINING && !incumbent.mayBeAtWork()))
                continue;
            Moment sentAt = Moment.now(fibers);
            try {
                Stored<Roll> found = read();
                standing.onRoll(found == null ? null : found.value(), sentAt);
                if (found != null && found.value().challenge() != 0 && standing.isLiveIn(found.value()))
                    requests().write(Roll.KEY, found.value().challenged(0).encode(), found.unchanged());
            } catch (CancellationException | BlobException _) {
                // It stays unsure.
            }
            fibers.sleep(Math.max(0, READ_MILLIS - LOOK_MILLIS - sentAt.ageMillis()));
        }
    }

    /**
     * Returns once no earlier process with this node's name can be serving. One that is cut off goes on until it reads that it is
     * replaced, or its last reading is too old.
     */
    void outlastPredecessor(Registration self) {
        for (boolean first = true; ; fibers.sleep(READ_MILLIS)) {
            try {
                Stored<Roll> found = read();
                Roll.Entry own = found == null ? null : found.value().entry(self.name());
                if (first && own == null) return;
                if (own != null && own.incarnation() == self.incarnation()) break;
                first = false;
            } catch (CancellationException | BlobException _) {
                // Nothing is published either while the store is down.
            }
        }
        fibers.sleep(Standing.NAME_KEPT_MILLIS + LOOK_MILLIS);
    }

    /**
     * The members of a cluster that runs on this bucket under another coordinator, or none. Unless this node was in the last
     * cluster here, or can see one of its nodes, that takes some seconds to rule out.
     *
     * @param usedDisk whether this node's folder has been part of this bucket's cluster
     * @param registered the nodes that this node's coordinator lists
     */
    List<Roll.Entry> rivals(Registration self, boolean usedDisk, Supplier<Map<String, Registration>> registered) {
        long challenge = fibers.random().nextLong() | 1;
        long startedAt = fibers.millis();
        long challengedAt = -1;
        int answers = 0;
        while (true) {
            try {
                Stored<Roll> found = read();
                if (found == null) return List.of();
                Roll roll = found.value();
                lastClustersOrders = roll.orders();
                Roll.Entry own = roll.entry(self.name());
                if ((usedDisk && own != null && own.address().equals(self.transportAddress()))
                        || sharesNode(roll, registered.get())) return List.of();
                if (challengedAt >= 0 && roll.challenge() == 0) {
                    answers++;
                    challengedAt = -1;
                }
                if (answers >= ANSWERS_NEEDED && fibers.millis() - startedAt >= REGISTER_MILLIS) return roll.entries();
                if (challengedAt < 0) {
                    if (requests().write(Roll.KEY, roll.challenged(challenge).encode(), found.unchanged())
                            instanceof Requests.Outcome.Won) challengedAt = fibers.millis();
                } else if (fibers.millis() - challengedAt >= CHALLENGE_MILLIS) {
                    return List.of();
                }
            } catch (CancellationException | BlobException _) {
                // It waits for a store that is down, as a start does.
            }
            fibers.sleep(READ_MILLIS / 2);
        }
    }

    private static boolean sharesNode(Roll roll, Map<String, Registration> registered) {
        return roll.entries().stream().anyMatch(entry -> {
            Registration node = registered.get(entry.name());
            return node != null && node.incarnation() == entry.incarnation();
        });
    }

    private static Roll rollOf(Attendance attendance, long beat) {
        Layout layout = attendance.layout();
        List<Roll.Entry> entries = layout.nodes().values().stream()
                .map(node -> new Roll.Entry(
                        node.name(),
                        node.transportAddress(),
                        node.alive(),
                        attendance.incarnations().getOrDefault(node.name(), 0L)))
                .toList();
        return new Roll(layout.epoch(), layout.version(), entries, 0, beat, StoredOrders.of(layout));
    }

    /** A damaged one counts as none, and the controller replaces it. */
    private @Nullable Stored<Roll> read() {
        BlobStore.Blob blob = requests().get(Roll.KEY);
        try {
            if (blob == null) return null;
            Stored<Roll> found = Stored.of(blob, Roll::decode);
            incumbent.onRoll(found.value());
            return found;
        } catch (CorruptDataException _) {
            return null;
        }
    }

    private Requests requests() {
        long deadline = fibers.millis() + PATIENCE_MILLIS;
        return bucket.requests(Priority.URGENT, () -> fibers.millis() < deadline);
    }
}
