package io.sluice.roll;

import io.sluice.format.Keys;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What one node remembers of the roll's keys between its reads. For fibers only. */
final class SeenKeys {
    /** Only a node that knows all the keys to have existed goes on to ballots this high. So any one key tells a new reader so. */
    private static final long FIRST_BALLOT_OF_ALL_KEYS = 1L << 40;

    private final Set<String> found = new HashSet<>();
    private final Map<String, Long> fences = new HashMap<>();

    /** One of those that is missing has been lost. */
    boolean existed(String key) {
        return found.contains(key);
    }

    void onFound(String key) {
        found.add(key);
    }

    boolean allExisted() {
        return found.containsAll(Keys.ROLL);
    }

    long leastBallot() {
        return allExisted() ? FIRST_BALLOT_OF_ALL_KEYS : 1;
    }

    void onWhole(String key, long promised) {
        found.addAll(promised >= FIRST_BALLOT_OF_ALL_KEYS ? Keys.ROLL : List.of(key));
        fences.remove(key);
    }

    /** The first that was proposed since the key was last whole. A new one for each try at its repair would end every round. */
    long fenceFor(String key, long proposed) {
        return fences.computeIfAbsent(key, _ -> proposed);
    }
}
