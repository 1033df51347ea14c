package io.sluice.write;

import io.sluice.script.Script;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** Short ways to write operations in tests. Single quotes stand for double ones. */
public final class Operations {
    private Operations() {}

    public static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }

    public static Operation index(String id, String source) {
        return index(id, source, WriteCondition.NONE);
    }

    public static Operation index(String id, String source, WriteCondition condition) {
        return new Operation(id, null, condition, new Operation.Index(json(source)));
    }

    /** Its upsert is empty, and the script runs on that too. */
    public static Operation script(String id, String source, String params) {
        Script script = new Script(source, params.replace('\'', '"'));
        return new Operation(
                id,
                null,
                WriteCondition.NONE,
                new Operation.Scripted(script, json("{}"), true, false, "items", 1000, 7, false));
    }

    public static Operation update(String id, String changes) {
        return new Operation(id, null, WriteCondition.NONE, new Operation.Update(json(changes), null, true, true));
    }

    public static Operation delete(String id, WriteCondition condition) {
        return new Operation(id, null, condition, new Operation.Delete());
    }

    public static Operation get(String id) {
        return new Operation(id, null, WriteCondition.NONE, new Operation.Get(true));
    }

    public static WriteCondition external(long version) {
        return new WriteCondition(WriteCondition.Kind.EXTERNAL, version, 0);
    }

    /** An outcome in a few words, such as {@code CREATED v1 s0 t1}. */
    public static String describe(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Written written -> written.result() + " " + describe(written.revision());
            case Outcome.Found(Document found) ->
                describe(found.revision()) + " "
                        + new String(Objects.requireNonNull(found.source()), StandardCharsets.UTF_8).replace('"', '\'');
            case Outcome.Missing _ -> "missing";
            case Outcome.Conflict _ -> "conflict";
            case Outcome.Failed failed -> "failed " + failed.cause().status();
        };
    }

    public static List<String> describe(List<Outcome> outcomes) {
        return outcomes.stream().map(Operations::describe).toList();
    }

    private static String describe(Revision revision) {
        return "v" + revision.version() + " s" + revision.seqNo() + " t" + revision.term();
    }
}
