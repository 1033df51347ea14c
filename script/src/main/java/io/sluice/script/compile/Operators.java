package io.sluice.script.compile;

import io.sluice.script.runtime.Arithmetic;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.ScriptValues;
import io.sluice.script.runtime.Texts;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.OperatorInstruction;
import java.util.List;
import org.antlr.v4.runtime.Token;

/** Operators: as instructions if the types are known, and otherwise as calls of {@link Arithmetic}. */
final class Operators {
    /** @param opcodes for int, long, float and double, as far as it takes them */
    private record Operator(String method, List<Opcode> opcodes) {}

    private static final List<Class<?>> OPERANDS = List.of(int.class, long.class, float.class, double.class);
    private static final List<Class<?>> TWO = List.of(Types.DEF, Types.DEF);
    private static final List<Class<?>> TWO_AND_RUN = List.of(Types.DEF, Types.DEF, Run.class);

    private Operators() {}

    private static Operator named(String symbol) {
        return switch (symbol) {
            case "+" -> new Operator("add", List.of(Opcode.IADD, Opcode.LADD, Opcode.FADD, Opcode.DADD));
            case "-" -> new Operator("subtract", List.of(Opcode.ISUB, Opcode.LSUB, Opcode.FSUB, Opcode.DSUB));
            case "*" -> new Operator("multiply", List.of(Opcode.IMUL, Opcode.LMUL, Opcode.FMUL, Opcode.DMUL));
            case "/" -> new Operator("divide", List.of(Opcode.IDIV, Opcode.LDIV, Opcode.FDIV, Opcode.DDIV));
            case "%" -> new Operator("remainder", List.of(Opcode.IREM, Opcode.LREM, Opcode.FREM, Opcode.DREM));
            case "&" -> new Operator("and", List.of(Opcode.IAND, Opcode.LAND));
            case "|" -> new Operator("or", List.of(Opcode.IOR, Opcode.LOR));
            case "^" -> new Operator("xor", List.of(Opcode.IXOR, Opcode.LXOR));
            case "<<" -> new Operator("shiftLeft", List.of(Opcode.ISHL, Opcode.LSHL));
            case ">>" -> new Operator("shiftRight", List.of(Opcode.ISHR, Opcode.LSHR));
            case ">>>" -> new Operator("shiftUnsigned", List.of(Opcode.IUSHR, Opcode.LUSHR));
            default -> throw new IllegalStateException(symbol);
        };
    }

    static Code binary(String symbol, Code left, Code right, Token at, Body body) {
        return switch (symbol) {
            case "&&" ->
                Code.choice(
                        body.convert(left, boolean.class, at),
                        body.convert(right, boolean.class, at),
                        Code.literal(false));
            case "||" ->
                Code.choice(
                        body.convert(left, boolean.class, at),
                        Code.literal(true),
                        body.convert(right, boolean.class, at));
            case "==", "===" -> equal(left, right, symbol.length() == 3, at, body);
            case "!=", "!==" -> not(equal(left, right, symbol.length() == 3, at, body));
            case "<" -> compare("less", Opcode.IFLT, left, right, at, body);
            case "<=" -> compare("lessOrEqual", Opcode.IFLE, left, right, at, body);
            case ">" -> compare("greater", Opcode.IFGT, left, right, at, body);
            case ">=" -> compare("greaterOrEqual", Opcode.IFGE, left, right, at, body);
            default -> arithmetic(symbol, left, right, at, body);
        };
    }

