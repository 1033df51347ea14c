package io.sluice.script.compile;

import io.sluice.script.grammar.PainlessParser.BlockStatementContext;
import io.sluice.script.grammar.PainlessParser.BreakStatementContext;
import io.sluice.script.grammar.PainlessParser.ContinueStatementContext;
import io.sluice.script.grammar.PainlessParser.DeclarationContext;
import io.sluice.script.grammar.PainlessParser.DeclarationStatementContext;
import io.sluice.script.grammar.PainlessParser.DeclaratorContext;
import io.sluice.script.grammar.PainlessParser.DoStatementContext;
import io.sluice.script.grammar.PainlessParser.EachStatementContext;
import io.sluice.script.grammar.PainlessParser.EmptyStatementContext;
import io.sluice.script.grammar.PainlessParser.ExpressionContext;
import io.sluice.script.grammar.PainlessParser.ExpressionStatementContext;
import io.sluice.script.grammar.PainlessParser.ExpressionsContext;
import io.sluice.script.grammar.PainlessParser.ForStatementContext;
import io.sluice.script.grammar.PainlessParser.HandlerContext;
import io.sluice.script.grammar.PainlessParser.IfStatementContext;
import io.sluice.script.grammar.PainlessParser.ReturnStatementContext;
import io.sluice.script.grammar.PainlessParser.StatementContext;
import io.sluice.script.grammar.PainlessParser.ThrowStatementContext;
import io.sluice.script.grammar.PainlessParser.TryStatementContext;
import io.sluice.script.grammar.PainlessParser.WhileStatementContext;
import io.sluice.script.runtime.ElementAccess;
import io.sluice.script.runtime.Run;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks the statements of one method. */
final class Statements {
    /** Making and catching an exception takes microseconds. */
    static final long EXCEPTION_STEPS = 512;

    /** @param completes whether what follows it can be reached */
    record Checked(Code code, boolean completes) {}

    /** Its labels are set as it is written. */
    private static final class Loop {
        @Nullable
        Label next;

        @Nullable
        Label end;

        boolean isLeft;
    }

    private static final Code STEP = Code.onRun("step", void.class);

    private final Body body;
    private final List<Loop> loops = new ArrayList<>();

    Statements(Body body) {
        this.body = body;
    }

    /** A method's statements. The value of the last is its result. */
    Checked whole(List<StatementContext> statements) {
        return sequence(statements, body.result != void.class);
    }

    private Checked sequence(List<StatementContext> all, boolean givesResult) {
        List<StatementContext> statements = all.stream()
                .filter(statement -> !(statement instanceof EmptyStatementContext))
                .toList();
        return body.scoped(() -> {
            List<Code> parts = new ArrayList<>();
            boolean completes = true;
            for (StatementContext statement : statements) {
                if (!completes) throw new Mistake(statement.start, "unreachable statement");
                Checked checked = statement instanceof DeclarationStatementContext declaration
                        ? new Checked(declare(declaration.declaration()), true)
                        : statement(statement, givesResult && parts.size() == statements.size() - 1);
                parts.add(checked.code());
                completes = checked.completes();
            }
            return new Checked(Code.of(parts), completes);
        });
    }

    private Checked statement(StatementContext statement, boolean givesResult) {
        body.unit.descend(statement.start);
        Checked checked = body.scoped(() -> switch (statement) {
            case BlockStatementContext block -> sequence(block.block().statement(), givesResult);
            case IfStatementContext choice -> choice(choice, givesResult);
            case WhileStatementContext loop ->
                loop(condition(loop.expression()), () -> statement(loop.statement(), false), null, loop.start);
            case DoStatementContext loop -> doLoop(loop);
            case ForStatementContext loop -> forLoop(loop);
            case EachStatementContext loop -> each(loop);
            case TryStatementContext attempt -> attempt(attempt, givesResult);
            case DeclarationStatementContext declaration -> new Checked(declare(declaration.declaration()), true);
            case BreakStatementContext _, ContinueStatementContext _ -> jump(statement);
            case ReturnStatementContext exit -> exit(exit);
            case ThrowStatementContext failure ->
                new Checked(
                        Code.of(body.expressions.as(failure.expression(), Exception.class), body.mark(failure.start))
                                .then(void.class, CodeBuilder::athrow),
                        false);
            case ExpressionStatementContext plain -> expression(plain.expression(), givesResult);
            default -> throw new Mistake(statement.start, "a statement is missing here");
        });
        body.unit.ascend();
        return checked;
    }

