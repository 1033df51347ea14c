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
        CheckpointId origin = imported.origin();
        Ancestry.Mark mark = new Ancestry.Mark(origin.number(), imported.originAuthor());
        // Terms from below feature level 4 have no author, and only their numbers can show a fork.
        Pointer base = owner.base().checkpoint();
        boolean isBehind = owner.term() < origin.term()
                || (owner.term() > origin.term() && (base == null || origin.isAfter(base.id())));
        if (isBehind || owner.ancestry().contradicts(mark)) return wentBack("shard " + shard);
        return owner.ancestry().hasForgotten(mark)
                ? "shard " + shard + " of the leader has had over " + Ancestry.AUTHORS_KEPT
                        + " primaries since this region last saw it, so it may have gone back meanwhile" + WAY_OUT
                : null;
    }
}
