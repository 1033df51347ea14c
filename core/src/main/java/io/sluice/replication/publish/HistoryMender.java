package io.sluice.replication.publish;

import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.history.ConfirmedRead;
import io.sluice.history.HistoryEntry;
import io.sluice.history.HistoryEntry.Chapter;
import io.sluice.history.HistoryEntry.Gap;
import io.sluice.history.HistoryEntry.Unread;
import io.sluice.history.HistoryEntry.Waypoint;
import io.sluice.history.HistoryManifest;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Joins the parts of a history that damage has parted, by the numbers of their records. For fibers only. */
final class HistoryMender {
    private static final Comparator<String> AS_WRITTEN = Comparator.comparing(
            key -> Objects.requireNonNull(Keys.parseSegmentKey(key)),
            Comparator.comparingLong(Keys.SegmentKey::term).thenComparingLong(Keys.SegmentKey::number));

    private final NodeContext node;
    private final Requests requests;
    private final ShardId shard;
    private final ChapterWriter chapters;
    private final Set<HistoryEntry> realGaps = new HashSet<>();

    HistoryMender(NodeContext node, Requests requests, ShardId shard, ChapterWriter chapters) {
        this.node = node;
        this.requests = requests;
        this.shard = shard;
        this.chapters = chapters;
    }

    /** A writer's shards share its log, so a slot that is lost may have had no record of this one. */
    List<HistoryEntry> withoutEmptyGaps(List<HistoryEntry> entries) {
        List<HistoryEntry> kept = new ArrayList<>(entries);
        List<HistoryEntry> gaps = new ArrayList<>();
        Chapter before = null;
        for (HistoryEntry entry : entries) {
            if (entry instanceof Gap gap && !gap.isOfList()) gaps.add(entry);
            if (!(entry instanceof Chapter after)) continue;
            if (before != null && !realGaps.containsAll(gaps)) {
                if (follows(recordsOf(after.key()), recordsOf(before.key()))) kept.removeAll(gaps);
                else realGaps.addAll(gaps);
            }
            gaps.clear();
            before = after;
        }
        return kept;
    }

    private boolean follows(List<LogSlot.Item> after, List<LogSlot.Item> before) {
        return !after.isEmpty() && !before.isEmpty() && numberOf(after.getFirst()) == numberOf(before.getLast()) + 1;
    }

    /**
     * Whether the list's term stored records that neither it nor the rest of the log has, so that it had a later version. A chapter alone
     * does not show that, since it may have expired, or its writer may have died before it could list it.
     */
    boolean missesRecords(HistoryManifest list, List<Unread> leftInLog) {
        String lastListed =
                list.each(Chapter.class).map(Chapter::key).reduce(Keys.chapter(shard, 0, 0), (_, next) -> next);
        long begins = list.each(Waypoint.class)
                .mapToLong(Waypoint::atMillis)
                .findFirst()
                .orElse(0);
        Predicate<LogSlot.Item> isOwn = record -> record.shard().equals(shard) && record.term() == list.term();
        return unlisted(lastListed, list.term()).stream()
                .flatMap(key -> recordsOf(key).stream())
                .filter(isOwn.and(record -> record.stampMillis() > begins))
                .findFirst()
                .filter(unlisted -> leftInLog.stream()
                        .flatMap(unread -> recordsIn(unread.log()))
                        .filter(isOwn)
                        .limit(1)
                        .allMatch(logged -> numberOf(logged) > numberOf(unlisted)))
                .isPresent();
    }

    private Stream<LogSlot.Item> recordsIn(Owner.LogRange log) {
        return LongStream.range(log.from(), log.to())
                .boxed()
                .flatMap(slot -> recordsOf(Keys.log(log.writer(), slot)).stream());
    }

    /**
     * The entries of a list that was lost and is back, and then those of the one that went on without it. That one begins with what was
     * left of the log, which may repeat records.
     *
     * @param lostTerm the last that had published when the list was lost
     * @param gap where the later list stands in for it
     */
    List<HistoryEntry> joined(HistoryManifest found, long lostTerm, HistoryManifest later, int gap) {
        List<HistoryEntry> entries = new ArrayList<>();
        // It has all that an outdated list had, unless it began without that one.
        if (found.entries().getFirst() instanceof Gap)
            entries.addAll(later.entries().subList(0, gap));
        String lastChapter = Keys.chapter(shard, 0, 0);
        for (HistoryEntry entry : found.entries()) {
            if (entry instanceof Chapter chapter) lastChapter = chapter.key();
            if (!(entry instanceof Unread unread)) entries.add(entry);
            else if (unread.term() != lostTerm) entries.add(unread.asGap());
        }
        Seam seam = new Seam(entries, lostTerm, recordsOf(lastChapter));
        unlisted(lastChapter, lostTerm).forEach(seam::add);
        List<HistoryEntry> rest =
                later.entries().subList(gap + 1, later.entries().size());
        for (; !(rest.getFirst() instanceof Waypoint); rest = rest.subList(1, rest.size())) {
            if (rest.getFirst() instanceof Chapter chapter) seam.add(chapter.key());
            else entries.add(rest.getFirst());
        }
        entries.addAll(rest);
        return entries;
    }

    /**
     * That term's chapters after the list's last, since what was put back may not be the list's last version. A listing of the bucket may
     * lack the newest, so those are asked for by their numbers.
     */
    private List<String> unlisted(String lastListed, long ofTerm) {
        List<String> keys = new ArrayList<>(requests.list(Keys.chapters(shard) + ofTerm + "-"));
        keys.removeIf(key -> Keys.parseSegmentKey(key) == null || AS_WRITTEN.compare(key, lastListed) <= 0);
        keys.sort(AS_WRITTEN);
        Keys.SegmentKey last =
                Objects.requireNonNull(Keys.parseSegmentKey(keys.isEmpty() ? lastListed : keys.getLast()));
        if (last.term() > ofTerm) return keys;
        for (long next = last.term() == ofTerm ? last.number() + 1 : 0;
                requests.getStart(Keys.chapter(shard, ofTerm, next), 1) != null;
                next++) keys.add(Keys.chapter(shard, ofTerm, next));
        return keys;
    }

    /** Adds one term's records to the entries, each only once. */
    private final class Seam {
        private final List<HistoryEntry> entries;
        private final long term;
        private long lastNumber;

        Seam(List<HistoryEntry> entries, long term, List<LogSlot.Item> before) {
            this.entries = entries;
            this.term = term;
            this.lastNumber = before.isEmpty() ? 0 : numberOf(before.getLast());
        }

        void add(String chapter) {
            List<LogSlot.Item> records = recordsOf(chapter);
            if (records.isEmpty()) entries.add(new Gap(chapter));
            List<LogSlot.Item> fresh = records.stream()
                    .filter(record -> record.term() == term)
                    .dropWhile(record -> numberOf(record) <= lastNumber)
                    .toList();
            entries.addAll(chapters.store(fresh));
            if (!fresh.isEmpty()) lastNumber = numberOf(fresh.getLast());
        }
    }

    /** None if the chapter or slot is damaged or missing. */
    private List<LogSlot.Item> recordsOf(String key) {
        LogSlot read = ConfirmedRead.of(node.fibers(), requests, key, LogSlot.decoderAt(key))
                .value();
        return read == null ? List.of() : read.items();
    }

    private long numberOf(LogSlot.Item record) {
        return node.fibers().call(() -> node.host().gistOf(record.payload()).number());
    }
}
