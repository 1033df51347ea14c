package io.sluice.tool.verify;

import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.id.ShardId;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Reads a writer's head, and its log from where the head says that it starts.
 *
 * @param lastListed the highest slot in a listing made before this check, or -1
 * @param published gets each shard that the head names
 */
record WriterCheck(BucketReader bucket, Findings findings, String writer, long lastListed, Set<ShardId> published) {
    void look(Set<String> problems) {
        Head head = bucket.require(Keys.head(writer), Head::decode);
        head.entries().forEach(entry -> published.add(entry.shard()));
        if (head.logEnd() == Head.LOG_OPEN) {
            Set<String> damage = new LinkedHashSet<>();
            long last = lastSlot(Math.max(lastListed, head.logStart()));
            Findings.note(damage, () -> readLog(head, last, damage));
            if (damage.isEmpty() || mayStillOwnAShard(head)) problems.addAll(damage);
            else
                LongStream.rangeClosed(head.logStart(), last)
                        .forEach(slot -> findings.referenced.add(Keys.log(writer, slot)));
            readUnarchived(head);
            return;
        }
        String seal = Keys.log(writer, head.logEnd());
        findings.referenced.add(seal);
        if (!bucket.require(seal, LogSlot::decode).seal()) problems.add(seal + " should be the log's seal");
    }

    /** A shard that has passed on is checked with the slots that it still needs. It needs none that an operator has given up. */
    private boolean mayStillOwnAShard(Head head) {
        return !head.sealed()
                || head.entries().stream().anyMatch(entry -> {
                    Owner owner = bucket.find(Keys.owner(entry.shard()), Owner::decode);
                    return owner != null && owner.writer().equals(writer);
                });
    }

    /**
     * A running writer may add slots faster than they are read, so the end is fixed beforehand. The listing may be out of date, so the slots
     * after it are looked for by steps that double, and then halve.
     */
    private long lastSlot(long from) {
        long last = from;
        long step = 1;
        for (; bucket.has(Keys.log(writer, last + step)); step *= 2) last += step;
        while ((step /= 2) > 0) {
            if (bucket.has(Keys.log(writer, last + step))) last += step;
        }
        return last;
    }

    private void readLog(Head head, long last, Set<String> problems) {
        for (long slot = head.logStart(); slot <= last; slot++) {
            String key = Keys.log(writer, slot);
            findings.referenced.add(key);
            LogSlot content = bucket.find(key, LogSlot.decoderAt(key));
            if (content == null) {
                if (slot < last) judgeGap(slot, last, problems);
                return;
            }
            findings.logSlots.increment();
            findings.noteDefinitionsOf(content);
            if (content.seal()) return;
        }
    }

    /** The slots that checkpoints cover, but a history has not copied yet. */
    private void readUnarchived(Head head) {
        head.unarchived().stream()
                .flatMapToLong(kept ->
                        LongStream.range(kept.log().from(), Math.min(kept.log().to(), head.logStart())))
                .distinct()
                .mapToObj(slot -> Keys.log(writer, slot))
                .forEach(key -> {
                    findings.referenced.add(key);
                    bucket.require(key, LogSlot.decoderAt(key));
                });
    }

    private void judgeGap(long slot, long lastSlot, Set<String> problems) {
        String gap = Keys.log(writer, slot) + " is missing, and the log goes on to slot " + lastSlot;
        LogSlot last = bucket.find(Keys.log(writer, lastSlot), LogSlot::decode);
        if (slot < (last == null ? LogSlot.provenByNumber(lastSlot) : last.provesStoredBelow(lastSlot)))
            problems.add(gap);
        else if (bucket.require(Keys.head(writer), Head::decode).logStart() <= slot)
            findings.doubts.add(gap + ". A crash can leave such a gap, and nothing after it was then acknowledged");
    }
}
