package io.sluice.job.byquery;

import io.sluice.memory.MemoryClaim;
import io.sluice.write.Document;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.ReplacedOriginal;
import io.sluice.write.route.WriteRouter.Item;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one index in a chain of switches knows of a match.
 *
 * @param replaced if it has been written there since the alias left
 */
record MatchInIndex(
        Place place, @Nullable Document now, @Nullable ReplacedOriginal replaced) {
    /**
     * A get of the match, and two sequence numbers of its shard.
     *
     * @param entered the last at the switch to this index, or -1 for the chain's first
     * @param left the last at the switch away from it. For the chain's last it is {@code entered}
     */
    record Place(Item get, long entered, long left) {
        private Item getOfMarker() {
            Operation plain = get.operation();
            return new Item(
                    get.index(),
                    get.shard(),
                    new Operation(plain.id(), plain.routing(), ReplacedOriginal.madeAfter(left), plain.action()));
        }
    }

    /** Markers are read after the documents, so that they miss no write which those showed. */
    static List<MatchInIndex> at(List<Place> places, JobMeans means, MemoryClaim memory) {
        Iterator<Outcome> documents = read(places.stream().map(Place::get), means, memory);
        List<MatchInIndex> plain = places.stream()
                .map(place -> new MatchInIndex(place, take(documents), null))
                .toList();
        Iterator<Outcome> markers = read(
                plain.stream().filter(MatchInIndex::mayBeReplaced).map(one -> one.place.getOfMarker()), means, memory);
        return plain.stream()
                .map(one -> one.mayBeReplaced() ? one.with(take(markers)) : one)
                .toList();
    }

    private static Iterator<Outcome> read(Stream<Item> gets, JobMeans means, MemoryClaim memory) {
        return means.read(gets.toList(), memory).iterator();
    }

    private static @Nullable Document take(Iterator<Outcome> outcomes) {
        return outcomes.next() instanceof Outcome.Found(Document document) ? document : null;
    }

    private boolean mayBeReplaced() {
        return now == null || now.revision().seqNo() > place.left();
    }

    private MatchInIndex with(@Nullable Document marker) {
        return marker == null ? this : new MatchInIndex(place, now, ReplacedOriginal.of(marker));
    }

    /** The rebuild's copy. Null if there was none, or it has been written over. */
    @Nullable
    Document copy() {
        return now != null && now.revision().seqNo() <= place.entered() ? now : null;
    }

    /** Whether that copy stayed for as long as the alias led here. */
    boolean keptItsCopy() {
        return copy() != null || (replaced != null && replaced.seqNo() <= place.entered());
    }
}
