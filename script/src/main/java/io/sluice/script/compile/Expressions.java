package io.sluice.script.compile;

import io.sluice.script.grammar.PainlessLexer;
import io.sluice.script.grammar.PainlessParser.ArgumentsContext;
import io.sluice.script.grammar.PainlessParser.AssignExpressionContext;
import io.sluice.script.grammar.PainlessParser.BinaryExpressionContext;
import io.sluice.script.grammar.PainlessParser.CastExpressionContext;
import io.sluice.script.grammar.PainlessParser.CollectionContext;
import io.sluice.script.grammar.PainlessParser.ConditionalExpressionContext;
import io.sluice.script.grammar.PainlessParser.ElvisExpressionContext;
import io.sluice.script.grammar.PainlessParser.ExpressionContext;
import io.sluice.script.grammar.PainlessParser.FilledArrayContext;
import io.sluice.script.grammar.PainlessParser.IndexExpressionContext;
import io.sluice.script.grammar.PainlessParser.InstanceExpressionContext;
import io.sluice.script.grammar.PainlessParser.LiteralContext;
import io.sluice.script.grammar.PainlessParser.MemberExpressionContext;
import io.sluice.script.grammar.PainlessParser.NameContext;
import io.sluice.script.grammar.PainlessParser.NewArrayContext;
import io.sluice.script.grammar.PainlessParser.NewObjectContext;
import io.sluice.script.grammar.PainlessParser.ParenthesizedContext;
import io.sluice.script.grammar.PainlessParser.PostfixExpressionContext;
import io.sluice.script.grammar.PainlessParser.PrefixExpressionContext;
import io.sluice.script.grammar.PainlessParser.PrimaryContext;
import io.sluice.script.grammar.PainlessParser.PrimaryExpressionContext;
import io.sluice.script.grammar.PainlessParser.StaticMemberContext;
import java.lang.classfile.Opcode;
import java.util.Map;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;

/** Checks the expressions of one method. */
final class Expressions {
    private final Body body;

    Expressions(Body body) {
        this.body = body;
    }

    /** With the type that it has by itself. */
    Code of(ExpressionContext expression) {
        body.unit.descend(expression.start);
        Code code = switch (expression) {
            case PrimaryExpressionContext primary -> primary(primary.primary());
            case MemberExpressionContext member -> member(member);
            case IndexExpressionContext index -> {
                Code owner = of(index.expression(0));
                yield Members.element(owner, key(index, owner), Members.bracket(index), body)
                        .load();
            }
            case PostfixExpressionContext postfix ->
                Assignments.increment(postfix.expression(), postfix.op, true, body);
            case PrefixExpressionContext prefix -> prefix(prefix);
            case CastExpressionContext cast ->
                as(
                        cast.expression(),
                        Types.of(cast.TYPE().getSymbol(), cast.dimension().size()),
                        true);
            case BinaryExpressionContext binary ->
                Operators.binary(
                        binary.op.getText(), of(binary.expression(0)), of(binary.expression(1)), binary.op, body);
            case InstanceExpressionContext test -> instanceTest(test);
            case ElvisExpressionContext elvis -> elvis(elvis);
            case ConditionalExpressionContext conditional -> conditional(conditional);
            case AssignExpressionContext assignment -> Assignments.assign(assignment, body);
            default -> throw new IllegalStateException(expression.getClass().getName());
        };
        body.unit.ascend();
        return code;
    }

    Code as(ExpressionContext expression, Class<?> type) {
        return as(expression, type, false);
    }

    /** As in Painless, the branches of a conditional take the wanted type each by itself. */
    private Code as(ExpressionContext expression, Class<?> type, boolean explicit) {
        if (unwrapped(expression) instanceof ConditionalExpressionContext conditional) {
            body.unit.descend(conditional.start);
            Code choice = Code.choice(
                    as(conditional.expression(0), boolean.class),
                    as(conditional.expression(1), type, explicit),
                    as(conditional.expression(2), type, explicit));
            body.unit.ascend();
            return choice;
        }
        if (unwrapped(expression) instanceof ElvisExpressionContext elvis && !type.isPrimitive()) {
            body.unit.descend(elvis.start);
            Code choice =
                    firstPresent(as(elvis.expression(0), type, explicit), as(elvis.expression(1), type, explicit));
            body.unit.ascend();
            return choice;
        }
        Code value = of(expression);
        return explicit ? body.cast(value, type, expression.start) : body.convert(value, type, expression.start);
    }

    /** Only an owner of a known type wants a type of its key. */
    Code key(IndexExpressionContext index, Code owner) {
        boolean wantsDef = Map.class.isAssignableFrom(owner.type()) && hasBranches(index.expression(1));
        return wantsDef ? as(index.expression(1), Types.DEF) : of(index.expression(1));
    }

    /** Whether its value depends on a type being wanted of it. */
    static boolean hasBranches(ExpressionContext expression) {
        ExpressionContext inner = unwrapped(expression);
        return inner instanceof ConditionalExpressionContext || inner instanceof ElvisExpressionContext;
    }

    static ExpressionContext unwrapped(ExpressionContext expression) {
        ExpressionContext inner = expression;
        while (inner instanceof PrimaryExpressionContext outer
                && outer.primary() instanceof ParenthesizedContext parentheses) inner = parentheses.expression();
        return inner;
    }

