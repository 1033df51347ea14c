package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Region;
import io.sluice.id.Eras;
import io.sluice.index.ShardView;
import io.sluice.index.document.StoredDocument;
import io.sluice.json.Json;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of two regions wrote, and the promises that each copy's answers must keep. Writes to one shard are numbered by its
 * primary, so a checkpoint must show exactly the acknowledged ones up to its last, and may show any whose answer was lost.
 */
final class RegionHistory {
    /** A write is due after this, and may be lacking for as much more as the age that a copy claims. */
    private final long refreshMillis;

    private final World world;
    private final List<Write> writes = new ArrayList<>();
    private final Map<String, Long> lastSeen = new HashMap<>();

    /** The last write of each shard that a forced promotion kept, by the era that it began. */
    private final SortedMap<Long, List<Long>> cuts = new TreeMap<>();

    private long forcedAt = Long.MAX_VALUE;
    long answersChecked;

    /** One with a stamp of 0 is a delete. */
    static final class Write {
        final int shard;
        final String id;
        final long stamp;

        @Nullable
        Revision revision;

        long acknowledgedAt;
        boolean refused;

        Write(int shard, String id, long stamp) {
            this.shard = shard;
            this.id = id;
            this.stamp = stamp;
        }
    }

    RegionHistory(World world, long refreshMillis) {
        this.world = world;
        this.refreshMillis = refreshMillis;
    }

    Write begin(int shard, String id, boolean deletes) {
        writes.add(new Write(shard, id, deletes ? 0 : writes.size() + 1));
        return writes.getLast();
    }

    void onAnswer(Write write, @Nullable Outcome outcome) {
        write.refused =
                outcome instanceof Outcome.Failed failed && failed.cause().status() < 500;
        if (!(outcome instanceof Outcome.Written written)) return;
        write.revision = written.revision();
        write.acknowledgedAt = world.now();
    }

    long acknowledged() {
        return writes.stream().filter(write -> write.revision != null).count();
    }

    /** From now on the regions may differ, until the old leader follows again. */
    void onForcing() {
        forcedAt = Math.min(forcedAt, world.now());
    }

    void onPromoted(Region region) {
        Region.Promotion promotion = region.promotion();
        if (promotion.forced()) cuts.put(region.era(), promotion.lastSeqNos());
        long until = promotion.forced() ? promotion.completeAtMillis() : Long.MAX_VALUE;
        for (Write write : writes) {
            if (write.revision != null
                    && Eras.of(write.revision.term()) == region.era() - 2
                    && write.acknowledgedAt < until)
                assertThat(write.revision.seqNo())
                        .as("a write from %d, with %s", write.acknowledgedAt, promotion)
                        .isLessThanOrEqualTo(promotion.lastSeqNos().get(write.shard));
        }
    }

    /** A forced promotion's instant is by the wall clocks, which faults may set wrong. */
    void onPromotedByWrongClocks(Region region) {
        if (region.promotion().forced())
            cuts.put(region.era(), region.promotion().lastSeqNos());
        else onPromoted(region);
    }

    /** @param era of the leader whose checkpoint this is */
    void check(String copy, int shard, long era, ShardView view, long claimedAgeMillis) throws IOException {
        List<Write> ofShard = writes.stream()
                .filter(write -> write.shard == shard && isInHistoryOf(write, era))
                .toList();
        if (world.now() < forcedAt) requireRecent(copy, ofShard, view, claimedAgeMillis);
        Long before = lastSeen.put(copy + " " + era, view.maxSeqNo());
        if (before != null && before == view.maxSeqNo()) return;
        answersChecked++;
        assertThat(view.maxSeqNo())
                .as("the last write on " + copy)
                .isGreaterThanOrEqualTo(before == null ? -1 : before);
        Map<String, Write> expected = new TreeMap<>();
        for (Write write : ofShard) {
            if (write.revision != null && write.revision.seqNo() <= view.maxSeqNo())
                expected.merge(
                        write.id, write, BinaryOperator.maxBy(Comparator.comparingLong(each -> each.revision.seqNo())));
        }
        long sum = 0;
        for (StoredDocument found : Recorder.documents(view, MatchAllDocsQuery.INSTANCE)) {
            long stamp = Json.parse(found.source()).path("stamp").asLong();
            sum += stamp;
            Write shown = writes.get((int) stamp - 1);
            Write last = expected.remove(found.id());
            String what = found.id() + " at " + found.seqNo() + " on " + copy + " at " + view.checkpoint();
            assertThat(shown.refused).as("%s was refused", what).isFalse();
            assertThat(ofShard).as("%s was left behind", what).contains(shown);
            if (shown.revision != null) assertThat(shown).as(what).isSameAs(last);
            else if (last != null) assertThat(found.seqNo()).as(what).isGreaterThan(last.revision.seqNo());
        }
        assertThat(Recorder.sum(view, "stamp")).as("the doc values on " + copy).isEqualTo(sum);
        for (Write missing : expected.values()) {
            boolean mayBeDeleted = ofShard.stream()
                    .anyMatch(write -> write.id.equals(missing.id)
                            && write.stamp == 0
                            && write.revision == null
                            && !write.refused);
            assertThat(missing.stamp == 0 || mayBeDeleted)
                    .as("%s at %s is missing on %s at %s", missing.id, missing.revision, copy, view.checkpoint())
                    .isTrue();
        }
    }

    private boolean isInHistoryOf(Write write, long era) {
        if (write.revision == null) return true;
        long own = Eras.of(write.revision.term());
        return own <= era
                && cuts.subMap(own + 1, Math.max(own, era) + 1).values().stream()
                        .allMatch(cut -> write.revision.seqNo() <= cut.get(write.shard));
    }

    /** Whether it has every acknowledged write that was not left behind. */
    boolean isComplete(int shard, long era, ShardView view) {
        return writes.stream()
                .noneMatch(write -> write.shard == shard
                        && write.revision != null
                        && isInHistoryOf(write, era)
                        && write.revision.seqNo() > view.maxSeqNo());
    }

    private void requireRecent(String copy, List<Write> ofShard, ShardView view, long claimedAgeMillis) {
        for (Write write : writes) {
            if (ofShard.isEmpty()
                    || write.shard != ofShard.getFirst().shard
                    || write.revision == null
                    || write.revision.seqNo() <= view.maxSeqNo()) continue;
            assertThat(world.now() - write.acknowledgedAt)
                    .as("the age of %s, which %s lacks and yet answers", write.revision, copy)
                    .isLessThanOrEqualTo(refreshMillis + claimedAgeMillis);
        }
    }
}
