package io.sluice.script.compile;

import io.sluice.script.library.Library;
import io.sluice.script.library.Member;
import io.sluice.script.runtime.ElementAccess;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.Texts;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Calls of the script's functions and of the library. */
final class Calls {
    /** What the JDK's methods in the table allocate at most, apart from strings: a date with its parts. */
    private static final long OBJECT_BYTES = 128;

    /** Parsing or shifting a date, or making an exception. */
    private static final long OBJECT_STEPS = 16;

    private Calls() {}

    static Code byName(Token name, List<Argument> arguments, Body body) {
        Unit.Function function = body.unit.function(name.getText(), arguments.size());
        if (function != null)
            return function.call(Code.of(Code.of(converted(arguments, function.parameters())), body.mark(name)));
        Member member = Library.staticMethod(Library.class, name.getText(), arguments.size());
        if (member == null)
            throw new Mistake(name, "Unknown call [" + name.getText() + "] with [" + arguments.size() + "] arguments.");
        return invoke(member, converted(arguments, member.parameters()), body.mark(name), body.unit);
    }

    static Code onType(Class<?> owner, Token name, List<Argument> arguments, Body body) {
        Member member = Library.staticMethod(owner, name.getText(), arguments.size());
        if (member == null) throw missing(owner, name, arguments);
        return invoke(member, converted(arguments, member.parameters()), body.mark(name), body.unit);
    }

    static Code onValue(Code owner, Token name, Token at, List<Argument> arguments, Body body) {
        List<Member> candidates = Library.methods(name.getText(), arguments.size());
        if (owner.type() == Types.DEF) {
            // No value could have it, so the script is refused before it meets a document.
            if (candidates.isEmpty()) throw missing(Types.DEF, name, arguments);
            List<Code> values = new ArrayList<>();
            for (Argument argument : arguments) values.add(argument.unconverted(lambdaAt(values.size(), candidates)));
            Code described = Code.literal("method [" + name.getText() + "] with " + arguments.size() + " arguments");
            return dispatch(
                    candidates,
                    owner,
                    values,
                    body.mark(at),
                    body.unit,
                    value -> Code.call(
                                    ElementAccess.class,
                                    "unknown",
                                    RuntimeException.class,
                                    List.of(Types.DEF, String.class),
                                    value,
                                    described)
                            .then(Types.DEF, CodeBuilder::athrow));
        }
        Class<?> type = Types.boxed(owner.type());
        Member member = type == Types.NULL ? null : pick(candidates, type);
        if (member == null) throw missing(owner.type(), name, arguments);
        List<Code> values = new ArrayList<>(List.of(body.convert(owner, type, at)));
        values.addAll(converted(arguments, member.parameters()));
        return invoke(member, values, body.mark(at), body.unit);
    }

    static @Nullable Member pick(List<Member> candidates, Class<?> type) {
        return candidates.stream()
                .filter(member -> member.owner().isAssignableFrom(type))
                .findFirst()
                .orElse(null);
    }

    private static Class<?> lambdaAt(int position, List<Member> candidates) {
        return candidates.stream()
                .<Class<?>>map(member -> member.parameters().get(position))
                .filter(Lambdas::isLambda)
                .findFirst()
                .orElse(Types.DEF);
    }

    private static List<Code> converted(List<Argument> arguments, List<Class<?>> parameters) {
        List<Code> values = new ArrayList<>();
        for (Argument argument : arguments) values.add(argument.as(parameters.get(values.size())));
        return values;
    }

