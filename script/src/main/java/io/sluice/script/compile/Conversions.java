package io.sluice.script.compile;

import io.sluice.script.runtime.Casts;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** From one type to another. */
final class Conversions {
    private Conversions() {}

    /** @param mark is run before a step that may fail */
    static Code convert(Code value, Class<?> to, boolean explicit, Token at, Code mark) {
        Code converted = tryConvert(value, to, explicit, mark);
        if (converted == null)
            throw new Mistake(at, "Cannot cast from [" + Types.name(value.type()) + "] to [" + Types.name(to) + "].");
        return converted;
    }

    static @Nullable Code tryConvert(Code value, Class<?> to, boolean explicit, Code mark) {
        Class<?> from = value.type();
        if (from == void.class || to == void.class) return null;
        if (from == to) return value;
        if (from == Types.NULL) return to.isPrimitive() ? null : value.typed(to);
        if (from.isPrimitive())
            return to.isPrimitive() ? between(value, to, explicit) : toReference(value, to, explicit);
        if (to.isPrimitive()) {
            boolean fits = Types.isDynamic(from) || (explicit && from == String.class && to == char.class);
            return fits ? unbox(Code.of(value, mark), to, explicit) : null;
        }
        if (to.isAssignableFrom(from)) return value.typed(to);
        if (from == Types.DEF && Types.unboxed(to).isPrimitive()) return rebox(Code.of(value, mark), to, explicit);
        if (from == Types.DEF && to == String.class && explicit)
            return Code.call(Casts.class, "toText", String.class, List.of(Types.DEF), value, mark);
        if (from != Types.DEF && !(explicit && from.isAssignableFrom(to))) return null;
        Code marked = Code.of(value, mark);
        return (Types.hasStandIns(to) ? askAbout(marked, to, "requireInstance", Types.DEF) : marked)
                .then(to, out -> out.checkcast(Types.descriptor(to)));
    }

    /** Calls a method of {@link Casts} with a value and a class. */
    static Code askAbout(Code value, Class<?> type, String method, Class<?> result) {
        Code constant = new Code(
                Class.class, out -> out.loadConstant(type.describeConstable().orElseThrow()));
        return Code.call(Casts.class, method, result, List.of(Types.DEF, Class.class), value, constant);
    }

    private static @Nullable Code between(Code value, Class<?> to, boolean explicit) {
        Class<?> from = value.type();
        if (!Types.isNumber(from) || !Types.isNumber(to)) return null;
        if (!explicit && !Types.widens(from, to) && !isSmallConstant(value, to)) return null;
        return value.then(to, out -> out.conversion(Types.kind(from).asLoadable(), Types.kind(to)));
    }

    private static boolean isSmallConstant(Code value, Class<?> to) {
        if (!(value.constant() instanceof Integer boxed)) return false;
        int number = boxed;
        return (to == byte.class && number == (byte) number)
                || (to == short.class && number == (short) number)
                || (to == char.class && number == (char) number);
    }

    private static @Nullable Code toReference(Code value, Class<?> to, boolean explicit) {
        if (to.isAssignableFrom(Types.boxed(value.type()))) return box(value).typed(to);
        if (explicit && value.type() == char.class && to == String.class)
            return Code.call(String.class, "valueOf", String.class, List.of(char.class), value);
        Code widened = between(value, Types.unboxed(to), explicit);
        return widened == null ? null : box(widened);
    }

    private static Code box(Code value) {
        Class<?> boxed = Types.boxed(value.type());
        return Code.call(boxed, "valueOf", boxed, List.of(value.type()), value);
    }

    private static Code unbox(Code value, Class<?> to, boolean explicit) {
        String name =
                Character.toUpperCase(to.getName().charAt(0)) + to.getName().substring(1);
        return Code.call(Casts.class, (explicit ? "to" : "as") + name, to, List.of(Types.DEF), value);
    }

    /** Null stays null. */
    private static Code rebox(Code value, Class<?> to, boolean explicit) {
        Code isNull = value.then(Types.DEF, CodeBuilder::dup).jumps(Opcode.IFNULL);
        Code keep = new Code(to, out -> out.pop().aconst_null());
        return Code.choice(isNull, keep, box(unbox(Code.NOTHING, Types.unboxed(to), explicit)));
    }
}
