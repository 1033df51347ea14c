package io.sluice.teststore.disk;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The objects under a prefix, as they were at some recent time. */
public final class KeyListing {
    private final String prefix;
    private final NavigableMap<String, StoredObject> present;
    private final NavigableMap<String, Optional<StoredObject>> past;

    KeyListing(
            String prefix,
            NavigableMap<String, StoredObject> present,
            NavigableMap<String, Optional<StoredObject>> past) {
        this.prefix = prefix;
        this.present = present;
        this.past = past;
    }

    /** The first path after this one, with its object. */
    public Map.@Nullable Entry<String, StoredObject> after(String path) {
        boolean fromStart = StoreContents.PATH_ORDER.compare(path, prefix) < 0;
        String next = fromStart ? earlier(present.ceilingKey(prefix), past.ceilingKey(prefix)) : following(path);
        for (; next != null && next.startsWith(prefix); next = following(next)) {
            Optional<StoredObject> then = past.get(next);
            StoredObject object = then != null ? then.orElse(null) : present.get(next);
            if (object != null) return Map.entry(next, object);
        }
        return null;
    }

    private @Nullable String following(String path) {
        return earlier(present.higherKey(path), past.higherKey(path));
    }

    private static @Nullable String earlier(@Nullable String a, @Nullable String b) {
        return a == null || (b != null && StoreContents.PATH_ORDER.compare(b, a) < 0) ? b : a;
    }
}
