package io.sluice.check.judge;

import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest value that was known at each time, with the evidence for it. Values may be added in any order. */
final class Highwater {
    record Mark(long time, long value, Object evidence) {}

    private static final Mark NONE = new Mark(Long.MIN_VALUE, -1, "nothing");

    private final Limits limits;
    private final NavigableMap<Long, Mark> steps = new TreeMap<>(Map.of(NONE.time, NONE));

    Highwater(Limits limits) {
        this.limits = limits;
    }

    void add(long time, long value, Object evidence) {
        if (steps.floorEntry(time).getValue().value >= value) return;
        Iterator<Mark> later = steps.tailMap(time, true).values().iterator();
        while (later.hasNext() && later.next().value <= value) later.remove();
        steps.put(time, new Mark(time, value, evidence));
    }

    /** The highest that was certainly known before a time; its value is -1 if none was. */
    Mark before(long time) {
        return steps.lowerEntry(time - limits.clocks()).getValue();
    }

    Collection<Mark> steps() {
        return steps.values();
    }
}
