package io.sluice.search.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/**
 * Where one call's time went on its node. The steps are by the clock, so they include the turns that other searches took meanwhile.
 *
 * @param waitNanos before its first turn
 * @param cpuNanos its helpers' too
 */
public record CallProfile(
        long waitNanos, long cpuNanos, long compileNanos, long countNanos, long findNanos, long fetchNanos) {
    /** What OpenSearch calls the query phase. */
    public long queryNanos() {
        return compileNanos + countNanos + findNanos;
    }

    static CallProfile readFrom(Decoder in) {
        return new CallProfile(in.number(), in.number(), in.number(), in.number(), in.number(), in.number());
    }

    void writeTo(Encoder out) {
        out.number(waitNanos)
                .number(cpuNanos)
                .number(compileNanos)
                .number(countNanos)
                .number(findNanos)
                .number(fetchNanos);
    }
}
