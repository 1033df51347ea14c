package io.sluice.script.library;

import io.sluice.script.runtime.Casts;
import io.sluice.script.runtime.Collisions;
import io.sluice.script.runtime.Insertion;
import io.sluice.script.runtime.Lambda;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.ScriptValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The methods of lists and sets. */
@SuppressWarnings("NonApiType")
public final class Lists {
    /** How many elements are moved in a step. */
    static final int MOVES = 16;

    private Lists() {}

    @Static(value = ArrayList.class, name = Member.NEW)
    public static List<Object> arrayList(Run run) {
        run.allocateElements(2);
        return new ArrayList<>();
    }

    @Static(value = ArrayList.class, name = Member.NEW)
    public static List<Object> arrayList(Collection<Object> from, Run run) {
        List<Object> copy = arrayList(run);
        addAll(copy, from, run);
        return copy;
    }

    @Static(value = HashSet.class, name = Member.NEW)
    public static HashSet<Object> hashSet(Run run) {
        run.allocateElements(2);
        return new HashSet<>();
    }

    @Static(value = HashSet.class, name = Member.NEW)
    public static HashSet<Object> hashSet(Collection<Object> from, Run run) {
        run.allocateElements(2);
        // The JDK's size of table, which decides the order of the elements.
        HashSet<Object> copy = HashSet.newHashSet(Math.max(from.size(), 12));
        addAll(copy, from, run);
        return copy;
    }

    @Static(value = LinkedHashSet.class, name = Member.NEW)
    public static LinkedHashSet<Object> linkedHashSet(Run run) {
        run.allocateElements(2);
        return new LinkedHashSet<>();
    }

    @Static(value = LinkedHashSet.class, name = Member.NEW)
    public static LinkedHashSet<Object> linkedHashSet(Collection<Object> from, Run run) {
        LinkedHashSet<Object> copy = linkedHashSet(run);
        addAll(copy, from, run);
        return copy;
    }

    @Static(value = TreeSet.class, name = Member.NEW)
    public static TreeSet<Object> treeSet(Run run) {
        run.allocateElements(2);
        return new TreeSet<>((a, b) -> ScriptValues.compare(a, b, run));
    }

    @Static(value = TreeSet.class, name = Member.NEW)
    public static TreeSet<Object> treeSet(Collection<Object> from, Run run) {
        TreeSet<Object> copy = treeSet(run);
        addAll(copy, from, run);
        return copy;
    }

    @Static(Arrays.class)
    public static List<Object> asList(Object[] elements, Run run) {
        run.allocateElements(1);
        return Arrays.asList(elements);
    }

    @Static(Collections.class)
    public static List<Object> emptyList() {
        return Collections.emptyList();
    }

    @Static(Collections.class)
    public static List<Object> singletonList(@Nullable Object element, Run run) {
        run.allocateElements(1);
        return Collections.singletonList(element);
    }

    @Static(Collections.class)
    public static Set<Object> singleton(@Nullable Object element, Run run) {
        run.allocateElements(1);
        return Collections.singleton(element);
    }

    public static int size(Collection<?> elements) {
        return elements.size();
    }

    public static int getLength(List<?> list) {
        return list.size();
    }

    public static boolean isEmpty(Collection<?> elements) {
        return elements.isEmpty();
    }

    public static Object get(List<?> list, int index) {
        return list.get(index);
    }

    public static Object set(List<Object> list, int index, @Nullable Object element) {
        return list.set(index, element);
    }

    public static boolean add(Collection<Object> elements, @Nullable Object element, Run run) {
        run.allocateElements(1);
        if (elements instanceof Set<?> set)
            return Insertion.into(set, element, run).ended(elements.add(element));
        return elements.add(element);
    }

    public static void add(List<Object> list, int index, @Nullable Object element, Run run) {
        run.allocateElements(1);
        run.step(list.size() / MOVES);
        list.add(index, element);
    }

    public static boolean addAll(Collection<Object> elements, Collection<Object> more, Run run) {
        boolean changed = false;
        for (Object element : more.toArray()) changed |= add(elements, element, run);
        return changed;
    }

    public static Object remove(List<?> list, int index, Run run) {
        run.step(Math.max(0, (long) list.size() - Math.max(0, index)) / MOVES);
        return list.remove(index);
    }

    public static boolean remove(Set<?> set, @Nullable Object element, Run run) {
        return set.remove(ScriptValues.elementFor(set, element, run));
    }

