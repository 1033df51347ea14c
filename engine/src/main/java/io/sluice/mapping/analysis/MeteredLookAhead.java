package io.sluice.mapping.analysis;

import java.io.IOException;
import java.io.Reader;
import java.util.Collection;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.CharFilter;

/** The input of a {@code mapping} filter, which at each character may read as far ahead as the longest rule that starts with it. */
final class MeteredLookAhead extends CharFilter {
    /** Characters that are this far apart share an entry, which errs on the safe side. */
    private static final int ENTRIES = 1 << 10;

    private static final int CHARACTERS_FOR_A_STEP = 2;

    private final AnalysisMeter meter;
    private final byte[] steps;

    private MeteredLookAhead(MeteredText text, byte[] steps) {
        super(text);
        this.meter = text.meter;
        this.steps = steps;
    }

    /** @param matched the left sides of the rules, each of under 256 characters */
    static UnaryOperator<Reader> forRules(Collection<String> matched) {
        byte[] steps = new byte[ENTRIES];
        for (String from : matched) {
            int entry = from.charAt(0) % ENTRIES;
            steps[entry] = (byte) Math.max(steps[entry], from.length() / CHARACTERS_FOR_A_STEP);
        }
        return reader -> reader instanceof MeteredText text ? new MeteredLookAhead(text, steps) : reader;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int read = input.read(buffer, offset, length);
        long sum = 0;
        for (int i = 0; i < read; i++) sum += steps[buffer[offset + i] % ENTRIES];
        meter.addSteps(sum);
        return read;
    }

    @Override
    protected int correct(int offset) {
        return offset;
    }
}
