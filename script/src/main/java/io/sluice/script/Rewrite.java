package io.sluice.script;

import io.sluice.error.SluiceException;
import io.sluice.json.RawJson;
import io.sluice.script.runtime.Run;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a script made of a document's source. An update, or a job that changes or copies many documents, decides what to do with it.
 *
 * @param ctx as the script left it, with {@code op} and any metadata that it set
 * @param before the members of the source that it was given
 * @param after the members of the source that it left. What it did not change has the same bytes
 */
public record Rewrite(Map<String, @Nullable Object> ctx, Map<String, RawJson> before, Map<String, RawJson> after) {
    private static final Set<String> METADATA =
            Set.of("op", "_source", "_now", "_index", "_id", "_version", "_routing");

    /**
     * Runs the script. It changes nothing but what it returns, and the same clock and seed give the same result.
     *
     * @param ctx has {@code op} and the metadata that the script may read, such as {@code _id}. It becomes the result's
     * @param source known to be valid JSON
     */
    public static Rewrite of(Script script, Map<String, @Nullable Object> ctx, byte[] source, Run run, long seed) {
        Runner runner = new Runner(script.compile(Purpose.WRITE), run);
        run.params = JsonValues.params(script, false);
        run.ctx = ctx;
        SourceMap given = runner.within(() -> new SourceMap(RawJson.ofValid(source), run));
        ctx.put("_source", given);
        ctx.put("_now", run.nowMillis());
        return runner.value(seed, _ -> {
            if (!(ctx.get("op") instanceof String op)) throw new IllegalArgumentException("[ctx.op] must be a string");
            if (!op.equals("index") && !op.equals("create"))
                return new Rewrite(ctx, given.original(), given.original());
            if (!(ctx.get("_source") instanceof Map<?, ?> left))
                throw new IllegalArgumentException("[ctx._source] must be a map");
            Map<String, RawJson> after =
                    left instanceof SourceMap map ? map.encoded(0) : JsonValues.encode(left, given.original(), 0, run);
            // Joining them is the caller's work, and a script can repeat a long member many times for little.
            for (RawJson member : after.values()) run.allocate(member.length());
            return new Rewrite(ctx, given.original(), after);
        });
    }

    /** Such as {@code index}, {@code noop} or {@code delete}. */
    public String op() {
        return (String) Objects.requireNonNull(ctx.get("op"));
    }

    /** A job refuses an unknown {@code op} or member of {@code ctx}, where an update overlooks them. */
    public void requireKnownContext() {
        // A script may have put in a key of any type.
        for (Object name : ((Map<?, ?>) ctx).keySet()) {
            if (name == null || !METADATA.contains(name))
                throw SluiceException.illegalArgument("Invalid fields added to context [" + name + "]");
        }
        List<String> known = List.of("noop", "index", "delete");
        if (!known.contains(op()))
            throw SluiceException.illegalArgument(
                    "Operation type [" + op() + "] not allowed, only " + known + " are allowed");
    }

    public boolean changesSource() {
        return !JsonValues.areSame(after, before);
    }

    public byte[] source() {
        return RawJson.object(after).toBytes();
    }
}
