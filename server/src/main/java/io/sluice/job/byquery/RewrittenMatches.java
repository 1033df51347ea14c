package io.sluice.job.byquery;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Matches that were written since a listing began, and wait until it is known that they are not in it already. Not thread-safe. */
final class RewrittenMatches {
    private record Key(int source, String id) {
        static Key of(ListedMatch match) {
            return new Key(match.source(), match.document().id());
        }
    }

    private final Map<Key, ListedMatch> waiting = new LinkedHashMap<>();

    void add(ListedMatch match) {
        waiting.put(Key.of(match), match);
    }

    int size() {
        return waiting.size();
    }

    /** Gives those that are not among the others, and forgets them all. */
    List<ListedMatch> takeExcept(Stream<ListedMatch> listed) {
        listed.forEach(match -> waiting.remove(Key.of(match)));
        List<ListedMatch> fresh = List.copyOf(waiting.values());
        waiting.clear();
        return fresh;
    }
}
