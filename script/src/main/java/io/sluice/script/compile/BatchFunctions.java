package io.sluice.script.compile;

import io.sluice.script.batch.Curves;
import io.sluice.script.batch.Expression;
import io.sluice.script.batch.Operation;
import java.util.List;
import java.util.function.Function;

/** Those methods of the library that a batch has. Each takes doubles and gives one, rounded at the same steps. */
final class BatchFunctions {
    private BatchFunctions() {}

    /** The name has its class, if it is called with one. */
    static Function<List<Expression>, Expression> named(String name) {
        return switch (name) {
            case "Math.abs" -> of(Operation.ABS);
            case "Math.signum" -> of(Operation.SIGNUM);
            case "Math.floor" -> of(Operation.FLOOR);
            case "Math.ceil" -> of(Operation.CEIL);
            case "Math.sqrt" -> of(Operation.SQRT);
            case "Math.exp" -> of(Operation.EXP);
            case "Math.log" -> of(Operation.LOG);
            case "Math.log10" -> of(Operation.LOG10);
            case "Math.log1p" -> of(Operation.LOG1P);
            case "Math.min" -> of(Operation.MIN);
            case "Math.max" -> of(Operation.MAX);
            case "Math.pow" -> of(Operation.POW);
            case "saturation" -> x -> saturation(x.get(0), x.get(1));
            case "sigmoid" ->
                x -> saturation(
                        x.get(0).apply(Operation.POW, x.get(2)), x.get(1).apply(Operation.POW, x.get(2)));
            case "decayNumericLinear" -> x -> Curves.linear(x.get(3), scales(x));
            case "decayNumericExp" -> x -> Curves.exponential(x.get(3), scales(x));
            case "decayNumericGauss" -> x -> Curves.gauss(x.get(3), scales(x));
            default -> throw new BatchValues.Unsupported();
        };
    }

    private static Function<List<Expression>, Expression> of(Operation operation) {
        return x -> x.getFirst().apply(operation, x.subList(1, x.size()).toArray(Expression[]::new));
    }

    private static Expression saturation(Expression value, Expression pivot) {
        return value.over(pivot.plus(value));
    }

    /** From the origin, scale, offset, decay and value. */
    private static Expression scales(List<Expression> x) {
        return Curves.scales(x.get(4).minus(x.get(0)).apply(Operation.ABS), x.get(2), x.get(1));
    }
}
