package io.sluice.script.batch;

/** The curves that fall from 1 to a decay within one scale, as scripts and {@code function_score} both round them. */
public final class Curves {
    private Curves() {}

    /** How many scales a distance lies beyond the offset. */
    public static Expression scales(Expression distance, Expression offset, Expression scale) {
        return distance.minus(offset).apply(Operation.MAX, Expression.ZERO).over(scale);
    }

    public static Expression linear(Expression decay, Expression scales) {
        return Expression.ONE.minus(Expression.ONE.minus(decay).times(scales)).apply(Operation.MAX, Expression.ZERO);
    }

    public static Expression exponential(Expression decay, Expression scales) {
        return decay.apply(Operation.LOG).times(scales).apply(Operation.EXP);
    }

    public static Expression gauss(Expression decay, Expression scales) {
        return decay.apply(Operation.LOG).times(scales).times(scales).apply(Operation.EXP);
    }
}
