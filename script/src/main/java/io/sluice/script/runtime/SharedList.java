package io.sluice.script.runtime;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.RandomAccess;

/** A list in a search's parameters. Threads share it, so it cannot be changed. */
public final class SharedList extends AbstractList<Object> implements RandomAccess, StandIn {
    private final Object[] elements;

    public SharedList(List<?> elements) {
        this.elements = elements.toArray();
    }

    @Override
    public Object get(int index) {
        return elements[Objects.checkIndex(index, elements.length)];
    }

    @Override
    public int size() {
        return elements.length;
    }

    /** A class of its own, so that a script's loop over it is inlined. */
    @Override
    public Iterator<Object> iterator() {
        return new Iterator<>() {
            private int next;

            @Override
            public boolean hasNext() {
                return next < elements.length;
            }

            @Override
            public Object next() {
                if (!hasNext()) throw new NoSuchElementException();
                return elements[next++];
            }
        };
    }

    @Override
    public Class<?> standsFor() {
        return ArrayList.class;
    }
}
