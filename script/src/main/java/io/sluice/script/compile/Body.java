package io.sluice.script.compile;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** One method of the compiled class while it is being checked: the script's own, a function's or a lambda's. */
final class Body {
    private static final int MAX_SLOTS = 1000;

    /** After the program and the run. */
    private static final int FIRST_SLOT = 2;

    final Unit unit;
    final Class<?> result;
    final Expressions expressions = new Expressions(this);
    final List<Variable> parameters = new ArrayList<>();

    /** The variables of the enclosing method that a lambda uses, which it gets as an array. */
    final Map<String, Variable> captured = new LinkedHashMap<>();

    private final @Nullable Body enclosing;
    private final Map<String, Variable> captures = new HashMap<>();
    private final LinkedHashMap<String, Variable> variables = new LinkedHashMap<>();
    private final Variable position;
    private final Token start;
    private int slots = FIRST_SLOT;

    Body(Unit unit, Token start, Class<?> result, List<Class<?>> parameterTypes, @Nullable Body enclosing) {
        this.unit = unit;
        this.start = start;
        this.result = result;
        this.enclosing = enclosing;
        for (Class<?> type : parameterTypes) parameters.add(temporary(type));
        this.position = temporary(int.class);
    }

    /** It lasts until the end of the scope. */
    Variable temporary(Class<?> type) {
        Variable variable = Variable.inSlot(type, slots);
        slots += Types.kind(type).slotSize();
        if (slots > MAX_SLOTS)
            throw new Mistake(start, "a function has more than " + MAX_SLOTS + " variables and intermediate values");
        return variable;
    }

    void declare(Token name, Variable variable) {
        if (variables.containsKey(name.getText()))
            throw new Mistake(name, "variable [" + name.getText() + "] is already defined");
        declare(name.getText(), variable);
    }

    void declare(String name, Variable variable) {
        variables.put(name, variable);
    }

    Variable variable(Token name) {
        String text = name.getText();
        Variable known = variables.getOrDefault(text, captures.get(text));
        if (known != null) return known;
        if (enclosing == null) throw new Mistake(name, "cannot resolve symbol [" + text + "]");
        Variable outer = enclosing.variable(name);
        Code element = Code.of(parameters.getFirst().load(), Code.literal(captured.size()))
                .then(Types.DEF, CodeBuilder::aaload);
        Variable capture = new Variable(convert(element, outer.type(), name), null);
        captured.put(text, outer);
        captures.put(text, capture);
        return capture;
    }

    /** What the work declares is gone after it. */
    <T> T scoped(Supplier<T> work) {
        int slotsBefore = slots;
        int variablesBefore = variables.size();
        T made = work.get();
        slots = slotsBefore;
        while (variables.size() > variablesBefore) variables.pollLastEntry();
        return made;
    }

    /** Notes where the script stands, for the message of a failure. The JIT compiler leaves nothing of it in the fast path. */
    Code mark(Token at) {
        return position.store(Code.literal(at.getStartIndex()));
    }

    Code convert(Code value, Class<?> to, Token at) {
        return Conversions.convert(value, to, false, at, mark(at));
    }

    Code cast(Code value, Class<?> to, Token at) {
        return Conversions.convert(value, to, true, at, mark(at));
    }

    Code box(Code value, Token at) {
        return convert(value, Types.DEF, at);
    }

    /** The value must have the method's type. */
    Code exit(Code value) {
        return Code.of(value, Code.onRun("leave", void.class)).then(void.class, out -> out.return_(Types.kind(result)));
    }

    /** The whole method, which returns zero or null if its statements end without a result. */
    Code around(Code statements) {
        Code failed = Code.onRun("failedAt", void.class, position.load());
        return new Code(void.class, out -> {
            Label first = mark(start).write(out).newBoundLabel();
            Code.of(Code.onRun("enter", void.class), statements, exit(Code.zero(result)))
                    .write(out);
            Label handler = out.newBoundLabel();
            failed.write(out).athrow().exceptionCatchAll(first, handler, handler);
        });
    }
}
