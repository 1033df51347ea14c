package io.sluice.script;

import io.sluice.error.SluiceException;
import io.sluice.json.RawJson;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.Texts;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a script made of a document's source. An update, or a job that changes or copies many documents, decides what to do with it.
 *
 * <p>It holds none of the script's own objects, since only a script's meters bound what it costs to print, hash or compare one.
 *
 * @param ctx {@code op} and the metadata as the script left them. Each is a short string, a number or null
 * @param unknownKey the start of a key that the script added to {@code ctx}, if it did
 * @param before the members of the source that it was given
 * @param after the members of the source that it left. What it did not change has the same bytes
 */
public record Rewrite(
        Map<String, @Nullable Object> ctx,
        @Nullable String unknownKey,
        Map<String, RawJson> before,
        Map<String, RawJson> after) {
    private static final List<String> METADATA = List.of("op", "_index", "_id", "_version", "_routing");

    /** Lucene takes no longer id or routing key. */
    private static final int MAX_METADATA_LENGTH = 32_766;

    /**
     * Runs the script. It changes nothing but what it returns, and the same clock and seed give the same result.
     *
     * @param ctx has {@code op} and the metadata that the script may read, such as {@code _id}. The script changes it
     * @param source known to be valid JSON
     */
    public static Rewrite of(Script script, Map<String, @Nullable Object> ctx, byte[] source, Run run, long seed) {
        return of(script, JsonValues.params(script, false), ctx, source, run, seed);
    }

    static Rewrite of(
            Script script,
            Map<String, Object> params,
            Map<String, @Nullable Object> ctx,
            byte[] source,
            Run run,
            long seed) {
        Runner runner = new Runner(script.compile(Purpose.WRITE), run);
        run.params = params;
        run.ctx = ctx;
        run.spellings = new IdentityHashMap<>(2);
        SourceMap given = runner.within(() -> new SourceMap(RawJson.ofValid(source), run));
        ctx.put("_source", given);
        ctx.put("_now", run.nowMillis());
        return runner.value(seed, _ -> {
            if (!(ctx.get("op") instanceof String op)) throw new IllegalArgumentException("[ctx.op] must be a string");
            Map<String, @Nullable Object> metadata = new HashMap<>();
            for (String name : METADATA) metadata.put(name, plain(name, ctx.get(name), run));
            String unknownKey = unknownKeyOf(ctx, run);
            if (!op.equals("index") && !op.equals("create"))
                return new Rewrite(metadata, unknownKey, given.original(), given.original());
            if (!(ctx.get("_source") instanceof Map<?, ?> left))
                throw new IllegalArgumentException("[ctx._source] must be a map");
            Map<String, RawJson> after =
                    left instanceof SourceMap map ? map.encoded(0) : JsonValues.encode(left, given.original(), 0, run);
            // Joining them is the caller's work, and a script can repeat a long member many times for little.
            for (RawJson member : after.values()) run.allocate(member.length());
            return new Rewrite(metadata, unknownKey, given.original(), after);
        });
    }

    private static @Nullable Object plain(String name, @Nullable Object value, Run run) {
        if (value == null || value instanceof Number) return value;
        String text = Texts.of(value, run);
        if (text.length() > MAX_METADATA_LENGTH)
            throw new IllegalArgumentException(
                    "[ctx." + name + "] may have at most " + MAX_METADATA_LENGTH + " characters");
        return text;
    }

    private static @Nullable String unknownKeyOf(Map<?, ?> ctx, Run run) {
        for (Object key : ctx.keySet()) {
            boolean isKnown = key instanceof String name
                    && (name.equals("_source") || name.equals("_now") || METADATA.contains(name));
            if (!isKnown) return ScriptErrors.shortened(Texts.of(key, run));
        }
        return null;
    }

    /** Such as {@code index}, {@code noop} or {@code delete}. */
    public String op() {
        return (String) Objects.requireNonNull(ctx.get("op"));
    }

    /** A job refuses an unknown {@code op} or member of {@code ctx}, where an update overlooks them. */
    public void requireKnownContext() {
        if (unknownKey != null)
            throw SluiceException.illegalArgument("Invalid fields added to context [" + unknownKey + "]");
        List<String> known = List.of("noop", "index", "delete");
        if (!known.contains(op()))
            throw SluiceException.illegalArgument("Operation type [" + ScriptErrors.shortened(op())
                    + "] not allowed, only " + known + " are allowed");
    }

    public boolean changesSource() {
        return !JsonValues.areSame(after, before);
    }

    public byte[] source() {
        return RawJson.object(after).toBytes();
    }
}
