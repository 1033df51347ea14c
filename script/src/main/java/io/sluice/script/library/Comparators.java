package io.sluice.script.library;

import io.sluice.script.runtime.Casts;
import io.sluice.script.runtime.Lambda;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.ScriptValues;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorting, and comparators. */
public final class Comparators {
    private Comparators() {}

    public static void sort(List<Object> list, Lambda.@Nullable OfTwo order, Run run) {
        run.allocate((long) Long.BYTES * list.size());
        list.sort(comparator(order == null ? naturalOrder() : order, run));
    }

    @Static(value = Collections.class, name = "sort")
    public static void sortList(List<Object> list, Run run) {
        sort(list, null, run);
    }

    @Static(value = Collections.class, name = "sort")
    public static void sortList(List<Object> list, Lambda.OfTwo order, Run run) {
        sort(list, order, run);
    }

    @Static(Collections.class)
    public static void reverse(List<Object> list, Run run) {
        run.step(list.size());
        Collections.reverse(list);
    }

    @Static(Collections.class)
    public static Object min(Collection<Object> elements, Run run) {
        return Collections.min(elements, comparator(naturalOrder(), run));
    }

    @Static(Collections.class)
    public static Object max(Collection<Object> elements, Run run) {
        return Collections.max(elements, comparator(naturalOrder(), run));
    }

    @Static(Lambda.OfTwo.class)
    public static Lambda.OfTwo naturalOrder() {
        return ScriptValues::compare;
    }

    @Static({Lambda.OfTwo.class, Collections.class})
    public static Lambda.OfTwo reverseOrder() {
        return (a, b, run) -> ScriptValues.compare(b, a, run);
    }

    @Static(Lambda.OfTwo.class)
    public static Lambda.OfTwo comparing(Lambda.OfOne key, Run made) {
        made.allocateElements(1);
        return (a, b, run) -> ScriptValues.compare(key.call(a, run), key.call(b, run), run);
    }

    public static Lambda.OfTwo reversed(Lambda.OfTwo order, Run made) {
        made.allocateElements(1);
        return (a, b, run) -> compare(order, b, a, run);
    }

    /** It counts as a call, since a loop can wrap one comparator in a million others. */
    public static int compare(Lambda.OfTwo order, @Nullable Object a, @Nullable Object b, Run run) {
        run.enter();
        int result = Casts.asInt(order.call(a, b, run));
        run.leave();
        return result;
    }

    static Comparator<Object> comparator(Lambda.OfTwo order, Run run) {
        return (a, b) -> compare(order, a, b, run);
    }
}
