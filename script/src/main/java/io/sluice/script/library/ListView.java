package io.sluice.script.library;

import io.sluice.script.runtime.Run;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Predicate;

/** A view of a part of a list. A change of its size moves the rest of the whole list, and pays for that. */
final class ListView extends AbstractList<Object> implements RandomAccess {
    private final List<Object> whole;
    private final List<Object> view;

    /** A change of size is passed on to each view that this is a view of. */
    private final int depth;

    private final Run run;

    ListView(List<Object> list, int from, int to, Run run) {
        this.whole = list instanceof ListView outer ? outer.whole : list;
        this.view = (list instanceof ListView outer ? outer.view : list).subList(from, to);
        this.depth = list instanceof ListView outer ? outer.depth + 1 : 1;
        this.run = run;
    }

    @Override
    public int size() {
        return view.size();
    }

    @Override
    public Object get(int index) {
        return view.get(index);
    }

    @Override
    public Object set(int index, Object element) {
        return view.set(index, element);
    }

    @Override
    public void add(int index, Object element) {
        resized().add(index, element);
    }

    @Override
    public Object remove(int index) {
        return resized().remove(index);
    }

    @Override
    public boolean removeIf(Predicate<? super Object> unwanted) {
        return resized().removeIf(unwanted);
    }

    @Override
    public void clear() {
        resized().clear();
    }

    private List<Object> resized() {
        run.step((long) depth + whole.size() / Lists.MOVES);
        modCount++;
        return view;
    }
}
