package io.sluice.script.compile;

import io.sluice.script.batch.Expression;
import io.sluice.script.compile.BatchValues.Primitive;
import io.sluice.script.compile.BatchValues.Unsupported;
import io.sluice.script.compile.BatchValues.Value;
import io.sluice.script.grammar.PainlessParser.ArgumentsContext;
import io.sluice.script.grammar.PainlessParser.BinaryExpressionContext;
import io.sluice.script.grammar.PainlessParser.CastExpressionContext;
import io.sluice.script.grammar.PainlessParser.ConditionalExpressionContext;
import io.sluice.script.grammar.PainlessParser.ExpressionContext;
import io.sluice.script.grammar.PainlessParser.IndexExpressionContext;
import io.sluice.script.grammar.PainlessParser.LiteralContext;
import io.sluice.script.grammar.PainlessParser.MemberExpressionContext;
import io.sluice.script.grammar.PainlessParser.NameContext;
import io.sluice.script.grammar.PainlessParser.PlainArgumentContext;
import io.sluice.script.grammar.PainlessParser.PrefixExpressionContext;
import io.sluice.script.grammar.PainlessParser.PrimaryContext;
import io.sluice.script.grammar.PainlessParser.PrimaryExpressionContext;
import io.sluice.script.grammar.PainlessParser.StaticMemberContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The expressions of a {@link BatchForm}. They take their types by the rules of {@link Expressions}, which has checked them. */
final class BatchExpressions {
    /** It holds nothing of the parse tree, which is large. */
    @FunctionalInterface
    interface Term {
        Value in(Map<String, Value> variables, BatchValues values);
    }

    private BatchExpressions() {}

    /** With the type that it has by itself. */
    static Term of(ExpressionContext expression) {
        return switch (Expressions.unwrapped(expression)) {
            case PrimaryExpressionContext primary -> primary(primary.primary());
            case MemberExpressionContext member when member.op.getText().equals(".") -> member(member);
            case IndexExpressionContext index -> {
                Term owner = of(index.expression(0));
                Term key = of(index.expression(1));
                yield (variables, values) -> values.element(owner.in(variables, values), key.in(variables, values));
            }
            case PrefixExpressionContext prefix -> prefix(prefix.op.getText(), of(prefix.expression()));
            case CastExpressionContext cast ->
                as(
                        cast.expression(),
                        Types.of(cast.TYPE().getSymbol(), cast.dimension().size()),
                        true);
            case BinaryExpressionContext binary ->
                binary(binary.op.getText(), of(binary.expression(0)), of(binary.expression(1)));
            case ConditionalExpressionContext conditional ->
                conditional(conditional, of(conditional.expression(1)), of(conditional.expression(2)));
            default -> throw new Unsupported();
        };
    }

    /** The branches of a conditional take the wanted type each by itself. */
    static Term as(ExpressionContext expression, Class<?> type, boolean explicit) {
        if (Expressions.unwrapped(expression) instanceof ConditionalExpressionContext conditional)
            return conditional(
                    conditional,
                    as(conditional.expression(1), type, explicit),
                    as(conditional.expression(2), type, explicit));
        Term value = of(expression);
        return (variables, values) -> values.convert(value.in(variables, values), type, explicit);
    }

    private static Term conditional(ConditionalExpressionContext conditional, Term first, Term second) {
        Term condition = of(conditional.expression(0));
        return (variables, values) -> {
            Value then = first.in(variables, values);
            Value otherwise = second.in(variables, values);
            Class<?> type = Expressions.common(BatchValues.typeOf(then), BatchValues.typeOf(otherwise));
            return BatchValues.either(
                    values.lanes(condition.in(variables, values), boolean.class),
                    values.convert(then, type, false),
                    values.convert(otherwise, type, false));
        };
    }

    private static Term binary(String symbol, Term left, Term right) {
        return (variables, values) -> values.binary(symbol, left.in(variables, values), right.in(variables, values));
    }

    private static Term prefix(String symbol, Term operand) {
        return switch (symbol) {
            case "!" ->
                (variables, values) -> BatchValues.flag(values.lanes(operand.in(variables, values), boolean.class)
                        .not());
            case "-" -> binary("*", operand, literal(-1));
            case "+" -> binary("*", operand, literal(1));
            default -> throw new Unsupported();
        };
    }

    private static Term literal(@Nullable Object constant) {
        Value value = BatchValues.constant(constant, false);
        return (_, _) -> value;
    }

    private static Term primary(PrimaryContext primary) {
        return switch (primary) {
            case LiteralContext literal ->
                literal(Literals.of(literal.value, false).constant());
            case NameContext name when name.arguments() == null -> variable(name.start.getText());
            case NameContext name -> function(name.start.getText(), name.arguments());
            case StaticMemberContext member
            when member.arguments() != null ->
                function(member.start.getText() + "." + member.member().getText(), member.arguments());
            default -> throw new Unsupported();
        };
    }

    private static Term variable(String name) {
        return (variables, _) -> Objects.requireNonNull(variables.get(name));
    }

    private static Term function(String name, ArgumentsContext given) {
        Function<List<Expression>, Expression> function = BatchFunctions.named(name);
        List<Term> arguments = arguments(given, argument -> as(argument, double.class, false));
        return (variables, values) -> new Primitive(
                function.apply(arguments.stream()
                        .map(argument -> values.lanes(argument.in(variables, values), double.class))
                        .toList()),
                double.class,
                false);
    }

    private static Term member(MemberExpressionContext member) {
        Term owner = of(member.expression());
        String name = member.member().getText();
        if (member.arguments() == null)
            return (variables, values) -> values.property(owner.in(variables, values), name);
        List<Term> arguments = arguments(member.arguments(), BatchExpressions::of);
        return (variables, values) -> values.call(
                owner.in(variables, values),
                name,
                arguments.stream()
                        .map(argument -> argument.in(variables, values))
                        .toList());
    }

    private static List<Term> arguments(ArgumentsContext given, Function<ExpressionContext, Term> reader) {
        return given.argument().stream()
                .map(argument -> {
                    if (argument instanceof PlainArgumentContext plain) return reader.apply(plain.expression());
                    throw new Unsupported();
                })
                .toList();
    }
}
