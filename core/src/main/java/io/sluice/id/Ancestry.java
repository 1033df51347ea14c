package io.sluice.id;

import io.sluice.schema.Tag;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who wrote which part of a history whose states are numbered, such as a shard's checkpoints or the catalog's versions. A bucket that is put
 * back from a backup uses its numbers a second time, but never with the same <i>author</i>, which is drawn anew by each process. So a number
 * and its author name one state. model/region-descent.pml checks this.
 *
 * @param starts the first state of each of the last authors, rising
 */
public record Ancestry(List<Mark> starts) {
    public static final Ancestry NONE = new Ancestry(List.of());

    /** The author of a state from before feature level 4, or from before all that are remembered. */
    public static final long UNKNOWN = 0;

    public static final int AUTHORS_KEPT = 256;

    /** One state of a history. */
    public record Mark(@Tag(1) long number, @Tag(2) long author) {}

    public Ancestry {
        starts = List.copyOf(starts);
    }

    /** Earlier authors that were to begin there have written nothing, so they take no room. */
    public Ancestry continuedAt(long number, int author) {
        List<Mark> all = Stream.concat(
                        starts.stream().filter(start -> start.number < number),
                        Stream.of(new Mark(number, Integer.toUnsignedLong(author) + 1)))
                .toList();
        return new Ancestry(all.subList(Math.max(0, all.size() - AUTHORS_KEPT), all.size()));
    }

    public long authorOf(long number) {
        for (Mark start : starts.reversed()) {
            if (start.number <= number) return start.author;
        }
        return UNKNOWN;
    }

    /** Whether this history has another state under that one's number. */
    public boolean contradicts(Mark state) {
        return state.author != UNKNOWN && !hasForgotten(state) && authorOf(state.number) != state.author;
    }

    public boolean hasForgotten(Mark state) {
        return starts.size() >= AUTHORS_KEPT && state.number < starts.getFirst().number;
    }
}
