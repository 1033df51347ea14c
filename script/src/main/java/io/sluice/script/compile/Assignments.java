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

    /** Such an owner wants no type of what is stored in it, so the value and the assignment keep their own. */
    private boolean ownerIsDef;

    private Assignments(Body body) {
        this.body = body;
    }

    static Code assign(AssignExpressionContext assignment, Body body) {
        Assignments work = new Assignments(body);
        Variable target = work.target(assignment.expression(0));
        String symbol = assignment.op.getText();
        if (symbol.equals("=")) return work.replace(target, assignment.expression(1));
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
                Members.field(owner(member.expression()), member.member().start, member.op, body);
            case IndexExpressionContext index -> {
                Code owner = owner(index.expression(0));
                yield Members.element(owner, keep(body.expressions.key(index, owner)), Members.bracket(index), body);
            }
            default -> null;
        };
        if (target == null || target.storer() == null)
            throw new Mistake(expression.start, "invalid assignment: the left side is read-only");
        return target;
    }

    private Code owner(ExpressionContext expression) {
        Code owner = keep(body.expressions.of(expression));
        ownerIsDef = owner.type() == Types.DEF;
        return owner;
    }

    private Code replace(Variable target, ExpressionContext value) {
        if (!ownerIsDef) return store(target, body.expressions.as(value, target.type()));
        Code kept = keep(new Argument.Plain(value, body).unconverted(Types.DEF));
        return Code.of(Code.of(steps), target.store(body.box(kept, value.start)), kept);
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
