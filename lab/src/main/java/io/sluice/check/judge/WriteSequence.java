package io.sluice.check.judge;

import io.sluice.check.history.CheckListing;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Doc;
import io.sluice.check.history.Event.Revision;
import io.sluice.check.history.Event.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's writes in the order of their sequence numbers, pieced together from acknowledgments and reads. A write
 * with no clear answer is <em>in doubt</em> until a read shows it. A <em>hole</em> is a sequence number that nobody
 * saw, which only a write in doubt can explain. Add the writes, then the reads, then call {@link #finish}.
 */
final class WriteSequence {
    /** A write that is known to have been applied. */
    record Applied(Write write, Revision revision) {
        long seqNo() {
            return revision.seqNo();
        }

        String id() {
            return write.change().id();
        }

        boolean deletes() {
            return write.change().action() == Action.DELETE;
        }
    }

    private final Verdict verdict;
    private final Limits limits;
    private final Map<String, Write> sent = new LinkedHashMap<>();
    private final Map<String, Applied> byStamp = new HashMap<>();
    private final NavigableMap<Long, Applied> bySeqNo = new TreeMap<>();
    private final Map<String, NavigableMap<Long, Applied>> byId = new TreeMap<>();
    private final Map<String, Highwater> knownById = new HashMap<>();
    private final Map<String, Set<CheckListing>> listingsSeen = new HashMap<>();
    private final Map<Long, CheckListing> results = new HashMap<>();
    private final Map<String, List<Write>> inDoubtById = new HashMap<>();
    private final Map<Long, Long> stoodUntil = new HashMap<>();
    private final TreeSet<Long> holes = new TreeSet<>();

    /** Sequence numbers that were known to be used. */
    final Highwater known;
    /** Sequence numbers that were acknowledged. */
    final Highwater acknowledged;

    WriteSequence(Verdict verdict, Limits limits) {
        this.verdict = verdict;
        this.limits = limits;
        known = new Highwater(limits);
        acknowledged = new Highwater(limits);
    }

    static boolean isInDoubt(Write write) {
        Call call = write.call();
        return write.revision() == null
                && (call.status() == Event.NO_ANSWER
                        || (call.status() >= 500 && !call.error().contains("was not saved")));
    }

    void add(Write write) {
        if (sent.put(write.change().stamp(), write) != null)
            throw new IllegalArgumentException(
                    "two writes have the stamp " + write.change().stamp() + "; recorders need different names");
        Revision revision = write.revision();
        if (revision == null) return;
        learn(new Applied(write, revision), write.call());
        acknowledged.add(write.call().end(), revision.seqNo(), write);
    }

    void saw(Doc doc, Call read) {
        Write write = sent.get(doc.stamp());
        boolean possible = write != null
                && doc.intact()
                && write.change().id().equals(doc.id())
                && (write.revision() != null || isInDoubt(write))
                && !limits.before(read.end(), write.call().start());
        verdict.check(Rule.ONLY_SENT_WRITES, possible, read, doc, write);
        if (write == null) return;
        learn(new Applied(write, doc.revision()), read);
        listingsSeen.computeIfAbsent(doc.stamp(), _ -> new HashSet<>()).add(doc.listing());
    }

    /** A read showed that the document had no later write up to this sequence number. */
    void stoodAt(Doc doc, long seqNo) {
        stoodUntil.merge(doc.revision().seqNo(), seqNo, Math::max);
    }

    private void learn(Applied applied, Call evidence) {
        Applied sameWrite = byStamp.computeIfAbsent(applied.write.change().stamp(), _ -> applied);
        verdict.check(
                Rule.APPLIED_ONCE, sameWrite.revision.equals(applied.revision), sameWrite, applied.revision, evidence);
        Applied samePlace = bySeqNo.computeIfAbsent(applied.seqNo(), _ -> applied);
        if (!verdict.check(
                Rule.ONE_WRITE_PER_SEQ_NO, samePlace.write.equals(applied.write), samePlace, applied, evidence)) return;
        byId.computeIfAbsent(applied.id(), _ -> new TreeMap<>()).putIfAbsent(applied.seqNo(), applied);
        known.add(evidence.end(), applied.seqNo(), evidence);
        knownById
                .computeIfAbsent(applied.id(), _ -> new Highwater(limits))
                .add(evidence.end(), applied.seqNo(), evidence);
    }

    void finish() {
        List<Write> inDoubt = sent.values().stream()
                .filter(write ->
                        isInDoubt(write) && !byStamp.containsKey(write.change().stamp()))
                .sorted(Comparator.comparingLong(write -> write.call().start()))
                .toList();
        for (Write write : inDoubt)
            inDoubtById
                    .computeIfAbsent(write.change().id(), _ -> new ArrayList<>())
                    .add(write);
        long next = 0;
        int candidates = 0;
        for (Highwater.Mark mark : known.steps()) {
            int before = holes.size();
            for (; next <= mark.value(); next++) {
                if (!bySeqNo.containsKey(next)) holes.add(next);
            }
            while (candidates < inDoubt.size()
                    && !limits.before(
                            mark.time(), inDoubt.get(candidates).call().start())) candidates++;
            boolean explained = holes.size() == before || holes.size() <= candidates;
            verdict.check(
                    Rule.NO_UNEXPLAINED_SEQ_NO,
                    explained,
                    mark,
                    holes.size() + " holes and " + candidates + " writes in doubt");
        }
        // Whatever comes after the last one that anybody saw is unknown too.
        holes.add(next);
    }

    Collection<Write> writes() {
        return sent.values();
    }

    Set<String> ids() {
        return byId.keySet();
    }

    NavigableMap<Long, Applied> historyOf(String id) {
        return byId.getOrDefault(id, Collections.emptyNavigableMap());
    }

    /** What reads showed as the result of a write. */
    Set<CheckListing> listingsSeen(Write write) {
        return listingsSeen.getOrDefault(write.change().stamp(), Set.of());
    }

    void noteResult(Applied write, CheckListing result) {
        results.put(write.seqNo(), result);
    }

    /** Every listing as of a sequence number that was read by a time, or null if a write in doubt leaves one unknown. */
    @Nullable
    List<CheckListing> listingsAt(long seqNo, long readBy) {
        Set<String> ids = new HashSet<>(ids());
        ids.addAll(inDoubtById.keySet());
        List<CheckListing> listings = new ArrayList<>();
        for (String id : ids) {
            var last = historyOf(id).floorEntry(seqNo);
            long sureUntil = last == null ? -1 : Math.max(last.getKey(), stoodUntil.getOrDefault(last.getKey(), -1L));
            if (mayHide(id, sureUntil, seqNo, readBy, _ -> true)) return null;
            if (last == null || last.getValue().deletes()) continue;
            CheckListing listing = results.get(last.getKey());
            if (listing == null) return null;
            listings.add(listing);
        }
        return listings;
    }

    /** The sequence number of an id's last write that was known before a time, or -1. */
    long lastKnown(String id, long time) {
        Highwater marks = knownById.get(id);
        return marks == null ? -1 : marks.before(time).value();
    }

    /** Whether a write in doubt, sent by a time, could have a sequence number above {@code after} and up to {@code upTo}. */
    boolean mayHide(String id, long after, long upTo, long sentBy, Predicate<Action> kind) {
        return inDoubtById.getOrDefault(id, List.of()).stream()
                .filter(write -> kind.test(write.change().action())
                        && !limits.before(sentBy, write.call().start()))
                .anyMatch(write -> {
                    Long hole = holes.higher(
                            Math.max(after, known.before(write.call().start()).value()));
                    return hole == null ? upTo > holes.last() : hole <= upTo;
                });
    }

    /** The highest sequence number that a request which ended at a time can have met. */
    long ceiling(long from, long end) {
        for (Applied applied : bySeqNo.tailMap(from, false).values()) {
            if (limits.before(end, applied.write.call().start())) return applied.seqNo() - 1;
        }
        return Long.MAX_VALUE;
    }
}
