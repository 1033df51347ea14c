package io.sluice.region;

import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.id.Ancestry;
import io.sluice.id.CheckpointId;
import io.sluice.shard.Imported;
import org.jspecify.annotations.Nullable;

/** Tells whether a shard of the leader goes on from what its follower has. A higher number alone does not show that. */
final class Descent {
    private static final String WAY_OUT =
            ". This index keeps what it has. Promote it by force, or delete it and follow anew";

    private Descent() {}

    static String wentBack(String what) {
        return "the leader has lost a state of " + what
                + " that this region has, as when its bucket is put back from a backup" + WAY_OUT;
    }

    /**
     * Why it does not, or null.
     *
     * @param owner the leader's record, read after that checkpoint was imported
     */
    static @Nullable String forkOf(int shard, Imported imported, Owner owner) {
        if (!imported.hasOrigin() || owner.isTombstone()) return null;
        if (lacks(owner, imported.origin(), imported.originAuthor())) return wentBack("shard " + shard);
        Ancestry.Mark mark = new Ancestry.Mark(imported.origin().number(), imported.originAuthor());
        return owner.ancestry().hasForgotten(mark)
                ? "shard " + shard + " of the leader has had over " + Ancestry.AUTHORS_KEPT
                        + " primaries since this region last saw it, so it may have gone back meanwhile" + WAY_OUT
                : null;
    }

    /** Whether the record shows that its shard's history does not have that checkpoint. */
    static boolean lacks(Owner owner, CheckpointId checkpoint, long author) {
        // Terms from below feature level 4 have no author, and only their numbers can show a fork.
        Pointer base = owner.base().checkpoint();
        return owner.term() < checkpoint.term()
                || (owner.term() > checkpoint.term() && (base == null || checkpoint.isAfter(base.id())))
                || owner.ancestry().contradicts(new Ancestry.Mark(checkpoint.number(), author));
    }
}
