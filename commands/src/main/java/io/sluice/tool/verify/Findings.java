package io.sluice.tool.verify;

import io.sluice.binary.CorruptDataException;
import io.sluice.catalog.Definition;
import io.sluice.catalog.RecordStart;
import io.sluice.format.LogSlot;
import io.sluice.format.StoredFile;
import io.sluice.id.ShardId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** What a check has found. Any thread may add to it. */
final class Findings {
    private static final int MAX_LOOKS = 20;

    final Set<String> referenced = ConcurrentHashMap.newKeySet();
    /** Snapshots and indices share files, and each is read once. */
    final Set<StoredFile> sound = ConcurrentHashMap.newKeySet();

    final Set<String> soundDefinitions = ConcurrentHashMap.newKeySet();
    final Set<ShardId> withChapters = ConcurrentHashMap.newKeySet();
    /** For each index with a history, by uuid, the version of the definition that its earliest instant has. */
    final Map<String, Long> firstInHistory = new ConcurrentHashMap<>();

    final Set<String> damage = new ConcurrentSkipListSet<>();
    final Set<String> doubts = new ConcurrentSkipListSet<>();
    final LongAdder files = new LongAdder();
    final LongAdder logSlots = new LongAdder();

    private record Tenure(ShardId shard, long term) {}

    private final Map<Tenure, Set<Definition.Id>> logged = new ConcurrentHashMap<>();

    void noteDefinitionsOf(LogSlot slot) {
        for (LogSlot.Item item : slot.items()) {
            Definition.Id id =
                    RecordStart.readFrom(RecordStart.open(item.payload())).definition();
            if (RecordStart.isStored(id))
                logged.computeIfAbsent(new Tenure(item.shard(), item.term()), _ -> ConcurrentHashMap.newKeySet())
                        .add(id);
        }
    }

    /** Those that the shard's records of that term name, in the slots read so far. */
    Set<Definition.Id> definitionsLogged(ShardId shard, long term) {
        return logged.getOrDefault(new Tenure(shard, term), Set.of());
    }

    /**
     * A running cluster may delete an object between the read that names it and the read that wants it. So a problem is
     * damage only if a second look, which starts again from the head, meets it too.
     */
    void confirm(String subject, Consumer<Set<String>> look) {
        Set<String> earlier = Set.of();
        for (int looks = 0; looks < MAX_LOOKS; looks++) {
            Set<String> problems = new HashSet<>();
            note(problems, () -> look.accept(problems));
            List<String> lasting = problems.stream().filter(earlier::contains).toList();
            lasting.forEach(problem -> damage.add(subject + ": " + problem));
            if (problems.isEmpty() || !lasting.isEmpty()) return;
            earlier = problems;
        }
        damage.add(subject + ": each of " + MAX_LOOKS + " looks met another problem, lastly " + earlier);
    }

    /** Runs one step, whose failure need not end the look. */
    static void note(Set<String> problems, Runnable step) {
        try {
            step.run();
        } catch (CorruptDataException e) {
            problems.add(String.valueOf(e.getMessage()));
        }
    }
}
