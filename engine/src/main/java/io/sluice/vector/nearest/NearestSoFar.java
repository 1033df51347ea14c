package io.sluice.vector.nearest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The nearest document of each of the k nearest families. An earlier document wins a tie. */
final class NearestSoFar {
    private static final Comparator<NearDoc> ORDER = (one, other) -> one.distance() == other.distance()
            ? Integer.compare(one.doc(), other.doc())
            : Float.compare(one.distance(), other.distance());

    private final int k;
    private final NavigableSet<NearDoc> inOrder = new TreeSet<>(ORDER);
    private final Map<Integer, NearDoc> byFamily = new HashMap<>();
    private float bar;

    NearestSoFar(int k, float farthest) {
        this.k = k;
        this.bar = farthest;
    }

    /** Nothing farther can join them. */
    float bar() {
        return bar;
    }

    boolean isFull() {
        return inOrder.size() == k;
    }

    void offer(NearDoc next) {
        if (next.distance() > bar) return;
        NearDoc sibling = byFamily.get(next.family());
        if (sibling != null && ORDER.compare(sibling, next) <= 0) return;
        if (sibling != null) inOrder.remove(sibling);
        byFamily.put(next.family(), next);
        inOrder.add(next);
        if (inOrder.size() > k) byFamily.remove(inOrder.removeLast().family());
        if (isFull()) bar = inOrder.last().distance();
    }

    List<NearDoc> toList() {
        return new ArrayList<>(inOrder);
    }
}
