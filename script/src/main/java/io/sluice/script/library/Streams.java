package io.sluice.script.library;

import io.sluice.script.runtime.Casts;
import io.sluice.script.runtime.Lambda;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.Wrapper;
import java.util.Collection;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Streams and optionals. Each stage of a stream is done in full before the next, so that it can be paid for. */
public final class Streams {
    /** What the elements of a stream are, which decides the type of what is made of them. */
    enum Kind {
        ANY,
        INT,
        LONG,
        DOUBLE
    }

    public static final class Flow {
        private final List<Object> elements;
        private final Kind kind;

        private Flow(List<Object> elements, Kind kind) {
            this.elements = elements;
            this.kind = kind;
        }
    }

    public static final class Maybe implements Wrapper {
        private final @Nullable Object value;
        private final Kind kind;

        private Maybe(Optional<?> value, Kind kind, Run run) {
            run.allocateElements(1);
            this.value = value.orElse(null);
            this.kind = kind;
        }

        @Override
        public String name() {
            return switch (kind) {
                case ANY -> "Optional";
                case INT -> "OptionalInt";
                case LONG -> "OptionalLong";
                case DOUBLE -> "OptionalDouble";
            };
        }

        @Override
        public @Nullable Object held() {
            return value;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Maybe that && kind == that.kind && Objects.equals(value, that.value);
        }

        @Override
        public int hashCode() {
            return Objects.hashCode(value);
        }
    }

    public interface Collector {
        Object collect(List<Object> elements, Run run);
    }

    private Streams() {}

    public static Flow stream(Collection<Object> elements, Run run) {
        return new Flow(Lists.arrayList(elements, run), Kind.ANY);
    }

    public static Flow filter(Flow flow, Lambda.OfOne wanted, Run run) {
        return new Flow(Lists.findAll(flow.elements, wanted, run), flow.kind);
    }

    public static Flow map(Flow flow, Lambda.OfOne change, Run run) {
        return map(flow, change, flow.kind, run);
    }

    public static Flow mapToInt(Flow flow, Lambda.OfOne change, Run run) {
        return map(flow, change, Kind.INT, run);
    }

    public static Flow mapToLong(Flow flow, Lambda.OfOne change, Run run) {
        return map(flow, change, Kind.LONG, run);
    }

    public static Flow mapToDouble(Flow flow, Lambda.OfOne change, Run run) {
        return map(flow, change, Kind.DOUBLE, run);
    }

    private static Flow map(Flow flow, Lambda.OfOne change, Kind kind, Run run) {
        return new Flow(Lists.collect(flow.elements, (element, _) -> as(kind, change.call(element, run)), run), kind);
    }

    private static @Nullable Object as(Kind kind, @Nullable Object value) {
        return switch (kind) {
            case ANY -> value;
            case INT -> Casts.asInt(value);
            case LONG -> Casts.asLong(value);
            case DOUBLE -> Casts.asDouble(value);
        };
    }

    public static Flow flatMap(Flow flow, Lambda.OfOne inner, Run run) {
        List<Object> all = Lists.arrayList(run);
        for (Object element : flow.elements) {
            Flow part = (Flow) inner.call(element, run);
            if (part != null) Lists.addAll(all, part.elements, run);
        }
        return new Flow(all, flow.kind);
    }

    public static Flow distinct(Flow flow, Run run) {
        return new Flow(Lists.arrayList(Lists.linkedHashSet(flow.elements, run), run), flow.kind);
    }

    public static Flow sorted(Flow flow, Run run) {
        return sorted(flow, Comparators.naturalOrder(), run);
    }

    public static Flow sorted(Flow flow, Lambda.OfTwo order, Run run) {
        List<Object> sorted = Lists.arrayList(flow.elements, run);
        Comparators.sort(sorted, order, run);
        return new Flow(sorted, flow.kind);
    }

    public static Flow limit(Flow flow, long count, Run run) {
        return new Flow(
                Lists.arrayList(flow.elements.subList(0, Math.clamp(count, -1, flow.elements.size())), run), flow.kind);
    }

    public static Flow skip(Flow flow, long count, Run run) {
        int size = flow.elements.size();
        return new Flow(Lists.arrayList(flow.elements.subList(Math.clamp(count, -1, size), size), run), flow.kind);
    }

    public static void forEach(Flow flow, Lambda.OfOne action, Run run) {
        Lists.forEach(flow.elements, action, run);
    }

    public static boolean anyMatch(Flow flow, Lambda.OfOne wanted, Run run) {
        return Lists.any(flow.elements, wanted, run);
    }

    public static boolean allMatch(Flow flow, Lambda.OfOne wanted, Run run) {
        return Lists.every(flow.elements, wanted, run);
    }

