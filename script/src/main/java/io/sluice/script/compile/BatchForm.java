package io.sluice.script.compile;

import io.sluice.script.batch.DocNumbers;
import io.sluice.script.batch.Expression;
import io.sluice.script.compile.BatchExpressions.Term;
import io.sluice.script.compile.BatchValues.Unsupported;
import io.sluice.script.compile.BatchValues.Value;
import io.sluice.script.grammar.PainlessParser.AssignExpressionContext;
import io.sluice.script.grammar.PainlessParser.BlockStatementContext;
import io.sluice.script.grammar.PainlessParser.DeclarationStatementContext;
import io.sluice.script.grammar.PainlessParser.DeclaratorContext;
import io.sluice.script.grammar.PainlessParser.EmptyStatementContext;
import io.sluice.script.grammar.PainlessParser.ExpressionStatementContext;
import io.sluice.script.grammar.PainlessParser.IfStatementContext;
import io.sluice.script.grammar.PainlessParser.ReturnStatementContext;
import io.sluice.script.grammar.PainlessParser.ScriptContext;
import io.sluice.script.grammar.PainlessParser.StatementContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A script for a number as one {@link Expression}, if it has only arithmetic, variables and branches. Both sides of a branch are
 * computed for every document, and its condition selects between them. Immutable.
 */
public final class BatchForm {
    /** A longer one would hardly fit a batch's registers. */
    private static final int MAX_CHARACTERS = 4_096;

    /** What the statements so far have left, for each document. */
    private static final class State {
        final BatchValues values;
        final Map<String, Value> variables;

        /** Unknown where one of them has failed, even if nothing reads its value. */
        Expression success = Expression.ZERO;

        /** 1 where the script has returned. */
        Expression ended = Expression.ZERO;

        Expression result = Expression.ZERO;

        State(BatchValues values, Map<String, Value> variables) {
            this.values = values;
            this.variables = new HashMap<>(variables);
        }

        Value valueOf(Term term) {
            return term.in(variables, values);
        }

        void require(Expression known) {
            success = ended.select(success, success.guardedBy(known));
        }

        void set(String name, Value value) {
            require(values.success(value));
            variables.put(name, value);
        }

        void end(Term term) {
            result = ended.select(result, values.lanes(valueOf(term), double.class));
            ended = Expression.ONE;
        }

        State after(Consumer<State> branch) {
            State next = new State(values, variables);
            next.success = success;
            next.ended = ended;
            next.result = result;
            branch.accept(next);
            return next;
        }

        void branch(Term term, Consumer<State> first, Consumer<State> second) {
            // Where the script has returned, the condition may be unknown, and neither branch changes anything.
            Expression condition = ended.select(Expression.ZERO, values.lanes(valueOf(term), boolean.class));
            require(condition);
            State then = after(first);
            State otherwise = after(second);
            success = merged(condition, then.success, otherwise.success);
            ended = merged(condition, then.ended, otherwise.ended);
            result = merged(condition, then.result, otherwise.result);
            variables.replaceAll((name, _) -> {
                Value a = Objects.requireNonNull(then.variables.get(name));
                Value b = Objects.requireNonNull(otherwise.variables.get(name));
                return isSame(a, b) ? a : BatchValues.either(condition, a, b);
            });
        }

        private static Expression merged(Expression condition, Expression then, Expression otherwise) {
            return isSame(then, otherwise) ? then : condition.select(then, otherwise);
        }

        @SuppressWarnings("ReferenceEquality")
        private static boolean isSame(Object a, Object b) {
            return a == b;
        }
    }

    private final Consumer<State> statements;

    private BatchForm(Consumer<State> statements) {
        this.statements = statements;
    }

    /** For a script that compiles. Null if it has more than a batch can do. */
    static @Nullable BatchForm of(String source, ScriptContext script) {
        try {
            return source.length() > MAX_CHARACTERS || !script.function().isEmpty()
                    ? null
                    : new BatchForm(sequence(script.statement(), true));
        } catch (Unsupported | Mistake _) {
            return null;
        }
    }

