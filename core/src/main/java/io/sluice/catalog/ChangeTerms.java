package io.sluice.catalog;

import io.sluice.error.SluiceException;
import io.sluice.runtime.Deadline;

/**
 * How a change to the catalog is stored.
 *
 * @param deadline no PUT with the change leaves after it
 * @param settlesDoubt whether the catalog is written even if the change is in place already. Any node may have a PUT on its way that it has
 *     given up. Only a write makes that one's condition fail, so that it cannot undo what a client is about to be told.
 * @param mirrors whether it brings the leader's catalog, and so may change a follower's aliases
 */
public record ChangeTerms(Deadline deadline, boolean settlesDoubt, ChangeAuthor author, boolean mirrors) {
    /** For the cluster's own work. */
    public static final ChangeTerms NONE = onTheWay(Deadline.NONE);

    /** For a change that a client asked for. */
    public static ChangeTerms asked(Deadline deadline) {
        return new ChangeTerms(deadline, true, ChangeAuthor.CLUSTER, false);
    }

    /** For one that a write needs first, such as a new field. */
    public static ChangeTerms onTheWay(Deadline deadline) {
        return new ChangeTerms(deadline, false, ChangeAuthor.CLUSTER, false);
    }

    public ChangeTerms by(ChangeAuthor sender) {
        return new ChangeTerms(deadline, settlesDoubt, sender, mirrors);
    }

    public ChangeTerms mirroring() {
        return new ChangeTerms(deadline, settlesDoubt, author, true);
    }

    void requireInTime() {
        deadline.requireTimeLeft();
    }

    /** Whether a refusal tells its client that things are already as it wants them. */
    public static boolean findsItDone(Throwable failure) {
        return failure instanceof SluiceException refusal
                && (refusal.status() == 404 || refusal instanceof AlreadyExistsException);
    }
}
