package io.sluice.search.laggard;

import io.sluice.cluster.Layout;
import io.sluice.schema.Records;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The other live nodes of this node's group, and what each last said of itself. For one thread. */
final class GroupPeers {
    static final long UNMEASURED = 0;
    private static final long BELIEVED_NANOS = 3_000_000_000L;
    /** So the others' clients grow by half at most. */
    static final int NODES_FOR_EACH_ASIDE = 3;

    /** @param usualNanos what its own round trips have been taking, or {@link #UNMEASURED} */
    record Word(long usualNanos, boolean aside) {
        byte[] encode() {
            return Records.toBytes(this);
        }

        static Word decode(byte[] bytes) {
            return Records.fromBytes(bytes, Word.class);
        }
    }

    private record Heard(Word word, long atNanos) {}

    private final String self;
    private final Map<String, Heard> heard = new HashMap<>();
    private Layout followed = Layout.NONE;
    private List<String> names = List.of();

    GroupPeers(String self) {
        this.self = self;
    }

    List<String> in(Layout layout) {
        if (layout.epoch() == followed.epoch() && layout.version() == followed.version()) return names;
        followed = layout;
        Layout.Member own = layout.nodes().get(self);
        names = layout.nodes().values().stream()
                .filter(node -> own != null && node.seat().group() == own.seat().group())
                .filter(node -> node.alive() && !node.name().equals(self))
                .map(Layout.Member::name)
                .toList();
        heard.keySet().retainAll(names);
        return names;
    }

    void onWord(String mate, Word word, long now) {
        heard.put(mate, new Heard(word, now));
    }

    /** The median of theirs, the higher of two, or {@link #UNMEASURED}. */
    long usualNanos(long now) {
        long[] usual = names.stream()
                .map(mate -> wordOf(mate, now))
                .filter(Objects::nonNull)
                .mapToLong(Word::usualNanos)
                .filter(nanos -> nanos != UNMEASURED)
                .sorted()
                .toArray();
        return usual.length == 0 ? UNMEASURED : usual[usual.length / 2];
    }

    /** A mate that says nothing may be aside. Of those that stepped aside in the same instant, the first by name stay so. */
    boolean canSpareThisNode(boolean isAside, long now) {
        long others = names.stream()
                .filter(mate -> {
                    Word word = wordOf(mate, now);
                    return word == null ? !isAside : word.aside() && (!isAside || mate.compareTo(self) < 0);
                })
                .count();
        return others < (names.size() + 1) / NODES_FOR_EACH_ASIDE;
    }

    private @Nullable Word wordOf(String mate, long now) {
        Heard last = heard.get(mate);
        return last == null || now - last.atNanos() > BELIEVED_NANOS ? null : last.word();
    }
}