    /** Whether it does something, so that its value may be left unused. */
    static boolean isStatement(ExpressionContext expression) {
        return switch (unwrapped(expression)) {
            case AssignExpressionContext _, PostfixExpressionContext _ -> true;
            case PrefixExpressionContext prefix -> prefix.op.getText().length() == 2;
            case MemberExpressionContext member -> member.arguments() != null;
            case PrimaryExpressionContext primary ->
                primary.primary().getRuleContext(ArgumentsContext.class, 0) != null;
            default -> false;
        };
    }

    private Code instanceTest(InstanceExpressionContext test) {
        Code value = body.box(of(test.expression()), test.start);
        // Even null is a def.
        if (test.type().getText().equals("def")) return Code.of(value.dropped(), Code.literal(true));
        return isInstance(value, Types.boxed(Types.of(test.type())));
    }

    static Code isInstance(Code value, Class<?> type) {
        if (Types.hasStandIns(type)) return Conversions.askAbout(value, type, "isInstance", boolean.class);
        return value.then(boolean.class, out -> out.instanceOf(Types.descriptor(type)));
    }

    private Code primary(PrimaryContext primary) {
        return switch (primary) {
            case ParenthesizedContext inner -> of(inner.expression());
            case LiteralContext literal -> Literals.of(literal.value, false);
            case CollectionContext collection -> Literals.collection(collection, body);
            case NewArrayContext array -> Literals.emptyArray(array, body);
            case FilledArrayContext array -> Literals.filledArray(array, body);
            case NameContext name
            when name.arguments() == null -> body.variable(name.start).load();
            case NameContext name -> Calls.byName(name.start, Argument.allOf(name.arguments(), body), body);
            case StaticMemberContext member
            when member.arguments() == null -> Members.constant(Types.of(member.start, 0), member.member().start);
            case StaticMemberContext member ->
                Calls.onType(
                        Types.of(member.start, 0),
                        member.member().start,
                        Argument.allOf(member.arguments(), body),
                        body);
            case NewObjectContext made ->
                Calls.onType(
                        Types.of(((TerminalNode) made.getChild(1)).getSymbol(), 0),
                        made.start,
                        Argument.allOf(made.arguments(), body),
                        body);
            default -> throw new IllegalStateException(primary.getClass().getName());
        };
    }

    private Code member(MemberExpressionContext member) {
        Code owner = of(member.expression());
        if (member.op.getText().equals(".")) return member(member, owner);
        Class<?> type = owner.type().isPrimitive() ? Types.DEF : owner.type();
        Variable kept = body.temporary(type);
        Code found = member(member, kept.load());
        Code present = found.type() == void.class
                ? Code.of(found, Code.NULL).typed(Types.DEF)
                : found.type().isPrimitive() ? body.box(found, member.op) : found;
        return Code.of(
                kept.store(body.convert(owner, type, member.op)),
                Code.choice(kept.load().jumps(Opcode.IFNONNULL), present, Code.NULL));
    }

    private Code member(MemberExpressionContext member, Code owner) {
        Token name = member.member().start;
        return member.arguments() == null
                ? Members.field(owner, name, member.op, body).load()
                : Calls.onValue(owner, name, member.op, Argument.allOf(member.arguments(), body), body);
    }

    private Code prefix(PrefixExpressionContext prefix) {
        String symbol = prefix.op.getText();
        if (symbol.length() == 2) return Assignments.increment(prefix.expression(), prefix.op, false, body);
        Token first = prefix.expression().start;
        boolean isNumber = first.getType() == PainlessLexer.WHOLE || first.getType() == PainlessLexer.DECIMAL;
        // The least int has no positive twin.
        if (symbol.equals("-") && isNumber && first.equals(prefix.stop)) return Literals.of(first, true);
        return Operators.unary(prefix.op, of(prefix.expression()), body);
    }

    private Code conditional(ConditionalExpressionContext conditional) {
        Code condition = as(conditional.expression(0), boolean.class);
        Code then = of(conditional.expression(1));
        Code otherwise = of(conditional.expression(2));
        Class<?> type = common(then.type(), otherwise.type());
        return Code.choice(
                condition, body.convert(then, type, conditional.op), body.convert(otherwise, type, conditional.op));
    }

    private Code elvis(ElvisExpressionContext elvis) {
        Code first = of(elvis.expression(0));
        if (first.type().isPrimitive()) throw new Mistake(elvis.op, "the left side of [?:] cannot be null");
        Code second = of(elvis.expression(1));
        Class<?> type = common(first.type(), second.type());
        return firstPresent(body.convert(first, type, elvis.op), body.convert(second, type, elvis.op));
    }

    private Code firstPresent(Code first, Code second) {
        Variable kept = body.temporary(first.type());
        return Code.of(kept.store(first), Code.choice(kept.load().jumps(Opcode.IFNONNULL), kept.load(), second));
    }

    static Class<?> common(Class<?> a, Class<?> b) {
        if (a == b) return a;
        if (Types.isNumber(a) && Types.isNumber(b)) return Types.widens(a, b) ? b : Types.widens(b, a) ? a : int.class;
        if (a.isPrimitive() || b.isPrimitive()) return Types.DEF;
        if (a == Types.NULL || b.isAssignableFrom(a)) return b;
        return b == Types.NULL || a.isAssignableFrom(b) ? a : Types.DEF;
    }
}
