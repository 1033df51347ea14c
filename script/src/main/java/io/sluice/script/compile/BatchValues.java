package io.sluice.script.compile;

import io.sluice.script.batch.DocNumbers;
import io.sluice.script.batch.Expression;
import io.sluice.script.batch.Operation;
import io.sluice.script.library.Library;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The values of a script whose parameters and fields are known, and what its operators and methods make of them. Each then has a
 * known type, even a {@code def}. What is not here throws {@link Unsupported}.
 */
final class BatchValues {
    /** Branches of different types double the work that follows them. */
    private static final int MAX_STEPS = 2_000;

    /** Each is looked up in every segment. */
    private static final int MAX_KEYWORDS = 64;

    private static final Expression INT_LIMIT = Expression.constant(0x1p31);

    /** Below it, a quotient of doubles never rounds up to the next whole number. */
    private static final Expression LONG_LIMIT = Expression.constant(0x1p52);

    private static final List<Class<?>> TYPES =
            List.of(int.class, long.class, float.class, double.class, boolean.class);

    /** The script runs a document at a time. */
    static final class Unsupported extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unsupported() {
            super(null, null, false, false);
        }
    }

    sealed interface Value {}

    /** A number or a boolean. */
    record Primitive(Expression lanes, Class<?> type, boolean isDef) implements Value {}

    /** A string, or a map or a list of parameters. */
    record Known(Object object) implements Value {}

    /** A {@code def} whose type differs between documents. */
    private record Either(Expression condition, Value then, Value otherwise) implements Value {}

    record Document() implements Value {}

    private record Field(String name, DocNumbers.Type type) implements Value {}

    /** The first value of a field. */
    private record Keyword(String field) implements Value {}

    private record Moment(Expression millis, boolean isInstant) implements Value {}

    private final DocNumbers doc;
    private int steps;

    BatchValues(DocNumbers doc) {
        this.doc = doc;
    }

    void step() {
        if (++steps > MAX_STEPS) throw new Unsupported();
    }

    static Value constant(@Nullable Object value, boolean isDef) {
        return switch (value) {
            case Integer number -> new Primitive(Expression.constant(number), int.class, isDef);
            case Long number -> rounded(Expression.constant(number.doubleValue()), long.class, isDef);
            case Float number -> new Primitive(Expression.constant(number), float.class, isDef);
            case Double number -> new Primitive(Expression.constant(number), double.class, isDef);
            case Boolean flag -> new Primitive(flag ? Expression.ONE : Expression.ZERO, boolean.class, isDef);
            case String text -> new Known(text);
            case Map<?, ?> map -> new Known(map);
            case List<?> list -> new Known(list);
            case null, default -> throw new Unsupported();
        };
    }

    /** An exact result as that type holds it. It is unknown if a whole number would overflow. */
    private static Primitive rounded(Expression exact, Class<?> type, boolean isDef) {
        Expression lanes = type == double.class
                ? exact
                : type == float.class
                        ? exact.apply(Operation.TO_FLOAT)
                        : exact.apply(Operation.TO_WHOLE, type == int.class ? INT_LIMIT : LONG_LIMIT);
        return new Primitive(lanes, type, isDef);
    }

    Value each(Value value, UnaryOperator<Value> change) {
        step();
        return value instanceof Either(Expression condition, Value then, Value otherwise)
                ? either(condition, each(then, change), each(otherwise, change))
                : change.apply(value);
    }

    static Value either(Expression condition, Value then, Value otherwise) {
        return then instanceof Primitive a && otherwise instanceof Primitive b && a.type == b.type
                ? new Primitive(condition.select(a.lanes, b.lanes), a.type, a.isDef)
                : new Either(condition, then, otherwise);
    }

    /** As declared. */
    static Class<?> typeOf(Value value) {
        return value instanceof Primitive primitive && !primitive.isDef ? primitive.type : Types.DEF;
    }

    /** It is unknown where computing the value fails. */
    Expression success(Value value) {
        step();
        return switch (value) {
            case Primitive primitive -> primitive.lanes;
            case Moment moment -> moment.millis;
            case Keyword keyword -> doc.among(keyword.field, List.of(), true);
            case Field field -> field.type == DocNumbers.Type.UNMAPPED ? Expression.UNKNOWN : Expression.ZERO;
            case Either either -> either.condition.select(success(either.then), success(either.otherwise));
            case Known _, Document _ -> Expression.ZERO;
        };
    }

    Value convert(Value value, Class<?> to, boolean explicit) {
        return each(value, one -> {
            if (to == Types.DEF)
                return one instanceof Primitive from ? new Primitive(from.lanes, from.type, true) : one;
            if (!(one instanceof Primitive from) || !TYPES.contains(to)) throw new Unsupported();
            if (from.type == to || (Types.widens(from.type, to) && to != float.class))
                return new Primitive(from.lanes, to, false);
            if (!Types.isNumber(from.type) || !Types.isNumber(to) || !(explicit || Types.widens(from.type, to)))
                throw new Unsupported();
            return rounded(from.lanes, to, false);
        });
    }

    Expression lanes(Value value, Class<?> type) {
        return ((Primitive) convert(value, type, false)).lanes;
    }

    /** As {@code x += y} leaves it. */
    Value changed(Value old, String symbol, Value operand) {
        return each(old, one -> {
            if (!(one instanceof Primitive before)) throw new Unsupported();
            return convert(convert(binary(symbol, one, operand), before.type, true), typeOf(one), false);
        });
    }

    Value binary(String symbol, Value left, Value right) {
        if (symbol.equals("&&"))
            return flag(lanes(left, boolean.class).select(lanes(right, boolean.class), Expression.ZERO));
        if (symbol.equals("||"))
            return flag(lanes(left, boolean.class).select(Expression.ONE, lanes(right, boolean.class)));
        return each(left, a -> each(right, b -> arithmetic(symbol, a, b)));
    }

    static Value flag(Expression condition) {
        return new Primitive(condition, boolean.class, false);
    }

    private Expression among(String field, List<?> wanted, boolean firstOnly) {
        if (wanted.size() > MAX_KEYWORDS || !wanted.stream().allMatch(String.class::isInstance))
            throw new Unsupported();
        return doc.among(field, wanted.stream().map(String.class::cast).toList(), firstOnly);
    }

    private Expression areEqual(Value a, Value b) {
        if (a instanceof Keyword(String field) && b instanceof Known(String text))
            return among(field, List.of(text), true);
        if (b instanceof Keyword(String field) && a instanceof Known(String text))
            return among(field, List.of(text), true);
        throw new Unsupported();
    }

    private Value arithmetic(String symbol, Value first, Value second) {
        if (!(first instanceof Primitive) && symbol.equals("==")) return flag(areEqual(first, second));
        if (!(first instanceof Primitive) && symbol.equals("!="))
            return flag(areEqual(first, second).not());
        if (!(first instanceof Primitive left && second instanceof Primitive right)) throw new Unsupported();
        boolean flags = left.type == boolean.class && (symbol.equals("==") || symbol.equals("!="));
        Class<?> type = flags ? boolean.class : Types.promoted(left.type, right.type);
        Expression a = lanes(left, type);
        Expression b = lanes(right, type);
        boolean isDef = left.isDef || right.isDef;
        return switch (symbol) {
            case "+" -> rounded(a.plus(b), type, isDef);
            case "-" -> rounded(a.minus(b), type, isDef);
            case "*" -> rounded(a.times(b), type, isDef);
            case "/" -> rounded(a.over(b), type, isDef);
            case "%" -> rounded(a.apply(Operation.REMAINDER, b), type, isDef);
            case "<" -> flag(a.isLessThan(b));
            case ">" -> flag(b.isLessThan(a));
            case "<=" -> flag(b.isLessThan(a).not());
            case ">=" -> flag(a.isLessThan(b).not());
            case "!=" -> flag(a.differsFrom(b));
            case "==" -> flag(a.differsFrom(b).not());
            default -> throw new Unsupported();
        };
    }

    /** {@code owner[key]}. */
    Value element(Value owner, Value key) {
        if (owner instanceof Document && key instanceof Known(String name)) {
            if (doc.typeOf(name) == DocNumbers.Type.OTHER) throw new Unsupported();
            return new Field(name, doc.typeOf(name));
        }
        if (owner instanceof Known(Map<?, ?> map) && key instanceof Known(String name))
            return constant(map.get(name), true);
        if (owner instanceof Known(List<?> list) && key instanceof Primitive place && place.type == int.class) {
            double at = valueOf(place);
            if (at >= 0 && at < list.size()) return constant(list.get((int) at), true);
        }
        throw new Unsupported();
    }

    /** {@code owner.name} is a getter if the owner has one, and otherwise a map's key. */
    Value property(Value owner, String name) {
        String capital = name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1);
        if (!(owner instanceof Known || owner instanceof Document))
            return each(owner, one -> call(one, (name.equals("empty") ? "is" : "get") + capital, List.of()));
        if (Calls.pick(Library.methods("get" + capital, 0), Map.class) != null
                || Calls.pick(Library.methods("is" + capital, 0), Map.class) != null) throw new Unsupported();
        return element(owner, new Known(name));
    }

    Value call(Value owner, String method, List<Value> arguments) {
        return each(owner, one -> switch (one) {
            case Document _
            when method.equals("containsKey") && arguments.getFirst() instanceof Known(String name) ->
                constant(doc.typeOf(name) != DocNumbers.Type.UNMAPPED, false);
            case Field field
            when method.equals("contains")
                    && field.type == DocNumbers.Type.KEYWORD
                    && arguments.getFirst() instanceof Known(String text) ->
                new Primitive(among(field.name, List.of(text), false), boolean.class, true);
            case Known(List<?> list)
            when method.equals("contains") && arguments.getFirst() instanceof Keyword(String field) ->
                new Primitive(among(field, list, true), boolean.class, true);
            case Keyword _
            when method.equals("equals") -> new Primitive(areEqual(one, arguments.getFirst()), boolean.class, true);
            case Field field when arguments.isEmpty() -> ofField(field, method);
            case Field field
            when method.equals("arcDistance") && field.type == DocNumbers.Type.PLACE ->
                new Primitive(
                        doc.metresTo(field.name, valueOf(arguments.get(0)), valueOf(arguments.get(1))),
                        double.class,
                        true);
            case Moment moment when method.equals("toInstant") && !moment.isInstant -> new Moment(moment.millis, true);
            case Moment moment
            when method.equals(moment.isInstant ? "toEpochMilli" : "getMillis") ->
                new Primitive(moment.millis, long.class, true);
            default -> throw new Unsupported();
        });
    }

    /** It must be the same for all documents. */
    private double valueOf(Value number) {
        Double known = lanes(number, double.class).value();
        if (known == null || known.isNaN()) throw new Unsupported();
        return known;
    }

    private Value ofField(Field field, String method) {
        Expression count = field.type == DocNumbers.Type.UNMAPPED ? Expression.UNKNOWN : doc.count(field.name);
        return switch (method) {
            case "size" -> new Primitive(count, int.class, true);
            case "isEmpty" -> new Primitive(count.differsFrom(Expression.ZERO).not(), boolean.class, true);
            case "getValue" ->
                switch (field.type) {
                    case WHOLE -> rounded(doc.first(field.name), long.class, true);
                    case DECIMAL -> new Primitive(doc.first(field.name), double.class, true);
                    case FLAG -> new Primitive(doc.first(field.name).differsFrom(Expression.ZERO), boolean.class, true);
                    case DATE -> new Moment(rounded(doc.first(field.name), long.class, true).lanes, false);
                    case KEYWORD -> new Keyword(field.name);
                    case UNMAPPED -> new Primitive(Expression.UNKNOWN, double.class, true);
                    case PLACE, OTHER -> throw new Unsupported();
                };
            default -> throw new Unsupported();
        };
    }
}