    private Checked expression(ExpressionContext expression, boolean givesResult) {
        Code value = body.expressions.of(expression);
        if (givesResult && value.type() != void.class)
            return new Checked(body.exit(body.convert(value, body.result, expression.start)), false);
        if (!Expressions.isStatement(expression))
            throw new Mistake(expression.start, "not a statement: its result is not used");
        return new Checked(value.dropped(), true);
    }

    private Code declare(DeclarationContext declaration) {
        Class<?> type = Types.of(declaration.type());
        List<Code> parts = new ArrayList<>();
        for (DeclaratorContext declarator : declaration.declarator()) {
            Variable variable = body.temporary(type);
            ExpressionContext value = declarator.expression();
            parts.add(variable.store(
                    value == null ? Code.zero(type) : body.scoped(() -> body.expressions.as(value, type))));
            body.declare(declarator.start, variable);
        }
        return Code.of(parts);
    }

    private Checked exit(ReturnStatementContext exit) {
        if (exit.expression() != null)
            return new Checked(body.exit(body.expressions.as(exit.expression(), body.result)), false);
        if (body.result != void.class) throw new Mistake(exit.start, "[return] needs a value here");
        return new Checked(body.exit(Code.NOTHING), false);
    }

    private Checked choice(IfStatementContext choice, boolean givesResult) {
        Code condition = condition(choice.expression());
        Checked then = statement(choice.then, givesResult);
        Checked otherwise =
                choice.otherwise == null ? new Checked(Code.NOTHING, true) : statement(choice.otherwise, givesResult);
        return new Checked(
                Code.choice(condition, then.code(), otherwise.code()), then.completes() || otherwise.completes());
    }

    private Code condition(@Nullable ExpressionContext expression) {
        return expression == null
                ? Code.literal(true)
                : body.scoped(() -> body.expressions.as(expression, boolean.class));
    }

    private Code all(@Nullable ExpressionsContext list) {
        return list == null
                ? Code.NOTHING
                : Code.of(list.expression().stream()
                        .map(each -> expression(each, false).code())
                        .toList());
    }

    private Checked forLoop(ForStatementContext loop) {
        Code first = loop.declaration() != null ? declare(loop.declaration()) : all(loop.first);
        boolean isEmpty = loop.statement() instanceof EmptyStatementContext;
        Checked rounds = loop(
                condition(loop.expression()),
                () -> isEmpty ? new Checked(Code.NOTHING, true) : statement(loop.statement(), false),
                loop.after,
                loop.start);
        return new Checked(Code.of(first, rounds.code()), rounds.completes());
    }

    private Checked doLoop(DoStatementContext loop) {
        Variable isFirst = body.temporary(boolean.class);
        Code condition = Code.choice(
                isFirst.load(),
                Code.of(isFirst.store(Code.literal(false)), Code.literal(true)),
                condition(loop.expression()));
        Checked rounds = loop(condition, () -> sequence(loop.block().statement(), false), null, loop.start);
        return new Checked(Code.of(isFirst.store(Code.literal(true)), rounds.code()), true);
    }

