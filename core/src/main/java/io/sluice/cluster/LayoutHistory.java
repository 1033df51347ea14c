package io.sluice.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The last few changes to the layout, encoded once, from which any node can be brought up to date. */
public final class LayoutHistory {
    private static final int KEPT = 64;

    private record Change(LayoutVersion from, byte[] encoded) {}

    private final Deque<Change> changes = new ArrayDeque<>();
    private Layout layout = Layout.NONE;
    private byte @Nullable [] whole;

    public void add(LayoutDelta delta, Layout result) {
        if (changes.size() == KEPT) changes.removeFirst();
        changes.addLast(new Change(delta.from(), delta.toBytes()));
        layout = result;
        whole = null;
    }

    public boolean isAheadOf(LayoutVersion stamp) {
        return LayoutVersion.of(layout).isAfter(stamp);
    }

    public List<byte[]> since(LayoutVersion stamp) {
        if (!isAheadOf(stamp)) return List.of();
        if (!stamp.equals(LayoutVersion.NONE)) {
            List<byte[]> missed = changes.stream()
                    .dropWhile(change -> !change.from().equals(stamp))
                    .map(Change::encoded)
                    .toList();
            if (!missed.isEmpty()) return missed;
        }
        if (whole == null) whole = LayoutDelta.whole(layout).toBytes();
        return List.of(whole);
    }
}
