package io.sluice.query.phrase;

import io.sluice.query.limit.PhraseWork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a {@link SpanChainQuery} in one document. As in Lucene's phrases, words match if each lies at most the slop after where some
 * start of the phrase would put it, and no two are the same term at the same position.
 *
 * <p>All choices of ways are followed at once. Those that expect the next word at the same position are one from there on, so the work
 * does not grow with their product.
 */
final class ChainMatcher {
    private static final int BYTES_FOR_A_HIT = 128;
    private static final int BYTES_FOR_A_TAKEN_POSITION = 48;
    private static final long NEVER = Long.MAX_VALUE;

    /** @param positions the terms of which each must have one, or none for a gap */
    record Way(List<List<TermPositions>> positions) {}

    /** A word where it was found, after those before it. The least and most are of how late they all come. */
    record Hit(@Nullable Hit previous, TermPositions term, int position, long least, long most) {
        int width() {
            return (int) (most - least);
        }

        List<Hit> withPrevious() {
            List<Hit> hits = new ArrayList<>();
            for (Hit hit = this; hit != null; hit = hit.previous()) hits.add(hit);
            return hits.reversed();
        }
    }

    /** @param start the last at which these words would match */
    record Match(Way first, long start, Hit last) {}

    /**
     * All that the rest of a match depends on.
     *
     * @param taken the last position of each {@link #repeated} term, if a later word could reach it
     */
    private record Place(long expected, Map<TermPositions, Integer> taken, boolean hasWords) {}

    private final List<List<Way>> laterStretches;
    private final int slop;
    private final PhraseWork.Share work;

    /** The terms that a match has tried to use twice. Keeping track of the others too would multiply the places. */
    private final Set<TermPositions> repeated = new HashSet<>();

    /** How much later the phrase must start for a word that was just missed to come within reach. */
    private long leastMove;

    private long bytes;

    ChainMatcher(List<List<Way>> laterStretches, int slop, PhraseWork.Share work) {
        this.laterStretches = laterStretches;
        this.slop = slop;
        this.work = work;
    }

    /** The first match that starts with this way, at or after the position. It gives way to a closer one that overlaps it. */
    @Nullable
    Match next(Way first, long from) throws IOException {
        Match best = null;
        Match closer = find(first, from, NEVER, slop);
        while (closer != null) {
            best = closer;
            int width = best.last().width();
            closer = width == 0 ? null : find(first, best.start(), best.start() + width, width - 1);
        }
        return best;
    }

    private @Nullable Match find(Way first, long from, long upTo, int reach) throws IOException {
        repeated.clear();
        for (long start = from; start <= upTo; ) {
            Hit last = startingAt(first, start, reach);
            if (last == null) {
                if (leastMove == NEVER) break;
                start += leastMove;
            } else if (reach == 0 || !noteRepeats(last)) {
                return new Match(first, start + last.least(), last);
            }
        }
        return null;
    }

    private boolean noteRepeats(Hit last) {
        record Use(TermPositions term, int position) {}
        Set<Use> uses = new HashSet<>();
        boolean any = false;
        for (Hit hit : last.withPrevious()) {
            if (!uses.add(new Use(hit.term(), hit.position()))) any |= repeated.add(hit.term());
        }
        return any;
    }

    /** The closest match, and of those the longest. */
    private @Nullable Hit startingAt(Way first, long start, int reach) throws IOException {
        leastMove = NEVER;
        bytes = 0;
        Map<Place, @Nullable Hit> places = new LinkedHashMap<>();
        places.put(new Place(start, Map.of(), false), null);
        places = follow(first, places, reach);
        for (int i = 0; i < laterStretches.size() && !places.isEmpty(); i++) {
            Map<Place, @Nullable Hit> reached = new LinkedHashMap<>();
            for (Way way : laterStretches.get(i))
                follow(way, places, reach).forEach((place, hit) -> keepCloser(reached, place, hit));
            places = reached;
        }
        Hit best = null;
        for (Hit hit : places.values()) {
            if (hit == null) continue;
            if (best == null
                    || hit.width() < best.width()
                    || (hit.width() == best.width() && hit.position() > best.position())) best = hit;
        }
        return best;
    }

    private Map<Place, @Nullable Hit> follow(Way way, Map<Place, @Nullable Hit> from, int reach) throws IOException {
        Map<Place, @Nullable Hit> places = from;
        for (List<TermPositions> forms : way.positions()) {
            if (places.isEmpty()) break;
            Map<Place, @Nullable Hit> reached = new LinkedHashMap<>();
            for (var entry : places.entrySet()) {
                Place place = entry.getKey();
                work.step();
                if (forms.isEmpty()) keepCloser(reached, after(place, null), entry.getValue());
                for (TermPositions term : forms) {
                    Hit hit = hit(term, place, entry.getValue(), reach);
                    if (hit != null) keepCloser(reached, after(place, hit), hit);
                }
            }
            places = reached;
        }
        return places;
    }

    /** Takes the first free position, which leaves the most to the later words. */
    private @Nullable Hit hit(TermPositions term, Place place, @Nullable Hit previous, int reach) throws IOException {
        int position =
                term.positionFrom(Math.max(place.expected(), place.taken().getOrDefault(term, -1) + 1));
        if (position == TermPositions.NOWHERE) return null;
        long late = position - place.expected();
        if (late > reach) {
            leastMove = Math.min(leastMove, late - reach);
            return null;
        }
        bytes += BYTES_FOR_A_HIT
                + (long) BYTES_FOR_A_TAKEN_POSITION * place.taken().size();
        work.needBriefly(bytes);
        return previous == null
                ? new Hit(null, term, position, late, late)
                : new Hit(previous, term, position, Math.min(previous.least(), late), Math.max(previous.most(), late));
    }

    /** @param hit null for a gap */
    private Place after(Place place, @Nullable Hit hit) {
        long expected = place.expected() + 1;
        boolean hasWords = place.hasWords() || hit != null;
        if (repeated.isEmpty()) return new Place(expected, Map.of(), hasWords);
        Map<TermPositions, Integer> taken = new HashMap<>(place.taken());
        if (hit != null && repeated.contains(hit.term())) taken.put(hit.term(), hit.position());
        taken.values().removeIf(position -> position < expected);
        return new Place(expected, taken, hasWords);
    }

    private static void keepCloser(Map<Place, @Nullable Hit> places, Place place, @Nullable Hit hit) {
        Hit other = places.get(place);
        if (other == null || Objects.requireNonNull(hit).width() < other.width()) places.put(place, hit);
    }
}