    private Checked each(EachStatementContext loop) {
        Code source = body.expressions.of(loop.expression());
        Class<?> type = source.type();
        if (type != Types.DEF && !type.isArray() && !Iterable.class.isAssignableFrom(type))
            throw new Mistake(loop.expression().start, "cannot loop over [" + Types.name(type) + "]");
        Variable iterator = body.temporary(Iterator.class);
        Variable element = body.temporary(loop.type() == null ? Types.DEF : Types.of(loop.type()));
        body.declare(loop.ID().getSymbol(), element);
        Code mark = body.mark(loop.start);
        Code start = iterator.store(
                Code.call(ElementAccess.class, "iterator", Iterator.class, List.of(Types.DEF), source, mark));
        Code next = element.store(body.cast(onIterator(iterator, mark, "next", Types.DEF), element.type(), loop.start));
        Checked rounds = loop(
                onIterator(iterator, mark, "hasNext", boolean.class),
                () -> new Checked(
                        Code.of(next, statement(loop.statement(), false).code()), true),
                null,
                loop.start);
        return new Checked(Code.of(start, rounds.code()), true);
    }

    private static Code onIterator(Variable iterator, Code mark, String method, Class<?> result) {
        return Code.of(mark, iterator.load())
                .then(
                        result,
                        out -> out.invokeinterface(
                                Types.descriptor(Iterator.class), method, Types.descriptor(result, List.of())));
    }

    private Checked loop(Code condition, Supplier<Checked> inside, @Nullable ExpressionsContext after, Token at) {
        Loop loop = new Loop();
        loops.add(loop);
        Code round = inside.get().code();
        loops.removeLast();
        Code afterRound = all(after);
        boolean isEndless = Objects.equals(condition.constant(), true);
        Code code = new Code(void.class, out -> {
            Label start = out.newBoundLabel();
            Label next = out.newLabel();
            Label end = out.newLabel();
            loop.next = next;
            loop.end = end;
            condition.write(out).ifeq(end);
            Code.of(body.mark(at), STEP, round).write(out).labelBinding(next);
            afterRound.write(out).goto_(start).labelBinding(end).nop();
        });
        return new Checked(code, !isEndless || loop.isLeft);
    }

    private Checked jump(StatementContext jump) {
        if (loops.isEmpty()) throw new Mistake(jump.start, "[" + jump.start.getText() + "] is outside a loop");
        Loop loop = loops.getLast();
        boolean leaves = jump instanceof BreakStatementContext;
        loop.isLeft |= leaves;
        return new Checked(
                new Code(void.class, out -> out.goto_(Objects.requireNonNull(leaves ? loop.end : loop.next))), false);
    }

    private Checked attempt(TryStatementContext attempt, boolean givesResult) {
        Variable depth = body.temporary(int.class);
        Code before = depth.store(Code.RUN.then(
                int.class, out -> out.getfield(Types.descriptor(Run.class), "depth", ConstantDescs.CD_int)));
        Code recovery = Code.of(
                Code.onRun("recover", int.class, depth.load()).dropped(),
                Code.onRun("step", void.class, Code.literal(EXCEPTION_STEPS)));
        Checked tried = sequence(attempt.block().statement(), givesResult);
        Map<Class<?>, Checked> handlers = new LinkedHashMap<>();
        for (HandlerContext handler : attempt.handler())
            handlers.putIfAbsent(Types.of(handler.type()), body.scoped(() -> handler(handler, recovery, givesResult)));
        Code code = new Code(void.class, out -> {
            Label end = out.newLabel();
            Label first = before.write(out).newBoundLabel();
            Label last = tried.code().write(out.nop()).newBoundLabel();
            out.goto_(end);
            handlers.forEach((type, handler) -> {
                Label start = out.newBoundLabel();
                handler.code().write(out).goto_(end).exceptionCatch(first, last, start, Types.descriptor(type));
            });
            out.labelBinding(end).nop();
        });
        return new Checked(code, tried.completes() || handlers.values().stream().anyMatch(Checked::completes));
    }

    private Checked handler(HandlerContext handler, Code recovery, boolean givesResult) {
        Class<?> type = Types.of(handler.type());
        if (!Exception.class.isAssignableFrom(type))
            throw new Mistake(handler.type().start, "[" + Types.name(type) + "] is not an exception");
        Variable caught = body.temporary(type);
        body.declare(handler.ID().getSymbol(), caught);
        Checked handling = sequence(handler.block().statement(), givesResult);
        return new Checked(Code.of(caught.store(Code.NOTHING), recovery, handling.code()), handling.completes());
    }
}
