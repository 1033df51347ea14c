package io.sluice.search.best;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * The best documents so far. A lower key is better, and among equal keys a lower document. They may be offered in any
 * order, and more than once, in which case the best key counts.
 */
final class HitQueue {
    record Place(long key, int doc) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            return key != other.key ? Long.compare(key, other.key) : Integer.compare(doc, other.doc);
        }
    }

    private final int size;
    private final TreeSet<Place> places = new TreeSet<>();
    private final Map<Integer, Place> byDoc = new HashMap<>();
    private long lastKey = Long.MAX_VALUE;
    private int lastDoc = Integer.MAX_VALUE;

    HitQueue(int size) {
        this.size = size;
    }

    boolean isFull() {
        return places.size() == size;
    }

    /** No document with a higher key can get a place. */
    long lastKey() {
        return lastKey;
    }

    int lastDoc() {
        return lastDoc;
    }

    /** If false, it is false for all higher keys too, and for this key with all later documents. */
    boolean admits(long key, int doc) {
        return key < lastKey || (key == lastKey && doc <= lastDoc);
    }

    void offer(long key, int doc) {
        if (!admits(key, doc)) return;
        Place earlier = byDoc.get(doc);
        if (earlier != null) {
            if (earlier.key <= key) return;
            places.remove(earlier);
        }
        Place place = new Place(key, doc);
        places.add(place);
        byDoc.put(doc, place);
        if (places.size() > size) byDoc.remove(places.removeLast().doc);
        if (isFull()) {
            lastKey = places.last().key;
            lastDoc = places.last().doc;
        }
    }

    List<Place> places() {
        return List.copyOf(places);
    }
}
