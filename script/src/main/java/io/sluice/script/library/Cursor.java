package io.sluice.script.library;

import io.sluice.script.runtime.Collisions;
import io.sluice.script.runtime.Run;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An iterator over a set, or a map's entries, which pays for the keys that a removal compares. */
final class Cursor<E> implements Iterator<Object> {
    private final Iterator<E> elements;
    private final Function<? super E, ?> shown;
    private final Run run;
    private @Nullable E last;

    Cursor(Set<E> set, Function<? super E, ?> shown, Run run) {
        this.elements = set.iterator();
        this.shown = shown;
        this.run = run;
    }

    @Override
    public boolean hasNext() {
        return elements.hasNext();
    }

    @Override
    public Object next() {
        last = elements.next();
        return shown.apply(last);
    }

    @Override
    public void remove() {
        Collisions.payForRemoval(last, run);
        elements.remove();
    }
}
