package io.sluice.catalog;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import java.util.Collections;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;

/** The cluster's index templates, each as JSON. They are part of the catalog, which must stay small. Immutable. */
public record StoredTemplates(SortedMap<Key, String> bodies) {
    public static final StoredTemplates NONE = new StoredTemplates(new TreeMap<>());

    /** Of names and bodies together. */
    private static final int MAX_CHARACTERS = 1 << 20;

    private static final int MAX_COUNT = 1_000;

    /** Each has names of its own. The order is stored. */
    public enum Kind {
        LEGACY,
        COMPOSABLE,
        COMPONENT
    }

    public record Key(Kind kind, String name) implements Comparable<Key> {
        private static final Comparator<Key> ORDER =
                Comparator.comparing(Key::kind).thenComparing(Key::name);

        @Override
        public int compareTo(Key other) {
            return ORDER.compare(this, other);
        }
    }

    public StoredTemplates {
        bodies = Collections.unmodifiableSortedMap(new TreeMap<>(bodies));
    }

    public StoredTemplates with(Key key, String body) {
        SortedMap<Key, String> next = new TreeMap<>(bodies);
        next.put(key, body);
        long characters = next.entrySet().stream()
                .mapToLong(each ->
                        (long) each.getKey().name().length() + each.getValue().length())
                .sum();
        if (characters > MAX_CHARACTERS || next.size() > MAX_COUNT) {
            throw SluiceException.illegalArgument("a cluster may store " + MAX_COUNT + " templates with "
                    + MAX_CHARACTERS + " characters in all. Delete some, or send long lists when the index is created");
        }
        return new StoredTemplates(next);
    }

    public StoredTemplates without(Key key) {
        SortedMap<Key, String> next = new TreeMap<>(bodies);
        next.remove(key);
        return new StoredTemplates(next);
    }

    static StoredTemplates readFrom(Decoder in) {
        SortedMap<Key, String> bodies = new TreeMap<>();
        for (int left = in.count(); left > 0; left--)
            bodies.put(new Key(in.choice(Kind.values()), in.string()), in.string());
        return new StoredTemplates(bodies);
    }

    void writeTo(Encoder out) {
        out.list(
                bodies.entrySet(),
                (each, _) -> out.number(each.getKey().kind().ordinal())
                        .string(each.getKey().name())
                        .string(each.getValue()));
    }
}