    public static boolean noneMatch(Flow flow, Lambda.OfOne wanted, Run run) {
        return !anyMatch(flow, wanted, run);
    }

    public static long count(Flow flow) {
        return flow.elements.size();
    }

    public static @Nullable Object sum(Flow flow, Run run) {
        run.step(flow.elements.size());
        return switch (flow.kind) {
            case ANY -> throw new IllegalArgumentException("[sum] needs mapToInt, mapToLong or mapToDouble first");
            case INT -> flow.elements.stream().mapToInt(Casts::asInt).sum();
            case LONG -> flow.elements.stream().mapToLong(Casts::asLong).sum();
            case DOUBLE -> flow.elements.stream().mapToDouble(Casts::asDouble).sum();
        };
    }

    public static Maybe average(Flow flow, Run run) {
        run.step(flow.elements.size());
        OptionalDouble mean = flow.kind == Kind.INT || flow.kind == Kind.LONG
                ? flow.elements.stream().mapToLong(Casts::asLong).average()
                : flow.elements.stream().mapToDouble(Casts::asDouble).average();
        return new Maybe(mean.stream().boxed().findFirst(), Kind.DOUBLE, run);
    }

    public static @Nullable Object reduce(Flow flow, @Nullable Object start, Lambda.OfTwo both, Run run) {
        Object result = as(flow.kind, start);
        for (Object element : flow.elements) result = as(flow.kind, both.call(result, element, run));
        return result;
    }

    public static Maybe min(Flow flow, Run run) {
        // What is not a number sorts last, and yet is also the least of any doubles.
        if (flow.kind == Kind.DOUBLE && Lists.contains(flow.elements, Double.NaN, run))
            return new Maybe(Optional.of(Double.NaN), flow.kind, run);
        return min(flow, Comparators.naturalOrder(), run);
    }

    public static Maybe max(Flow flow, Run run) {
        return max(flow, Comparators.naturalOrder(), run);
    }

    public static Maybe min(Flow flow, Lambda.OfTwo order, Run run) {
        return new Maybe(flow.elements.stream().min(Comparators.comparator(order, run)), flow.kind, run);
    }

    public static Maybe max(Flow flow, Lambda.OfTwo order, Run run) {
        return new Maybe(flow.elements.stream().max(Comparators.comparator(order, run)), flow.kind, run);
    }

    public static Maybe findFirst(Flow flow, Run run) {
        return new Maybe(flow.elements.stream().findFirst(), flow.kind, run);
    }

    public static Maybe findAny(Flow flow, Run run) {
        return findFirst(flow, run);
    }

    public static Object toArray(Flow flow, Run run) {
        run.allocateElements(flow.elements.size());
        return switch (flow.kind) {
            case ANY -> flow.elements.toArray();
            case INT -> flow.elements.stream().mapToInt(Casts::asInt).toArray();
            case LONG -> flow.elements.stream().mapToLong(Casts::asLong).toArray();
            case DOUBLE -> flow.elements.stream().mapToDouble(Casts::asDouble).toArray();
        };
    }

    public static Object collect(Flow flow, Collector collector, Run run) {
        return collector.collect(flow.elements, run);
    }

    @Static(Collectors.class)
    public static Collector toList() {
        return Lists::arrayList;
    }

    @Static(Collectors.class)
    public static Collector toSet() {
        return Lists::hashSet;
    }

    @Static(Collectors.class)
    public static Collector joining(CharSequence separator, Run made) {
        made.allocateElements(1);
        return (elements, run) -> Strings.join(elements, separator, run);
    }

    public static boolean isPresent(Maybe maybe) {
        return maybe.value != null;
    }

    public static Object get(Maybe maybe) {
        if (maybe.value == null) throw new NoSuchElementException("No value present");
        return maybe.value;
    }

    public static int getAsInt(Maybe maybe) {
        return Casts.asInt(get(maybe));
    }

    public static long getAsLong(Maybe maybe) {
        return Casts.asLong(get(maybe));
    }

    public static double getAsDouble(Maybe maybe) {
        return Casts.asDouble(get(maybe));
    }

    public static @Nullable Object orElse(Maybe maybe, @Nullable Object otherwise) {
        return maybe.value == null ? as(maybe.kind, otherwise) : maybe.value;
    }

    public static @Nullable Object orElseGet(Maybe maybe, Lambda.OfNone otherwise, Run run) {
        return maybe.value == null ? as(maybe.kind, otherwise.call(run)) : maybe.value;
    }

    public static void ifPresent(Maybe maybe, Lambda.OfOne action, Run run) {
        if (maybe.value != null) action.call(maybe.value, run);
    }
}
