package io.sluice.probe;

import io.sluice.blob.BlobStore.Body;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import org.jspecify.annotations.Nullable;

/**
 * What racing both kinds of condition on one new key showed.
 *
 * @param flaw null if none was seen
 * @param rivals how many creations had the chance to be a second winner
 */
record Atomicity(@Nullable String flaw, int rivals) {
    static Atomicity test(Fibers fibers, Requests requests, String key, int creators, int replacers) {
        Moment start = Moment.now(fibers);
        Race created = Race.run(fibers, requests, key, Condition.ABSENT, creators);
        if (created.winners().isEmpty()) return new Atomicity(null, 0);
        String flaw = flawIn(created, "If-None-Match");
        if (flaw == null && replacers > 0) {
            Condition unchanged = new Condition.Matches(created.winners().getFirst());
            flaw = flawIn(Race.run(fibers, requests, key, unchanged, replacers), "If-Match");
        }
        return ProbeKeys.mayBeSwept(start) ? new Atomicity(null, 0) : new Atomicity(flaw, created.judged() - 1);
    }

    /** The flaw of a store that tests a condition before it has the body, and not again. That takes no luck in timing. */
    static @Nullable String testSlowly(Fibers fibers, Requests requests, String key) {
        Moment start = Moment.now(fibers);
        Race race = Race.runSlowly(fibers, requests, key);
        return ProbeKeys.mayBeSwept(start) ? null : flawIn(race, "If-None-Match");
    }

    /** Makes the nodes that start from now on race longer, until one of them passes. */
    static void noteFailure(Requests requests) {
        requests.putWhole(Keys.FAILED_RACE, Body.of(new byte[1]));
    }

    private static @Nullable String flawIn(Race race, String header) {
        if (race.winners().size() < 2) return null;
        return "the blob store's conditional writes are not atomic: "
                + race.winners().size() + " PUTs with " + header
                + " raced for one key and all won, as happens on MinIO with more than one pool. Acknowledged writes could be lost";
    }
}
