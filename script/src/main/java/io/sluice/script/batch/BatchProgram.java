package io.sluice.script.batch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes an {@link Expression} for one batch after another. What does not need the score comes first, so a caller can learn the
 * most that each document may get before it pays for that document's score. One thread uses it.
 */
public final class BatchProgram {
    /** Each has a lane for every document of a batch. */
    private static final int MAX_REGISTERS = 256;

    private static final double[] EMPTY = {};

    /** One value of the expression. */
    public static final class Register {
        private final Object label;
        private final List<Register> operands;
        private final boolean needsScore;
        private final int place;
        private int uses;
        private double[] lanes = EMPTY;

        private Register(int place, Object label, List<Register> operands) {
            this.place = place;
            boolean needs = label.equals(Expression.SCORE.label);
            for (Register operand : operands) {
                needs |= operand.needsScore;
                operand.uses++;
            }
            this.label = label;
            this.operands = operands;
            this.needsScore = needs;
        }

        /** As {@link Expression#input} was given it. */
        public Object name() {
            return label;
        }

        /** They may be others after {@link #reserve}. */
        public double[] lanes() {
            return lanes;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return this == other;
        }

        @Override
        public int hashCode() {
            return place;
        }

        private void compute(int size) {
            ((Operation) label).loop.run(operand(0), operand(1), operand(2), lanes, size);
        }

        private double[] operand(int place) {
            return place < operands.size() ? operands.get(place).lanes : EMPTY;
        }

        /** Whether, for any one document, it only rises or only falls as the score rises. Rounding keeps that order. */
        private boolean keepsOrder() {
            if (!needsScore || operands.isEmpty()) return true;
            return switch ((Operation) label) {
                case ADD, SUBTRACT, MULTIPLY -> !operands.get(0).needsScore || !operands.get(1).needsScore;
                case DIVIDE -> !operands.get(1).needsScore;
                case SELECT -> !operands.get(0).needsScore;
                case SQRT, LOG, LOG10, LOG1P, TO_FLOAT, NOT_NEGATIVE, GUARD -> true;
                default -> false;
            };
        }
    }

    private record Key(Object label, List<Register> operands) {}

    /** Each comes after its operands. */
    private final List<Register> all;

    private final List<Register> inputs = new ArrayList<>();
    private final List<Register> beforeScore = new ArrayList<>();
    private final List<Register> afterScore = new ArrayList<>();

    /** Those that differ between documents, and are read after the score is known. */
    private final List<Register> carried = new ArrayList<>();

    private final Register score;
    private final Register result;
    private boolean monotone = true;
    private int capacity;

    /** The first register is the score's. */
    private BatchProgram(List<Register> registers, int resultPlace) {
        this.all = registers;
        this.score = all.getFirst();
        this.result = all.get(resultPlace);
        for (Register register : all) {
            if (register.label instanceof Operation) (register.needsScore ? afterScore : beforeScore).add(register);
            else if (!(register.label instanceof Double) && !register.needsScore) inputs.add(register);
            monotone &= register.keepsOrder();
        }
        carry(result);
        for (Register register : afterScore) register.operands.forEach(this::carry);
    }

    /** Null if it is too large. */
    public static @Nullable BatchProgram of(Expression expression) {
        if (expression.depth > MAX_REGISTERS) return null;
        Map<Key, Register> equal = new LinkedHashMap<>();
        IdentityHashMap<Expression, Register> seen = new IdentityHashMap<>();
        registerOf(Expression.SCORE, seen, equal);
        int result = registerOf(expression, seen, equal).place;
        return equal.size() > MAX_REGISTERS ? null : new BatchProgram(List.copyOf(equal.values()), result);
    }

    private static Register registerOf(
            Expression expression, IdentityHashMap<Expression, Register> seen, Map<Key, Register> equal) {
        Register known = seen.get(expression);
        if (known != null) return known;
        List<Register> operands = new ArrayList<>(expression.operands.size());
        for (Expression operand : expression.operands) operands.add(registerOf(operand, seen, equal));
        Register register = equal.computeIfAbsent(
                new Key(expression.label, operands), _ -> new Register(equal.size(), expression.label, operands));
        seen.put(expression, register);
        return register;
    }

    /** One with lanes of its own, which is far quicker than making it anew. Any thread may call it. */
    public BatchProgram copy() {
        List<Register> copies = new ArrayList<>(all.size());
        for (Register register : all) {
            List<Register> operands = new ArrayList<>(register.operands.size());
            for (Register operand : register.operands) operands.add(copies.get(operand.place));
            copies.add(new Register(register.place, register.label, operands));
        }
        return new BatchProgram(copies, result.place);
    }

    private void carry(Register register) {
        if (!register.needsScore && !(register.label instanceof Double) && !carried.contains(register))
            carried.add(register);
    }

    /** All but the score. */
    public List<Register> inputs() {
        return inputs;
    }

    public boolean needsScore() {
        return result.needsScore;
    }

    /** If so, and a document's results for two scores are known, its result for any score between them is between them. */
    public boolean isMonotone() {
        return monotone;
    }

    /** Call it before filling the inputs for so many documents. */
    public void reserve(int size) {
        if (size <= capacity) return;
        capacity = Math.max(size, Math.min(4 * capacity, 512));
        for (Register register : all) {
            register.lanes = spentLanes(register);
            if (register.label instanceof Double constant) Arrays.fill(register.lanes, constant);
        }
    }

    /** Taking over the lanes of an operand that nothing else reads keeps a batch in the processor's first cache. */
    private double[] spentLanes(Register register) {
        for (Register operand : register.operands) {
            if (operand.uses == 1 && !(operand.label instanceof Double) && operand.needsScore == register.needsScore)
                return operand.lanes;
        }
        return new double[capacity];
    }

    /** Computes all that does not need the score, once the inputs are filled. It may overwrite them. */
    public void begin(int size) {
        for (Register register : beforeScore) register.compute(size);
    }

    /** Goes on with only the documents at these ascending places of the batch. */
    public void keep(int[] places, int count) {
        for (Register register : carried) {
            double[] lanes = register.lanes;
            for (int i = 0; i < count; i++) lanes[i] = lanes[places[i]];
        }
    }

    /** The results for these scores, until the next call. It may be called again with other scores. */
    public double[] finish(float[] scores, int size) {
        double[] lanes = score.lanes;
        if (needsScore()) for (int i = 0; i < size; i++) lanes[i] = scores[i];
        return finish(size);
    }

    /** The same if every document had this score. */
    public double[] finish(float everyScore, int size) {
        Arrays.fill(score.lanes, 0, size, everyScore);
        return finish(size);
    }

    private double[] finish(int size) {
        for (Register register : afterScore) register.compute(size);
        return result.lanes;
    }
}
