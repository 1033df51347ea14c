package io.sluice.compare;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded choices, and a short way to write JSON. */
public final class Dice {
    private final SplittableRandom random;

    public Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Keys and values in turn. A null value leaves its key out. */
    public static ObjectNode object(Object... entries) {
        ObjectNode object = Json.object();
        for (int i = 0; i < entries.length; i += 2) {
            if (entries[i + 1] != null) object.set((String) entries[i], Json.MAPPER.valueToTree(entries[i + 1]));
        }
        return object;
    }

    /** One name, with its options as for {@link #object}. */
    public static ObjectNode clause(String name, Object... options) {
        return object(name, object(options));
    }

    /** A query of one field. */
    static ObjectNode on(String type, String field, Object... options) {
        return object(type, clause(field, options));
    }

    /** JSON written with single quotes. */
    public static ObjectNode json(String text) {
        return (ObjectNode) Json.parse(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    public boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    @SafeVarargs
    public final <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    public <T> T among(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** One of the choices a quarter of the time, and otherwise null. */
    @SafeVarargs
    public final <T> T maybe(T... choices) {
        return oneIn(4) ? pick(choices) : null;
    }

    public <T> List<T> some(int least, int most, Supplier<T> each) {
        return Stream.generate(each).limit(between(least, most)).toList();
    }
}
