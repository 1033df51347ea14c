package io.sluice.script.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A number for each document. A condition is 1 or 0. Immutable. */
public final class Expression {
    public static final Expression ZERO = constant(0);
    public static final Expression ONE = constant(1);
    public static final Expression UNKNOWN = constant(Double.NaN);

    /** The score from the query. */
    public static final Expression SCORE = input("_score");

    /** An {@link Operation}, a constant's value, or what names an input. */
    final Object label;

    final List<Expression> operands;
    final int depth;

    private Expression(Object label, List<Expression> operands) {
        int deepest = 0;
        for (Expression operand : operands) deepest = Math.max(deepest, operand.depth);
        this.label = label;
        this.operands = operands;
        this.depth = deepest + 1;
    }

    public static Expression constant(double value) {
        return new Expression(value, List.of());
    }

    /** What the caller of a {@link BatchProgram} will give it. Equal names are one input. */
    public static Expression input(Object name) {
        return new Expression(name, List.of());
    }

    /** This is the first operand. */
    public Expression apply(Operation operation, Expression... others) {
        List<Expression> all = new ArrayList<>(List.of(others));
        all.addFirst(this);
        double[][] lanes = new double[3][];
        for (int i = 0; i < all.size(); i++) {
            Double known = all.get(i).value();
            if (known == null) return new Expression(operation, all);
            lanes[i] = new double[] {known};
        }
        operation.loop.run(lanes[0], lanes[1], lanes[2], lanes[0], 1);
        return constant(lanes[0][0]);
    }

    /** Null unless it is a constant. */
    public @Nullable Double value() {
        return label instanceof Double known ? known : null;
    }

    private boolean is(double constant) {
        return Objects.equals(value(), constant);
    }

    public Expression plus(Expression other) {
        return apply(Operation.ADD, other);
    }

    public Expression minus(Expression other) {
        return other.is(0) ? this : apply(Operation.SUBTRACT, other);
    }

    public Expression times(Expression other) {
        return other.is(1) ? this : is(1) ? other : apply(Operation.MULTIPLY, other);
    }

    public Expression over(Expression other) {
        return other.is(1) ? this : apply(Operation.DIVIDE, other);
    }

    public Expression isLessThan(Expression other) {
        return other.minus(this).apply(Operation.SIGNUM).apply(Operation.MAX, ZERO);
    }

    public Expression differsFrom(Expression other) {
        return minus(other).apply(Operation.SIGNUM).apply(Operation.ABS);
    }

    public Expression not() {
        return ONE.minus(this);
    }

    /** This is the condition. */
    public Expression select(Expression then, Expression otherwise) {
        return is(1) ? then : is(0) ? otherwise : apply(Operation.SELECT, then, otherwise);
    }

    /** The same, but unknown unless the other is finite. */
    public Expression guardedBy(Expression other) {
        Double known = other.value();
        return known != null && Double.isFinite(known) ? this : apply(Operation.GUARD, other);
    }
}
