package io.sluice.membership;

import io.sluice.cluster.Registration;
import io.sluice.format.Roll;
import io.sluice.runtime.SafetyTimes;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The roll's entries, as a controller wants them. A name that has changed hands is <i>contested</i> until the last process that had
 * it can no longer be serving. A dropped name stays, with no process, for as long. {@code model/names.pml} checks the rules.
 */
final class Entries {
    private final SortedMap<String, Roll.Entry> byName = new TreeMap<>();

    /** By name, the change that last gave it another process. */
    private final Map<String, Long> changedIn = new HashMap<>();

    private final Map<String, Long> contestEndsAt = new HashMap<>();
    /** The names whose process goes by the stored entry of its predecessor in the same folder. */
    private final Set<String> inherited = new HashSet<>();

    private long changes;
    private long storedChanges;

    /** Of a roll that is stored. */
    Entries(Roll roll) {
        roll.entries().forEach(entry -> byName.put(entry.name(), entry));
    }

    List<Roll.Entry> list() {
        return List.copyOf(byName.values());
    }

    Collection<Roll.Entry> all() {
        return byName.values();
    }

    Roll.@Nullable Entry get(String name) {
        return byName.get(name);
    }

    /** A running total. */
    long changes() {
        return changes;
    }

    /** For a change to the rest of the roll. Returns the new total. */
    long noteChange() {
        return ++changes;
    }

    boolean isStored(long change) {
        return storedChanges >= change;
    }

    void onStored(long change) {
        storedChanges = change;
    }

    boolean has(Registration process) {
        Roll.Entry entry = byName.get(process.name());
        return entry != null && entry.incarnation() == process.incarnation();
    }

    /** Whether the roll in the bucket has it, and will keep it. */
    boolean hasStored(Registration process) {
        return has(process)
                && (inherited.contains(process.name()) || isStored(changedIn.getOrDefault(process.name(), 0L)));
    }

    /** Not in a contest, since a write that is in doubt may have given the name to a third process. */
    void letInherit(Registration process) {
        Roll.Entry entry = byName.get(process.name());
        if (entry != null && has(process) && !entry.contested()) inherited.add(process.name());
    }

    void admit(Registration process, int highestLevel) {
        if (has(process)) {
            setAlive(process.name(), true);
            return;
        }
        Roll.Entry before = byName.get(process.name());
        boolean contested = before != null && (before.contested() || !process.isOrSucceeds(before));
        hand(new Roll.Entry(
                process.name(), process.transportAddress(), true, process.incarnation(), contested, highestLevel));
    }

    void setAlive(String name, boolean alive) {
        Roll.Entry entry = byName.get(name);
        if (entry == null || entry.alive() == alive) return;
        byName.put(name, entry.with(alive, entry.contested()));
        changes++;
    }

    void drop(String name) {
        if (byName.containsKey(name)) hand(new Roll.Entry(name, "", false, 0, true, 0));
    }

    /** Call it often, but only once no earlier controller can vouch. */
    void endScoreStates(long now) {
        for (Roll.Entry entry : byName.values().stream()
                .filter(it -> it.contested() || it.incarnation() == 0)
                .toList()) {
            if (!isStored(changedIn.getOrDefault(entry.name(), 0L))) continue;
            if (now
                    < contestEndsAt.computeIfAbsent(
                            entry.name(), _ -> now + SafetyTimes.outlasting(SafetyTimes.NAME_LEASE))) continue;
            contestEndsAt.remove(entry.name());
            changedIn.remove(entry.name());
            if (entry.incarnation() == 0) byName.remove(entry.name());
            else byName.put(entry.name(), entry.with(entry.alive(), false));
            changes++;
        }
    }

    /** The members, present or absent, that cannot work at that feature level. */
    List<String> lacking(int level) {
        return byName.values().stream()
                .filter(entry -> entry.incarnation() != 0 && entry.highestLevel() < level)
                .map(Roll.Entry::name)
                .toList();
    }

    private void hand(Roll.Entry entry) {
        byName.put(entry.name(), entry);
        changedIn.put(entry.name(), ++changes);
        inherited.remove(entry.name());
        contestEndsAt.remove(entry.name());
    }
}
