package io.sluice.script;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sluice.error.SluiceException;
import io.sluice.script.library.Library;
import io.sluice.script.library.Member;
import io.sluice.script.library.Streams;
import io.sluice.script.runtime.Lambda;
import io.sluice.script.runtime.Run;
import java.lang.invoke.MethodType;
import java.lang.management.ManagementFactory;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Calls each row of the library's table with every awkward value that fits, at sizes n and 4n. The work that the larger size adds must be
 * paid for by the steps that it adds. Work is counted, and not timed: the hashes and comparisons of elements, and the bytes allocated.
 */
final class LibraryWorkTest {
    private static final int SMALL = 3;
    private static final int TOUCHES_PER_STEP = 4;
    private static final int BYTES_PER_STEP = 512;

    /** The JIT compiler spares some objects in one run and not in another. */
    private static final int BYTES_OF_NOISE = 256 << 10;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final Map<String, IntFunction<Object>> values = new LinkedHashMap<>();
    private long touches;

    /** All have one hash. */
    private final class Element {
        private final int number;

        Element(int number) {
            this.number = number;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            touches++;
            return other instanceof Element that && number == that.number;
        }

        @Override
        public int hashCode() {
            touches++;
            return 0;
        }
    }

    private record Work(long steps, long touches, long bytes) {}

    LibraryWorkTest() {
        for (String letter : List.of("Σ", "ß", "İ", "1")) values.put(letter, n -> letter.repeat(200 * n));
        values.put("builder", n -> new StringBuilder().repeat("ß", 200 * n));
        values.put("nested", this::nested);
        values.put("list of nested", n -> new ArrayList<>(List.of(nested(n), nested(n))));
        values.put("set of nested", n -> new HashSet<>(List.of(nested(n))));
        values.put("entries", n -> nested(n).entrySet());
        values.put("entry", n -> nested(n).entrySet().iterator().next());
        values.put("colliding", this::colliding);
        values.put("colliding keys", n -> colliding(n).keySet());
        values.put("colliding key", _ -> List.of(new Element(-1)));
        values.put("stream", n -> Streams.stream(List.of(nested(n), nested(n)), newRun()));
        values.put("optional", n -> Streams.findFirst(Streams.stream(List.of(nested(n)), newRun()), newRun()));
        values.put("array", n -> new Object[] {"ß".repeat(200 * n), nested(n)});
        values.put("function of one", _ -> (Lambda.OfOne) (value, _) -> value);
        values.put("function of two", _ -> (Lambda.OfTwo) (_, _, _) -> 0);
        values.put("collector", _ -> Streams.toSet());
        for (Object fixed : List.of("%S%h", 1, 1L, 1.0, Locale.ROOT, DateTimeFormatter.ISO_DATE))
            values.put(fixed.getClass().getSimpleName(), _ -> fixed);
    }

    private static Run newRun() {
        return new Run(0, _ -> {});
    }

    /** The JDK looks a key up twice if its value is null. */
    private Map<Object, Object> nested(int depth) {
        return new HashMap<>(Collections.singletonMap(depth == 0 ? new Element(0) : nested(depth - 1), null));
    }

    private Map<Object, Object> colliding(int size) {
        Map<Object, Object> map = new HashMap<>();
        for (int i = 0; i < 5 * size; i++) map.put(List.of(new Element(i)), i);
        return map;
    }

    @Test
    void everyMethodPaysForItsWork() {
        Map<String, String> unpaid = new TreeMap<>();
        int calls = 0;
        for (Member member : Library.all()) {
            List<Class<?>> types = new ArrayList<>(member.parameters());
            if (!member.isStatic()) types.add(member.owner());
            for (List<String> arguments : choicesFor(types)) {
                Compiled script = new Script(callOf(member) + "; 0", "{}").compile(Purpose.NUMBER);
                // A run may also load a class or link a call, which happens once.
                Work first = workOf(script, arguments, 4 * SMALL);
                Work small = workOf(script, arguments, SMALL);
                Work large = workOf(script, arguments, 4 * SMALL);
                long steps = Math.max(0, large.steps() - small.steps());
                if (large.touches() - small.touches() > TOUCHES_PER_STEP * steps
                        || Math.min(first.bytes(), large.bytes()) - small.bytes()
                                > BYTES_PER_STEP * steps + BYTES_OF_NOISE)
                    unpaid.put(callOf(member), arguments + ": " + small + ", " + large);
                calls++;
            }
        }
        assertThat(unpaid).isEmpty();
        assertThat(calls).isGreaterThan(3_000);
    }

    @Test
    void whatTheJdkWouldRepeatIsPaidForButNotDone() {
        Compiled script = new Script("params.p0 == params.p1 ? 1 : 0", "{}").compile(Purpose.NUMBER);
        Work work = workOf(script, List.of("nested", "nested"), 15);
        assertThat(work.steps()).isGreaterThan(1 << 15);
        assertThat(work.touches()).isLessThan(100);
    }

    /** The value that it is called on is the last parameter. */
    private static String callOf(Member member) {
        int count = member.parameters().size();
        String arguments =
                IntStream.range(0, count).mapToObj(i -> "params.p" + i).collect(Collectors.joining(",", "(", ")"));
        if (!member.isStatic()) return "params.p" + count + "." + member.name() + arguments;
        if (member.owner() == Library.class) return member.name() + arguments;
        String owner = member.owner() == Lambda.OfTwo.class
                ? "Comparator"
                : member.owner().getSimpleName();
        return (member.name().equals(Member.NEW) ? "new " + owner : owner + "." + member.name()) + arguments;
    }

    private List<List<String>> choicesFor(List<Class<?>> types) {
        if (types.isEmpty()) return List.of(List.of());
        Class<?> last = MethodType.methodType(types.getLast()).wrap().returnType();
        List<List<String>> starts = choicesFor(types.subList(0, types.size() - 1));
        List<List<String>> choices = new ArrayList<>();
        values.forEach((name, value) -> {
            if (!last.isInstance(value.apply(1))) return;
            for (List<String> start : starts) {
                choices.add(new ArrayList<>(start));
                choices.getLast().add(name);
            }
        });
        return choices;
    }

    private Work workOf(Compiled script, List<String> arguments, int size) {
        Map<String, Object> params = new HashMap<>();
        for (String name : arguments)
            params.put("p" + params.size(), values.get(name).apply(size));
        Run run = newRun();
        run.params = params;
        touches = 0;
        long before = threads.getCurrentThreadAllocatedBytes();
        try {
            new Runner(script, run).number(0);
        } catch (SluiceException refusal) {
            assertThat(refusal.status()).isEqualTo(400);
        }
        return new Work(run.steps(), touches, threads.getCurrentThreadAllocatedBytes() - before);
    }
}
