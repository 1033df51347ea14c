package io.sluice.roll;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What one node remembers of the roll's keys between its reads. For fibers only. */
final class SeenKeys {
    private final Set<String> found = new HashSet<>();
    private final Map<String, Long> fences = new HashMap<>();

    /** One of those that is missing has been lost. */
    boolean existed(String key) {
        return found.contains(key);
    }

    void onFound(String key) {
        found.add(key);
    }

    void onWhole(String key) {
        fences.remove(key);
    }

    /** The first that was proposed since the key was last whole. A new one for each try at its repair would end every round. */
    long fenceFor(String key, long proposed) {
        return fences.computeIfAbsent(key, _ -> proposed);
    }
}
