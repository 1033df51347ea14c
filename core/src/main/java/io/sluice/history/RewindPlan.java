package io.sluice.history;

import io.sluice.format.LogSlot;
import io.sluice.history.HistoryEntry.Chapter;
import io.sluice.history.HistoryEntry.Waypoint;
import io.sluice.schema.Tag;
import io.sluice.shard.HistoryContext.MappingId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How to make a shard as it was at an instant. That means its writes in the order in which they were applied, up to the first that is
 * stamped later. So it is a state that the shard has had.
 */
public sealed interface RewindPlan {
    /**
     * Open the waypoint, and replay the chapters, the last up to its first record that is stamped after {@code untilMillis}.
     *
     * @param mappings the definitions that this needs
     * @param clockWentBack the stamps pass the instant more than once
     */
    @Tag(1)
    record Found(
            Waypoint start, List<String> chapters, long untilMillis, List<MappingId> mappings, boolean clockWentBack)
            implements RewindPlan {
        public boolean cutsAChapter() {
            return untilMillis != Long.MAX_VALUE;
        }

        /** The same plan, given the records of the chapter that it cuts. */
        public Found endingIn(List<LogSlot.Item> records) {
            boolean leavesOneOut = records.stream()
                    .dropWhile(record -> record.stampMillis() <= untilMillis)
                    .anyMatch(record -> record.stampMillis() <= untilMillis);
            return new Found(start, chapters, untilMillis, mappings, clockWentBack || leavesOneOut);
        }
    }

    @Tag(0)
    record Lacking(String reason) implements RewindPlan {}

    /** The history has no {@link HistoryEntry.Unread}. */
    static RewindPlan to(long instantMillis, HistoryManifest history) {
        List<HistoryEntry> entries = fromFirstWaypointBy(instantMillis, history.entries());
        Waypoint start = null;
        List<Chapter> chapters = new ArrayList<>();
        String lack = "its history begins at "
                + Instant.ofEpochMilli(
                        history.each(Waypoint.class).findFirst().orElseThrow().atMillis());
        int cut = cutAt(instantMillis, entries);
        for (HistoryEntry entry : entries.subList(0, cut)) {
            switch (entry) {
                case Waypoint point -> {
                    if (point.atMillis() > instantMillis && !point.opensTerm()) continue;
                    start = point;
                    chapters.clear();
                }
                case Chapter chapter -> chapters.add(chapter);
                case HistoryEntry.Gap gap -> {
                    start = null;
                    lack = "its history has a gap there, since " + gap.slotKey() + " was damaged or missing";
                }
                case HistoryEntry.Unread _ -> throw new IllegalStateException("the history is not complete");
            }
        }
        if (start == null) return new Lacking(lack);
        List<HistoryEntry.MappingUse> named = new ArrayList<>();
        chapters.forEach(chapter -> named.addAll(chapter.mappings()));
        long until = Long.MAX_VALUE;
        if (cut < entries.size()
                && entries.get(cut) instanceof Chapter partly
                && partly.firstMillis() <= instantMillis) {
            chapters.add(partly);
            partly.mappings().stream()
                    .filter(use -> use.fromMillis() <= instantMillis)
                    .forEach(named::add);
            until = instantMillis;
        }
        // The first chapter may begin with records that the waypoint has, and cleanup keeps no definition for those.
        long oldestMapping = start.oldestMapping();
        named.removeIf(use -> use.mapping().version() < oldestMapping);
        return new Found(
                start,
                chapters.stream().map(Chapter::key).toList(),
                until,
                Stream.concat(Stream.of(start.mapping()), named.stream().map(HistoryEntry.MappingUse::mapping))
                        .distinct()
                        .toList(),
                history.each(Waypoint.class).findFirst().orElseThrow().atMillis() > instantMillis
                        || entries.stream().limit(cut).anyMatch(earlier -> passes(earlier, instantMillis))
                        || entries.stream()
                                .skip(cut + 1L)
                                .anyMatch(later ->
                                        later instanceof Chapter chapter && chapter.firstMillis() <= instantMillis));
    }

    /** A history may have begun under a clock that was ahead. */
    private static List<HistoryEntry> fromFirstWaypointBy(long instantMillis, List<HistoryEntry> entries) {
        return entries.stream()
                .dropWhile(entry -> !(entry instanceof Waypoint point && point.atMillis() <= instantMillis))
                .toList();
    }

    /**
     * The place of the entry in which the stamps pass the instant. A clock that was a day ahead for a moment must not hide the rest of
     * that day, so of several it is the one with the fewest entries on the wrong side. Up to a minute's error, that is the first.
     */
    private static int cutAt(long instantMillis, List<HistoryEntry> entries) {
        int best = entries.size();
        int fewestWrong = Integer.MAX_VALUE;
        // Only the differences between these counts matter.
        int wrong = 0;
        for (int place = 0; place < entries.size(); place++) {
            if (passes(entries.get(place), instantMillis)) {
                if (wrong < fewestWrong) best = place;
                fewestWrong = Math.min(fewestWrong, wrong++);
            } else if (entries.get(place) instanceof Chapter chapter
                    && chapter.lastMillis() < instantMillis - WriteSeries.MINUTE_MILLIS) {
                wrong--;
            }
        }
        return wrong < fewestWrong ? entries.size() : best;
    }

    private static boolean passes(HistoryEntry entry, long instantMillis) {
        return entry instanceof Chapter chapter
                ? chapter.lastMillis() > instantMillis
                : entry instanceof Waypoint point && point.opensTerm() && point.atMillis() > instantMillis;
    }
}