    private static Code arithmetic(String symbol, Code left, Code right, Token at, Body body) {
        Operator operator = named(symbol);
        boolean adds = symbol.equals("+");
        if (adds && (left.type() == String.class || right.type() == String.class))
            return join(body.box(left, at), Code.of(body.box(right, at), body.mark(at)));
        boolean shifts = symbol.length() > 1;
        if (Types.isDynamic(left.type()) || Types.isDynamic(right.type())) {
            Code result = Code.call(
                    Arithmetic.class,
                    operator.method(),
                    Types.DEF,
                    adds ? TWO_AND_RUN : TWO,
                    body.box(left, at),
                    body.box(right, at),
                    body.mark(at),
                    adds ? Code.RUN : Code.NOTHING);
            // A shift's type is its left side's, whatever the distance is.
            return shifts && Types.isWhole(left.type())
                    ? body.convert(result, Types.promoted(left.type(), int.class), at)
                    : result;
        }
        if (left.type() == boolean.class && right.type() == boolean.class && "&|^".contains(symbol))
            return apply(operator.opcodes().getFirst(), boolean.class, left, right);
        Class<?> type = Types.promoted(left.type(), shifts ? int.class : right.type());
        int width = OPERANDS.indexOf(type);
        if (!Types.isNumber(left.type())
                || !Types.isNumber(right.type())
                || width >= operator.opcodes().size()
                || (shifts && !Types.isWhole(right.type()))) throw unfit(at, left, right);
        return apply(
                operator.opcodes().get(width),
                type,
                body.convert(left, type, at),
                body.cast(right, shifts ? int.class : type, at),
                body.mark(at));
    }

    private static Code apply(Opcode opcode, Class<?> result, Code... parts) {
        return Code.of(parts).then(result, out -> out.with(OperatorInstruction.of(opcode)));
    }

    /** Both must be boxed. */
    static Code join(Code left, Code right) {
        return Code.call(Texts.class, "join", String.class, TWO_AND_RUN, left, right, Code.RUN);
    }

    private static Code equal(Code left, Code right, boolean identical, Token at, Body body) {
        if (left.type() == boolean.class && right.type() == boolean.class)
            return Code.of(left, right).jumps(Opcode.IF_ICMPEQ);
        if (left.type().isPrimitive() && right.type().isPrimitive())
            return compare("equal", Opcode.IFEQ, left, right, at, body);
        Code both = Code.of(body.box(left, at), body.box(right, at));
        if (identical || left.type() == Types.NULL || right.type() == Types.NULL) return both.jumps(Opcode.IF_ACMPEQ);
        // As in Painless, an Integer never equals a Long if both types are declared.
        if (isDeclaredClass(left.type()) && isDeclaredClass(right.type()))
            return Code.call(ScriptValues.class, "same", boolean.class, TWO_AND_RUN, both, body.mark(at), Code.RUN);
        return Code.call(Arithmetic.class, "equal", boolean.class, TWO_AND_RUN, both, body.mark(at), Code.RUN);
    }

    private static boolean isDeclaredClass(Class<?> type) {
        return type != Types.DEF && !type.isPrimitive();
    }

    private static Code compare(String method, Opcode jump, Code left, Code right, Token at, Body body) {
        if (Types.isDynamic(left.type()) || Types.isDynamic(right.type()))
            return Code.call(
                    Arithmetic.class,
                    method,
                    boolean.class,
                    TWO,
                    body.box(left, at),
                    body.box(right, at),
                    body.mark(at));
        if (!Types.isNumber(left.type()) || !Types.isNumber(right.type())) throw unfit(at, left, right);
        Class<?> type = Types.promoted(left.type(), right.type());
        Code both = Code.of(body.convert(left, type, at), body.convert(right, type, at));
        if (type == int.class) return both.jumps(Opcode.valueOf(jump.name().replace("IF", "IF_ICMP")));
        // What is not a number must fail every comparison.
        boolean less = jump == Opcode.IFLT || jump == Opcode.IFLE;
        Opcode sign = type == long.class
                ? Opcode.LCMP
                : type == float.class ? (less ? Opcode.FCMPG : Opcode.FCMPL) : (less ? Opcode.DCMPG : Opcode.DCMPL);
        return apply(sign, int.class, both).jumps(jump);
    }

    static Code unary(Token operator, Code value, Body body) {
        String symbol = operator.getText();
        if (symbol.equals("!")) return not(body.convert(value, boolean.class, operator));
        if (symbol.equals("~")) return arithmetic("^", value, Code.literal(-1), operator, body);
        return arithmetic("*", value, Code.literal(symbol.equals("-") ? -1 : 1), operator, body);
    }

    private static Code not(Code condition) {
        return condition.jumps(Opcode.IFEQ);
    }

    private static Mistake unfit(Token at, Code left, Code right) {
        return new Mistake(
                at,
                "Cannot apply [" + at.getText() + "] to types [" + Types.name(left.type()) + "] and ["
                        + Types.name(right.type()) + "].");
    }
}
