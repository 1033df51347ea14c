package io.sluice.format;

import io.sluice.schema.Tag;
import io.sluice.schema.UnknownFields;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps objects in the bucket that their own shard or writer no longer needs. Every cleaner deletes only what {@link #unpinned} returns.
 *
 * @param holder who needs the objects, such as {@code snapshot/UUID}
 * @param expiry null if it lasts until its holder removes it. No cleaner reads this: the controller removes an expired pin from the catalog.
 */
public record Pin(
        @Tag(1) String holder,
        @Tag(2) List<PinnedObjects> objects,
        @Tag(3) @Nullable Lifetime expiry,
        UnknownFields unknown) {

    /** The start is by the holder's wall clock. A holder renews its pin by storing it with another start. */
    public record Lifetime(@Tag(1) long startMillis, @Tag(2) long lengthMillis) {}

    public Pin {
        objects = List.copyOf(objects);
    }

    /** One with no expiry. */
    public static Pin of(String holder, PinnedObjects... objects) {
        return new Pin(holder, List.of(objects), null, UnknownFields.NONE);
    }

    public Pin expiring(long startMillis, long lengthMillis) {
        return new Pin(holder, objects, new Lifetime(startMillis, lengthMillis), unknown);
    }

    /** As below, with no request: a pin whose list is in the bucket keeps all that the list might name. */
    public static List<String> unpinned(List<String> garbage, List<Pin> pins) {
        return unpinned(garbage, pins, PinnedObjects.Lists.UNREAD);
    }

    /** Those of the keys that no pin keeps, in their order. Once none is left, no more lists are read. */
    public static List<String> unpinned(List<String> garbage, List<Pin> pins, PinnedObjects.Lists lists) {
        List<String> free = new ArrayList<>(garbage);
        for (Pin pin : pins) {
            for (PinnedObjects objects : pin.objects) {
                if (!free.isEmpty()) free.removeIf(objects.matcher(lists));
            }
        }
        return free;
    }
}
