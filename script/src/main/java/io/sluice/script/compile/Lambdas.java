package io.sluice.script.compile;

import io.sluice.script.grammar.PainlessParser.ArgumentContext;
import io.sluice.script.grammar.PainlessParser.LambdaContext;
import io.sluice.script.grammar.PainlessParser.LambdaParameterContext;
import io.sluice.script.grammar.PainlessParser.ReferenceContext;
import io.sluice.script.library.Library;
import io.sluice.script.runtime.Lambda;
import io.sluice.script.runtime.Program;
import io.sluice.script.runtime.Run;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;

/** A lambda or a method reference. It becomes a method of the compiled class, which gets copies of the variables that it uses. */
record Lambdas(ArgumentContext argument, Body enclosing) implements Argument {
    /** By the number of values that they take. */
    private static final List<Class<?>> TYPES = List.of(Lambda.OfNone.class, Lambda.OfOne.class, Lambda.OfTwo.class);

    static final List<Class<?>> PARAMETERS = List.of(Object[].class, Types.DEF, Types.DEF);

    static boolean isLambda(Class<?> type) {
        return TYPES.contains(type);
    }

    @Override
    public Code unconverted(Class<?> wanted) {
        boolean saysItself = isLambda(wanted)
                && argument instanceof LambdaContext lambda
                && lambda.lambdaParameter().size() < TYPES.size();
        return as(
                saysItself
                        ? TYPES.get(((LambdaContext) argument).lambdaParameter().size())
                        : wanted);
    }

    @Override
    public Code as(Class<?> wanted) {
        int arity = TYPES.indexOf(wanted);
        if (arity < 0) throw new Mistake(argument.start, "this method takes no function here");
        Body body = new Body(enclosing.unit, argument.start, Types.DEF, PARAMETERS, enclosing);
        List<Code> values = body.parameters.subList(1, 1 + arity).stream()
                .map(Variable::load)
                .toList();
        Code statements = argument instanceof LambdaContext lambda
                ? lambda(lambda, values, body)
                : reference((ReferenceContext) argument, values, body);
        int number = enclosing.unit.addLambda(body.around(statements));
        List<Code> captured = body.captured.values().stream()
                .map(variable -> enclosing.box(variable.load(), argument.start))
                .toList();
        return Code.call(
                Lambda.class,
                "o" + wanted.getSimpleName().substring(1),
                wanted,
                List.of(Program.class, int.class, Object[].class, Run.class),
                Code.PROGRAM,
                Code.literal(number),
                Literals.array(Types.DEF, captured),
                Code.RUN);
    }

    private static Code lambda(LambdaContext lambda, List<Code> values, Body body) {
        if (lambda.lambdaParameter().size() != values.size())
            throw new Mistake(lambda.start, "this function must have " + values.size() + " parameters");
        List<Code> parts = new ArrayList<>();
        for (int i = 0; i < values.size(); i++) {
            LambdaParameterContext parameter = lambda.lambdaParameter(i);
            Variable variable = body.temporary(parameter.type() == null ? Types.DEF : Types.of(parameter.type()));
            parts.add(variable.store(body.cast(values.get(i), variable.type(), parameter.start)));
            body.declare(parameter.stop, variable);
        }
        Statements statements = new Statements(body);
        parts.add(
                lambda.block() != null
                        ? statements.whole(lambda.block().statement()).code()
                        : result(
                                Expressions.hasBranches(lambda.expression())
                                        ? body.expressions.as(lambda.expression(), Types.DEF)
                                        : body.expressions.of(lambda.expression()),
                                lambda.start,
                                body));
        return Code.of(parts);
    }

    private static Code reference(ReferenceContext reference, List<Code> values, Body body) {
        Token name = reference.member().start;
        List<Argument> arguments = values.stream()
                .<Argument>map(value -> new Given(value, name, body))
                .toList();
        if (reference.owner.getText().equals("this")) return result(Calls.byName(name, arguments, body), name, body);
        Class<?> owner = Types.of(reference.owner, 0);
        if (values.isEmpty() || Library.staticMethod(owner, name.getText(), values.size()) != null)
            return result(Calls.onType(owner, name, arguments, body), name, body);
        Code receiver = arguments.getFirst().as(owner);
        return result(Calls.onValue(receiver, name, name, arguments.subList(1, arguments.size()), body), name, body);
    }

    private static Code result(Code value, Token at, Body body) {
        return value.type() == void.class ? value : body.exit(body.box(value, at));
    }
}
