package io.sluice.rest.byquery;

import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Document;
import io.sluice.write.LastCopies;
import io.sluice.write.Lineage;
import io.sluice.write.Outcome;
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
 * and each index since must still have the rebuild's copy of it.
 *
 * @param newHeirs as {@link Whereabouts#newHeirsIn} gives them
 */
record Relisting(JobMeans means, Whereabouts before, Map<String, String> newHeirs) {
    boolean moves(ListedMatch match) {
        return !match.isDone()
                && newHeirs.containsKey(before.sourceOf(match).shard().indexUuid());
    }

    /** A get of the match in the index that it leaves. */
    Item oldPlace(ListedMatch match) {
        return get(match, before.uuidOf(before.sourceOf(match)));
    }

    /** Gets of the match in the index that it leaves, and then in the target of each switch since. */
    private List<Item> places(ListedMatch match) {
        Item old = oldPlace(match);
        Item last = get(
                match,
                Objects.requireNonNull(
                        newHeirs.get(before.sourceOf(match).shard().indexUuid())));
        List<String> earlier = Lineage.forebearsBackTo(
                old.index().uuid(), last.index(), means.resolver().cached());
        if (earlier.isEmpty()) throw before.changed(before.sourceOf(match));
        return Stream.concat(earlier.reversed().stream().map(uuid -> get(match, uuid)), Stream.of(last))
                .toList();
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
        List<List<Item>> gets = matches.stream()
                .map(match -> moves(match) ? places(match) : List.<Item>of())
                .toList();
        Map<String, LastCopies> lastCopies = new HashMap<>();
        try (MemoryClaim memory = means.memory().open()) {
            Iterator<Outcome> found = means.read(
                            gets.stream().flatMap(List::stream).toList(), memory)
                    .iterator();
            List<ListedMatch> next = new ArrayList<>(matches);
            for (int i = 0; i < matches.size(); i++) {
                ListedMatch match = matches.get(i);
                if (!moves(match)) continue;
                Document old = take(found);
                List<@Nullable Document> copies = new ArrayList<>();
                for (Item get : gets.get(i).subList(1, gets.get(i).size())) {
                    LastCopies last = lastCopies.computeIfAbsent(get.index().uuid(), _ -> LastCopies.of(get.index()));
                    if (last.seqNos().isEmpty()) throw before.changed(before.sourceOf(match));
                    Document now = take(found);
                    copies.add(
                            now != null
                                            && now.revision().seqNo()
                                                    <= last.inShard(get.shard().number())
                                    ? now
                                    : null);
                }
                next.set(i, moved(match, handled.test(i), old, copies));
            }
            return next;
        }
    }

    private static @Nullable Document take(Iterator<Outcome> outcomes) {
        return outcomes.next() instanceof Outcome.Found(Document document) ? document : null;
    }

    /** @param copies one for each switch, in their order. It is null if there was none, or a client has written over it */
    private ListedMatch moved(
            ListedMatch match, boolean handled, @Nullable Document old, List<@Nullable Document> copies) {
        Document chosen = match.document();
        if (handled) {
            // The alias was moved by hand to a target that had stopped following, and that lacks this write.
            if (lacksWrite(chosen, old, copies.getFirst())) throw before.changed(before.sourceOf(match));
            return match.asDone();
        }
        Document now = copies.contains(null) ? null : copies.getLast();
        if (old == null || now == null || !old.revision().equals(chosen.revision()) || !areAlike(old, now))
            return match;
        return new ListedMatch(
                match.source(), new Document(chosen.id(), now.revision(), chosen.routing(), chosen.source()));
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

    private static boolean areAlike(Document old, Document now) {
        byte[] was = Objects.requireNonNull(old.source());
        byte[] is = Objects.requireNonNull(now.source());
        return hasVersionOf(old, now)
                && Objects.equals(old.routing(), now.routing())
                && (Arrays.equals(was, is) || Json.parse(was).equals(Json.parse(is)));
    }
}
