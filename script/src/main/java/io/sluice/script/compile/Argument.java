package io.sluice.script.compile;

import io.sluice.script.grammar.PainlessParser.ArgumentsContext;
import io.sluice.script.grammar.PainlessParser.ExpressionContext;
import io.sluice.script.grammar.PainlessParser.PlainArgumentContext;
import java.util.List;
import org.antlr.v4.runtime.Token;

/** An argument of a call, which is checked once the method is known. */
interface Argument {
    /** The parameter's type only tells a lambda how many values it takes. */
    Code unconverted(Class<?> wanted);

    Code as(Class<?> wanted);

    static List<Argument> allOf(ArgumentsContext arguments, Body body) {
        return arguments.argument().stream()
                .map(argument -> argument instanceof PlainArgumentContext plain
                        ? new Plain(plain.expression(), body)
                        : (Argument) new Lambdas(argument, body))
                .toList();
    }

    record Plain(ExpressionContext expression, Body body) implements Argument {
        @Override
        public Code unconverted(Class<?> wanted) {
            Code value = body.expressions.of(expression);
            boolean hasNoType = value.type() == void.class || value.type() == Types.NULL;
            return hasNoType ? body.box(value, expression.start) : value;
        }

        @Override
        public Code as(Class<?> wanted) {
            return body.expressions.as(expression, wanted);
        }
    }

    record Given(Code value, Token at, Body body) implements Argument {
        @Override
        public Code unconverted(Class<?> wanted) {
            return value;
        }

        @Override
        public Code as(Class<?> wanted) {
            return body.convert(value, wanted, at);
        }
    }
}