    /** A method for this one call tests the value's type, so that the JIT compiler profiles each call apart. */
    static Code dispatch(
            List<Member> candidates,
            Code owner,
            List<Code> arguments,
            Code mark,
            Unit unit,
            UnaryOperator<Code> otherwise) {
        List<Class<?>> types = new ArrayList<>(List.of(Types.DEF));
        arguments.forEach(argument -> types.add(argument.type()));
        List<Code> values = new ArrayList<>();
        int slot = 2;
        for (Class<?> type : types) {
            values.add(Variable.inSlot(type, slot).load());
            slot += Types.kind(type).slotSize();
        }
        Code chain = otherwise.apply(values.getFirst());
        for (Member member : candidates.reversed()) {
            List<Code> fitted = new ArrayList<>(List.of(late(values.getFirst(), member.owner())));
            for (int i = 1; i < values.size(); i++)
                fitted.add(late(values.get(i), member.parameters().get(i - 1)));
            Code call = invoke(member, fitted, Code.NOTHING, unit);
            Code result = call.type() == void.class ? Code.of(call, Code.NULL) : late(call, Types.DEF);
            chain = Code.choice(
                    Expressions.isInstance(values.getFirst(), member.owner()),
                    result.then(Types.DEF, CodeBuilder::areturn),
                    chain);
        }
        Unit.Function site = unit.addSite(types, chain.then(void.class, CodeBuilder::areturn));
        return site.call(Code.of(owner, Code.of(arguments), mark));
    }

    /** A value that cannot fit fails only if this candidate is the one. */
    private static Code late(Code value, Class<?> to) {
        Code direct = Conversions.tryConvert(value, to, false, Code.NOTHING);
        return direct != null ? direct : late(late(value, Types.DEF), to);
    }

    /** @param values the receiver, if there is one, and the arguments */
    static Code invoke(Member member, List<Code> values, Code mark, Unit unit) {
        if (member.varies()) unit.varies = true;
        Executable target = member.target();
        List<Class<?>> parameters = List.of(target.getParameterTypes());
        if (target.getDeclaringClass().getPackage().equals(Library.class.getPackage())) {
            return Code.call(
                    target.getDeclaringClass(),
                    target.getName(),
                    member.result(),
                    parameters,
                    Code.of(values),
                    mark,
                    member.takesRun() ? Code.RUN : Code.NOTHING);
        }
        ClassDesc owner = Types.descriptor(member.owner());
        Code operands = Code.of(Code.of(values.stream().map(Calls::read).toList()), mark);
        Code call;
        if (!(target instanceof Method)) {
            call = Code.of(new Code(member.owner(), out -> out.new_(owner).dup()), operands)
                    .then(
                            member.owner(),
                            out -> out.invokespecial(
                                    owner, ConstantDescs.INIT_NAME, Types.descriptor(void.class, parameters)));
        } else {
            boolean isInterface = member.owner().isInterface();
            Opcode opcode = member.isStatic()
                    ? Opcode.INVOKESTATIC
                    : isInterface ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
            MethodTypeDesc descriptor = Types.descriptor(member.result(), parameters);
            call = operands.then(
                    member.result(), out -> out.invoke(opcode, owner, member.name(), descriptor, isInterface));
        }
        return paidFor(call);
    }

    private static Code read(Code value) {
        if (!CharSequence.class.isAssignableFrom(value.type())) return value;
        return Code.call(
                        Texts.class,
                        "read",
                        void.class,
                        List.of(CharSequence.class, Run.class),
                        value.then(value.type(), CodeBuilder::dup),
                        Code.RUN)
                .typed(value.type());
    }

    private static Code paidFor(Code call) {
        Class<?> type = call.type();
        if (type == String.class)
            return Code.call(Texts.class, "made", String.class, List.of(String.class, Run.class), call, Code.RUN);
        if (type.isPrimitive() || type.isEnum() || Types.isDynamic(type)) return call;
        long steps = Exception.class.isAssignableFrom(type) ? Statements.EXCEPTION_STEPS : OBJECT_STEPS;
        return Code.of(
                        call,
                        Code.onRun("allocate", void.class, Code.literal(OBJECT_BYTES * steps / OBJECT_STEPS)),
                        Code.onRun("step", void.class, Code.literal(steps)))
                .typed(type);
    }

    private static Mistake missing(Class<?> owner, Token name, List<Argument> arguments) {
        String what = name.getText().equals(Member.NEW) ? "constructor" : "method [" + name.getText() + "]";
        return new Mistake(
                name,
                "[" + Types.name(owner) + "] has no " + what + " with " + arguments.size()
                        + " arguments that a script may call");
    }
}