    public static void clear(Collection<?> elements, Run run) {
        run.step(elements.size() / MOVES);
        elements.clear();
    }

    public static boolean contains(Collection<?> elements, @Nullable Object wanted, Run run) {
        run.step();
        return elements instanceof Set<?> set
                ? ScriptValues.has(set, wanted, run)
                : position(elements, wanted, run) >= 0;
    }

    public static int indexOf(List<?> list, @Nullable Object wanted, Run run) {
        return position(list, wanted, run);
    }

    public static int lastIndexOf(List<?> list, @Nullable Object wanted, Run run) {
        int fromEnd = position(list.reversed(), wanted, run);
        return fromEnd < 0 ? -1 : list.size() - 1 - fromEnd;
    }

    private static int position(Collection<?> elements, @Nullable Object wanted, Run run) {
        int index = 0;
        for (Object element : elements) {
            run.step();
            if (ScriptValues.same(wanted, element, run)) return index;
            index++;
        }
        return -1;
    }

    public static boolean containsAll(Collection<?> elements, Collection<?> wanted, Run run) {
        for (Object element : wanted) if (!contains(elements, element, run)) return false;
        return true;
    }

    public static boolean removeAll(Collection<?> elements, Collection<?> unwanted, Run run) {
        return removeEach(elements, element -> contains(unwanted, element, run), run);
    }

    public static boolean retainAll(Collection<?> elements, Collection<?> wanted, Run run) {
        return removeEach(elements, element -> !contains(wanted, element, run), run);
    }

    public static boolean removeIf(Collection<?> elements, Lambda.OfOne unwanted, Run run) {
        return removeEach(elements, element -> unwanted.test(element, run), run);
    }

    private static boolean removeEach(Collection<?> elements, Predicate<Object> unwanted, Run run) {
        if (!(elements instanceof Set)) return elements.removeIf(unwanted);
        return elements.removeIf(element -> {
            if (!unwanted.test(element)) return false;
            Collisions.payForRemoval(element, run);
            return true;
        });
    }

    public static void replaceAll(List<Object> list, Lambda.OfOne replacement, Run run) {
        list.replaceAll(element -> replacement.call(element, run));
    }

    public static List<Object> subList(List<Object> list, int from, int to, Run run) {
        run.allocateElements(2);
        return new ListView(list, from, to, run);
    }

    public static Object[] toArray(Collection<?> elements, Run run) {
        run.allocateElements(elements.size());
        return elements.toArray();
    }

    public static Iterator<?> iterator(Iterable<?> elements, Run run) {
        run.allocateElements(1);
        return elements instanceof Set<?> set ? new Cursor<>(set, element -> element, run) : elements.iterator();
    }

    public static void remove(Iterator<?> iterator, Run run) {
        // It may move the rest of a list.
        run.step(MOVES);
        iterator.remove();
    }

    public static void forEach(Iterable<?> elements, Lambda.OfOne action, Run run) {
        for (Object element : elements) action.call(element, run);
    }

    public static boolean any(Iterable<?> elements, Lambda.OfOne wanted, Run run) {
        for (Object element : elements) if (wanted.test(element, run)) return true;
        return false;
    }

    public static boolean every(Iterable<?> elements, Lambda.OfOne wanted, Run run) {
        for (Object element : elements) if (!wanted.test(element, run)) return false;
        return true;
    }

    public static @Nullable Object find(Collection<?> elements, Lambda.OfOne wanted, Run run) {
        for (Object element : elements) if (wanted.test(element, run)) return element;
        return null;
    }

    public static List<Object> findAll(Collection<?> elements, Lambda.OfOne wanted, Run run) {
        List<Object> found = arrayList(run);
        for (Object element : elements) if (wanted.test(element, run)) add(found, element, run);
        return found;
    }

    public static List<Object> collect(Collection<?> elements, Lambda.OfOne change, Run run) {
        List<Object> changed = arrayList(run);
        for (Object element : elements) add(changed, change.call(element, run), run);
        return changed;
    }

    public static double sum(Iterable<?> numbers, Run run) {
        return sum(numbers, (number, _) -> number, run);
    }

    public static double sum(Iterable<?> elements, Lambda.OfOne amount, Run run) {
        double sum = 0;
        for (Object element : elements) {
            run.step();
            sum += Casts.toDouble(amount.call(element, run));
        }
        return sum;
    }
}
