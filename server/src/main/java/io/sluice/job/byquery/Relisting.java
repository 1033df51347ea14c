package io.sluice.job.byquery;

import io.sluice.catalog.IndexMetadata;
import io.sluice.job.byquery.MatchInIndex.Place;
import io.sluice.json.Json;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Document;
import io.sluice.write.LastCopies;
import io.sluice.write.Lineage;
import io.sluice.write.ReplacedOriginal;
import io.sluice.write.Revision;
import io.sluice.write.route.WriteRouter.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the matches of an update or deletion again in the target of a rebuild that has switched.
 *
 * <p>Sequence numbers do not carry over. So the old index, which the alias has left, must say that a match did not change up to the switch,
 * and each index since must have kept the rebuild's copy of it up to its own. What was written to an index after the alias had left it does
 * not count, and a {@link ReplacedOriginal} says what was there before.
 *
 * @param newSuccessors as {@link MatchIndices#newSuccessorsIn} gives them
 * @param job its number, or {@link ReplacedOriginal#ANY_SHORT_JOB}
 */
record Relisting(JobMeans means, MatchIndices before, Map<String, String> newSuccessors, long job) {
    boolean moves(ListedMatch match) {
        return !match.isDone()
                && newSuccessors.containsKey(before.sourceOf(match).shard().indexUuid());
    }

    /** A get of the match in the index that it leaves. */
    Item oldPlace(ListedMatch match) {
        return get(match, before.uuidOf(before.sourceOf(match)));
    }

    /** In the index that it leaves, and then in the target of each switch since. */
    private List<Place> places(ListedMatch match, Map<String, LastCopies> switches) {
        Item old = oldPlace(match);
        Item last = get(
                match,
                Objects.requireNonNull(
                        newSuccessors.get(before.sourceOf(match).shard().indexUuid())));
        List<String> earlier = Lineage.forebearsBackTo(
                old.index().uuid(), last.index(), means.resolver().cached());
        if (earlier.isEmpty()) throw before.changed(before.sourceOf(match));
        List<Item> gets = Stream.concat(earlier.reversed().stream().map(uuid -> get(match, uuid)), Stream.of(last))
                .toList();
        List<Place> places = new ArrayList<>();
        long entered = -1;
        for (Item target : gets.subList(1, gets.size())) {
            Item source = gets.get(places.size());
            LastCopies atSwitch = switches.computeIfAbsent(target.index().uuid(), _ -> LastCopies.of(target.index()));
            if (atSwitch.seqNos().isEmpty()) throw before.changed(before.sourceOf(match));
            places.add(new Place(
                    source, entered, atSwitch.inSourceShard(source.shard().number())));
            entered = atSwitch.inShard(target.shard().number());
        }
        places.add(new Place(last, entered, entered));
        return places;
    }

    private Item get(ListedMatch match, String uuid) {
        IndexMetadata index = means.resolver().cached().byUuid(uuid);
        if (index == null) throw before.changed(before.sourceOf(match));
        return before.get(match, index);
    }

    /**
     * Gives each match in its place. One that has changed keeps its old sequence number, which makes a conflict of it.
     *
     * @param handled the places of those that the old index has counted. It must take no more of the job's writes
     */
    List<ListedMatch> of(List<ListedMatch> matches, IntPredicate handled) {
        Map<String, LastCopies> switches = new HashMap<>();
        List<List<Place>> chains = matches.stream()
                .map(match -> moves(match) ? places(match, switches) : List.<Place>of())
                .toList();
        try (MemoryClaim memory = means.memory().open()) {
            Iterator<MatchInIndex> found = MatchInIndex.at(
                            chains.stream().flatMap(List::stream).toList(), means, memory)
                    .iterator();
            List<ListedMatch> next = new ArrayList<>(matches);
            for (int i = 0; i < matches.size(); i++) {
                List<MatchInIndex> chain =
                        chains.get(i).stream().map(_ -> found.next()).toList();
                if (!chain.isEmpty())
                    next.set(i, handled.test(i) ? done(matches.get(i), chain) : moved(matches.get(i), chain));
            }
            return next;
        }
    }

    /** Throws if the job wrote it after the switch, as when the alias was moved back for a while, so that the target lacks this write. */
    private ListedMatch done(ListedMatch match, List<MatchInIndex> chain) {
        Document chosen = match.document();
        ReplacedOriginal original = chain.getFirst().replaced();
        boolean anotherCameFirst = original != null
                && original.writer() != job
                && original.seqNo() >= chosen.revision().seqNo();
        if (!anotherCameFirst
                && lacksWrite(chosen, chain.getFirst().now(), chain.get(1).copy()))
            throw before.changed(before.sourceOf(match));
        return match.asDone();
    }

    private static ListedMatch moved(ListedMatch match, List<MatchInIndex> chain) {
        Document chosen = match.document();
        Document copy = chain.getLast().copy();
        if (!wasCopied(chosen, chain.getFirst(), copy)
                || !chain.stream().skip(1).allMatch(MatchInIndex::keptItsCopy)) return match;
        // If the alias has left the last index too, only the sequence number is needed to go on from there.
        Revision revision = copy != null
                ? copy.revision()
                : new Revision(
                        chosen.revision().version(),
                        Objects.requireNonNull(chain.getLast().replaced()).seqNo(),
                        0);
        return new ListedMatch(match.source(), new Document(chosen.id(), revision, chosen.routing(), chosen.source()));
    }

    private static boolean wasCopied(Document chosen, MatchInIndex old, @Nullable Document copy) {
        if (copy != null && !(hasVersionOf(chosen, copy) && Objects.equals(chosen.routing(), copy.routing())))
            return false;
        if (old.replaced() != null)
            return old.replaced().seqNo() == chosen.revision().seqNo();
        return old.now() != null
                && old.now().revision().equals(chosen.revision())
                && (copy == null || haveOneSource(old.now(), copy));
    }

    /** Whether the target still has the match as it was chosen, or older, and the old index does not. Another key's document is not it. */
    static boolean lacksWrite(Document chosen, @Nullable Document old, @Nullable Document now) {
        return now != null
                && Objects.equals(now.routing(), chosen.routing())
                && now.revision().version() <= chosen.revision().version()
                && !hasVersionOf(now, old);
    }

    private static boolean hasVersionOf(Document one, @Nullable Document other) {
        return other != null && other.revision().version() == one.revision().version();
    }

    private static boolean haveOneSource(Document old, Document now) {
        byte[] was = Objects.requireNonNull(old.source());
        byte[] is = Objects.requireNonNull(now.source());
        return Arrays.equals(was, is) || Json.parse(was).equals(Json.parse(is));
    }
}
