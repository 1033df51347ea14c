package io.sluice.script.compile;

import io.sluice.script.runtime.Program;
import io.sluice.script.runtime.Run;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A checked expression, or a statement if its type is void.
 *
 * @param writer leaves the value on the stack. It may be asked twice, so it makes its labels itself
 * @param constant the value of a literal
 */
record Code(
        Class<?> type,
        Consumer<CodeBuilder> writer,
        @Nullable Object constant) {
    static final Code NOTHING = new Code(void.class, _ -> {});
    static final Code NULL = new Code(Types.NULL, CodeBuilder::aconst_null);

    /** Every method of a compiled script has these first. */
    static final Code PROGRAM = new Code(Program.class, out -> out.aload(0));

    static final Code RUN = new Code(Run.class, out -> out.aload(1));

    Code(Class<?> type, Consumer<CodeBuilder> writer) {
        this(type, writer, null);
    }

    /** For a string, or a boxed primitive. */
    static Code literal(Object value) {
        ConstantDesc stored = switch (value) {
            case Boolean flag -> flag ? 1 : 0;
            case Character character -> (int) character;
            case Byte number -> (int) number;
            case Short number -> (int) number;
            default -> (ConstantDesc) value;
        };
        return new Code(Types.unboxed(value.getClass()), out -> out.loadConstant(stored), value);
    }

    /** Zero, false or null. */
    static Code zero(Class<?> type) {
        if (type == void.class) return NOTHING;
        if (!type.isPrimitive()) return NULL.typed(type);
        return literal(0)
                .then(type, out -> out.conversion(TypeKind.INT, Types.kind(type).asLoadable()));
    }

    /** One after the other. The type is the last one's. */
    static Code of(List<Code> parts) {
        Class<?> type = parts.isEmpty() ? void.class : parts.getLast().type;
        return new Code(type, out -> {
            for (Code part : parts) part.writer.accept(out);
        });
    }

    static Code of(Code... parts) {
        return of(List.of(parts));
    }

    /** Calls a static method of the runtime. The parts leave its arguments on the stack. */
    static Code call(Class<?> owner, String name, Class<?> result, List<Class<?>> parameters, Code... parts) {
        MethodTypeDesc descriptor = Types.descriptor(result, parameters);
        return of(parts).then(result, out -> out.invokestatic(Types.descriptor(owner), name, descriptor));
    }

    static Code onRun(String name, Class<?> result, Code... arguments) {
        List<Class<?>> parameters =
                Arrays.stream(arguments).<Class<?>>map(Code::type).toList();
        return of(RUN, of(arguments))
                .then(
                        result,
                        out -> out.invokevirtual(
                                Types.descriptor(Run.class), name, Types.descriptor(result, parameters)));
    }

    static Code choice(Code condition, Code then, Code otherwise) {
        return new Code(then.type, out -> {
            Label second = out.newLabel();
            Label end = out.newLabel();
            condition.write(out).ifeq(second);
            then.write(out).goto_(end).labelBinding(second);
            // A jump needs an instruction to land on, even if the method ends here.
            otherwise.write(out).labelBinding(end).nop();
        });
    }

    /** Whether that jump would be taken. */
    Code jumps(Opcode jump) {
        return then(boolean.class, out -> out.ifThenElse(jump, CodeBuilder::iconst_1, CodeBuilder::iconst_0));
    }

    Code then(Class<?> result, Consumer<CodeBuilder> next) {
        return new Code(result, out -> next.accept(write(out)));
    }

    Code typed(Class<?> other) {
        return new Code(other, writer);
    }

    Code dropped() {
        return switch (Types.kind(type).slotSize()) {
            case 0 -> this;
            case 1 -> then(void.class, CodeBuilder::pop);
            default -> then(void.class, CodeBuilder::pop2);
        };
    }

    CodeBuilder write(CodeBuilder out) {
        writer.accept(out);
        return out;
    }
}
