package io.sluice.script.compile;

import io.sluice.script.grammar.PainlessParser.TypeContext;
import io.sluice.script.library.Library;
import io.sluice.script.runtime.StandIn;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.Token;

/** A script's types are Java's classes. */
final class Types {
    /** The type of a value that is only known when the script runs. */
    static final Class<?> DEF = Object.class;

    /** The type of {@code null}. */
    static final Class<?> NULL = Void.class;

    private static final int MAX_DIMENSIONS = 8;

    /** Each of these widens to those after it. */
    private static final List<Class<?>> WIDTHS =
            List.of(byte.class, short.class, int.class, long.class, float.class, double.class);

    private Types() {}

    static Class<?> of(TypeContext type) {
        return of(type.start, type.dimension().size());
    }

    /** The type of a value, which {@code void} is not. */
    static Class<?> of(Token name, int dimensions) {
        Class<?> type = Library.type(name.getText());
        if (type == null || type == void.class) throw new Mistake(name, "cannot resolve type [" + name.getText() + "]");
        if (dimensions > MAX_DIMENSIONS)
            throw new Mistake(name, "an array may have at most " + MAX_DIMENSIONS + " dimensions");
        for (int i = 0; i < dimensions; i++) type = type.arrayType();
        return type;
    }

    static boolean isNumber(Class<?> type) {
        return type == char.class || WIDTHS.contains(type);
    }

    static boolean isWhole(Class<?> type) {
        return isNumber(type) && type != float.class && type != double.class;
    }

    /** Whether an operator must look at the value to know what to do. */
    static boolean isDynamic(Class<?> type) {
        return type == DEF || type == Character.class || type == Boolean.class || Number.class.isAssignableFrom(type);
    }

    static boolean widens(Class<?> from, Class<?> to) {
        if (from == char.class) return WIDTHS.indexOf(to) >= WIDTHS.indexOf(int.class);
        return WIDTHS.contains(from) && WIDTHS.indexOf(to) >= WIDTHS.indexOf(from);
    }

    /** The type in which two numbers are added. */
    static Class<?> promoted(Class<?> a, Class<?> b) {
        return WIDTHS.get(Math.max(WIDTHS.indexOf(int.class), Math.max(WIDTHS.indexOf(a), WIDTHS.indexOf(b))));
    }

    static Class<?> boxed(Class<?> type) {
        return MethodType.methodType(type).wrap().returnType();
    }

    static Class<?> unboxed(Class<?> type) {
        return MethodType.methodType(type).unwrap().returnType();
    }

    static String name(Class<?> type) {
        return type == DEF ? "def" : type == NULL ? "null" : type.getSimpleName();
    }

    /** Whether a value of it may be a {@link StandIn}. In a compiled class it is then only known by its interface. */
    static boolean hasStandIns(Class<?> type) {
        return type == HashMap.class || type == LinkedHashMap.class || type == ArrayList.class;
    }

    static ClassDesc descriptor(Class<?> type) {
        if (type.isArray()) return descriptor(type.componentType()).arrayType();
        if (hasStandIns(type)) return descriptor(type == ArrayList.class ? List.class : Map.class);
        return type.describeConstable().orElseThrow();
    }

    static MethodTypeDesc descriptor(Class<?> result, List<Class<?>> parameters) {
        return MethodTypeDesc.of(
                descriptor(result), parameters.stream().map(Types::descriptor).toList());
    }

    static TypeKind kind(Class<?> type) {
        return TypeKind.from(type);
    }
}