    /** Null if these parameters and fields make it do more than a batch can. */
    public @Nullable Expression with(Map<String, ?> params, DocNumbers doc) {
        State state = new State(
                new BatchValues(doc),
                Map.of(
                        "params", new BatchValues.Known(params),
                        "doc", new BatchValues.Document(),
                        "_score", new BatchValues.Primitive(Expression.SCORE, double.class, false)));
        try {
            statements.accept(state);
            return state.result.guardedBy(state.success);
        } catch (Unsupported _) {
            return null;
        }
    }

    private static Consumer<State> sequence(List<StatementContext> all, boolean givesResult) {
        List<StatementContext> statements = all.stream()
                .filter(statement -> !(statement instanceof EmptyStatementContext))
                .toList();
        Consumer<State> sequence = _ -> {};
        for (int i = 0; i < statements.size(); i++)
            sequence = sequence.andThen(statement(statements.get(i), givesResult && i == statements.size() - 1));
        return scoped(sequence);
    }

    /** What the statements declare is gone after them. */
    private static Consumer<State> scoped(Consumer<State> statements) {
        return state -> {
            List<String> before = List.copyOf(state.variables.keySet());
            statements.accept(state);
            state.variables.keySet().retainAll(before);
        };
    }

    private static Consumer<State> statement(StatementContext statement, boolean givesResult) {
        return switch (statement) {
            case BlockStatementContext block -> sequence(block.block().statement(), givesResult);
            case IfStatementContext choice -> {
                Term condition = BatchExpressions.of(choice.expression());
                Consumer<State> then = statement(choice.then, givesResult);
                Consumer<State> otherwise =
                        choice.otherwise == null ? _ -> {} : statement(choice.otherwise, givesResult);
                yield state -> state.branch(condition, then, otherwise);
            }
            case DeclarationStatementContext declared ->
                declared.declaration().declarator().stream()
                        .map(each -> declaration(
                                each, Types.of(declared.declaration().type())))
                        .reduce(Consumer::andThen)
                        .orElseThrow();
            case ReturnStatementContext exit -> ending(BatchExpressions.as(exit.expression(), double.class, false));
            case ExpressionStatementContext plain when givesResult -> ending(BatchExpressions.of(plain.expression()));
            case ExpressionStatementContext plain
            when plain.expression() instanceof AssignExpressionContext assignment -> assignment(assignment);
            default -> throw new Unsupported();
        };
    }

    private static Consumer<State> ending(Term result) {
        return state -> state.end(result);
    }

    private static Consumer<State> declaration(DeclaratorContext declarator, Class<?> type) {
        String name = declarator.start.getText();
        if (declarator.expression() == null && !type.isPrimitive()) throw new Unsupported();
        Term value = declarator.expression() == null
                ? (_, values) ->
                        values.convert(BatchValues.constant(type == boolean.class ? false : 0, false), type, false)
                : BatchExpressions.as(declarator.expression(), type, false);
        return state -> state.set(name, state.valueOf(value));
    }

    private static Consumer<State> assignment(AssignExpressionContext assignment) {
        String name = assignment.expression(0).getText();
        String symbol =
                assignment.op.getText().substring(0, assignment.op.getText().length() - 1);
        Term operand = BatchExpressions.of(assignment.expression(1));
        Map<Class<?>, Term> byType = new HashMap<>();
        for (Class<?> type : List.of(Types.DEF, int.class, long.class, float.class, double.class, boolean.class))
            byType.put(type, BatchExpressions.as(assignment.expression(1), type, false));
        return state -> {
            Value old = state.variables.get(name);
            if (old == null || old instanceof BatchValues.Known || old instanceof BatchValues.Document)
                throw new Unsupported();
            state.set(
                    name,
                    symbol.isEmpty()
                            ? state.valueOf(Objects.requireNonNull(byType.get(BatchValues.typeOf(old))))
                            : state.values.changed(old, symbol, state.valueOf(operand)));
        };
    }
}
