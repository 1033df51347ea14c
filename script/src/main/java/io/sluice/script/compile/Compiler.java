package io.sluice.script.compile;

import io.sluice.script.grammar.PainlessParser;
import io.sluice.script.grammar.PainlessParser.EmptyStatementContext;
import io.sluice.script.grammar.PainlessParser.FunctionContext;
import io.sluice.script.runtime.Doc;
import io.sluice.script.runtime.Program;
import io.sluice.script.runtime.Run;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compiles scripts. Any thread may call it. */
public final class Compiler {
    private static final int MAX_PARAMETERS = 100;

    /** A compiled script, what it depends on, the size of its class file, and its form for batches if it has one. */
    public record Result(
            Program program,
            boolean varies,
            boolean usesScore,
            int classBytes,
            @Nullable BatchForm batchForm) {}

    private Compiler() {}

    /**
     * Throws a {@link Mistake} if the script has one.
     *
     * @param result void, boolean, double or a reference type, which picks the entry of the {@link Program}
     * @param variables those of the {@link Run} that the script may use, by their names in scripts
     */
    public static Result compile(String source, Class<?> result, List<String> variables) {
        Syntax syntax = Syntax.of(source);
        PainlessParser.ScriptContext script = syntax.tree();
        Unit unit = new Unit();
        List<Unit.Function> functions = script.function().stream()
                .map(function -> declare(function, unit))
                .toList();
        for (int i = 0; i < functions.size(); i++) define(script.function(i), functions.get(i), unit);

        Body body = new Body(unit, script.start, result, List.of(), null);
        List<Code> parts = new ArrayList<>();
        for (String name : variables) {
            if (!syntax.names().contains(name)) continue;
            Code value = variable(name);
            Variable variable = body.temporary(value.type());
            body.declare(name, variable);
            parts.add(variable.store(value));
        }
        if (script.statement().stream().allMatch(EmptyStatementContext.class::isInstance))
            throw new Mistake(0, "the script is empty");
        parts.add(new Statements(body).whole(script.statement()).code());
        Unit.Function main = new Unit.Function("main", result, List.of());
        unit.define(main, body.around(Code.of(parts)));
        defineEntry(main, unit);

        byte[] bytes = bytesOf(unit);
        return new Result(
                load(bytes),
                unit.varies,
                variables.contains("_score") && syntax.names().contains("_score"),
                bytes.length,
                result == double.class ? BatchForm.of(source, script) : null);
    }

    private static Unit.Function declare(FunctionContext function, Unit unit) {
        if (function.parameter().size() > MAX_PARAMETERS)
            throw new Mistake(function.start, "a function may have at most " + MAX_PARAMETERS + " parameters");
        Class<?> result = function.type().getText().equals("void") ? void.class : Types.of(function.type());
        return unit.declare(
                function.ID().getSymbol(),
                result,
                function.parameter().stream()
                        .<Class<?>>map(parameter -> Types.of(parameter.type()))
                        .toList());
    }

    private static void define(FunctionContext text, Unit.Function function, Unit unit) {
        Body body = new Body(unit, text.start, function.result(), function.parameters(), null);
        for (int i = 0; i < function.parameters().size(); i++)
            body.declare(text.parameter(i).stop, body.parameters.get(i));
        Statements.Checked statements = new Statements(body).whole(text.block().statement());
        if (statements.completes() && function.result() != void.class)
            throw new Mistake(
                    text.start,
                    "not all paths provide a return value for function ["
                            + text.ID().getText() + "]");
        unit.define(function, body.around(statements.code()));
    }

    private static Code variable(String name) {
        return switch (name) {
            case "_score" -> field("score", double.class);
            case "_value" -> field("value", Types.DEF);
            case "doc" -> field(name, Doc.class);
            default -> field(name, Map.class);
        };
    }

    private static Code field(String name, Class<?> type) {
        return Code.RUN.then(type, out -> out.getfield(Types.descriptor(Run.class), name, Types.descriptor(type)));
    }

    private static void defineEntry(Unit.Function main, Unit unit) {
        Class<?> result = main.result() == boolean.class || main.result() == double.class ? main.result() : Types.DEF;
        String name = result == boolean.class ? "test" : result == double.class ? "number" : "value";
        Code value = Code.of(main.call(Code.NOTHING), main.result() == void.class ? Code.NULL : Code.NOTHING);
        unit.define(
                new Unit.Function(name, result, List.of()),
                value.then(void.class, out -> out.return_(Types.kind(result))));
    }

    private static byte[] bytesOf(Unit unit) {
        try {
            return unit.toBytes();
        } catch (IllegalArgumentException e) {
            String complaint = String.valueOf(e.getMessage());
            if (!complaint.startsWith("Code length") && !complaint.startsWith("Constant pool is too large")) throw e;
            throw new Mistake(0, "the script is too large to compile. Move long lists of values to [params]");
        }
    }

    /** A hidden class is unloaded once nothing refers to it. */
    private static Program load(byte[] bytes) {
        try {
            return (Program) MethodHandles.lookup()
                    .defineHiddenClass(bytes, true)
                    .lookupClass()
                    .getDeclaredConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("a compiled script could not be loaded", e);
        }
    }
}
