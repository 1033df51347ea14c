package io.sluice.script.compile;

import io.sluice.script.grammar.PainlessParser.AssignExpressionContext;
import io.sluice.script.grammar.PainlessParser.ExpressionContext;
import io.sluice.script.grammar.PainlessParser.IndexExpressionContext;
import io.sluice.script.grammar.PainlessParser.MemberExpressionContext;
import io.sluice.script.grammar.PainlessParser.NameContext;
import io.sluice.script.grammar.PainlessParser.PrimaryExpressionContext;
import io.sluice.script.runtime.Casts;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;

/** {@code =}, {@code +=} and the like, and {@code ++}. The parts of the left side are evaluated once. */
final class Assignments {
    private final Body body;
    private final List<Code> steps = new ArrayList<>();

    private Assignments(Body body) {
        this.body = body;
    }

    static Code assign(AssignExpressionContext assignment, Body body) {
        Assignments work = new Assignments(body);
        Variable target = work.target(assignment.expression(0));
        String symbol = assignment.op.getText();
        if (symbol.equals("=")) return work.store(target, body.expressions.as(assignment.expression(1), target.type()));
        Code old = work.keep(target.load());
        Code operand = body.expressions.of(assignment.expression(1));
        return work.store(target, work.changed(old, symbol.substring(0, symbol.length() - 1), operand, assignment.op));
    }

    static Code increment(ExpressionContext expression, Token operator, boolean givesOld, Body body) {
        Assignments work = new Assignments(body);
        Variable target = work.target(expression);
        Code old = work.keep(target.load());
        Code stored = work.store(target, work.changed(old, operator.getText().substring(1), Code.literal(1), operator));
        return givesOld ? Code.of(stored.dropped(), old) : stored;
    }

    private Variable target(ExpressionContext expression) {
        Variable target = switch (Expressions.unwrapped(expression)) {
            case PrimaryExpressionContext primary
            when primary.primary() instanceof NameContext name && name.arguments() == null -> body.variable(name.start);
            case MemberExpressionContext member
            when member.arguments() == null && member.op.getText().equals(".") ->
                Members.field(keep(body.expressions.of(member.expression())), member.member().start, member.op, body);
            case IndexExpressionContext index ->
                Members.element(
                        keep(body.expressions.of(index.expression(0))),
                        keep(body.expressions.of(index.expression(1))),
                        Members.bracket(index),
                        body);
            default -> null;
        };
        if (target == null || target.storer() == null)
            throw new Mistake(expression.start, "invalid assignment: the left side is read-only");
        return target;
    }

    private Code keep(Code value) {
        if (value.constant() != null || value.type() == void.class) return value;
        Variable kept = body.temporary(value.type());
        steps.add(kept.store(value));
        return kept.load();
    }

    private Code changed(Code old, String symbol, Code operand, Token at) {
        Code result = Operators.binary(symbol, old, operand, at, body);
        if (old.type() != Types.DEF) return body.cast(result, old.type(), at);
        return Code.call(Casts.class, "toTypeOf", Types.DEF, List.of(Types.DEF, Types.DEF), body.box(result, at), old);
    }

    private Code store(Variable target, Code value) {
        Code kept = keep(value);
        return Code.of(Code.of(steps), target.store(kept), kept);
    }
}
