package io.sluice.search.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.schema.Records;
import io.sluice.schema.Tag;
import java.util.List;

/**
 * Where one call's time went on its node. The steps are by the clock, so they include the turns that other searches took meanwhile.
 *
 * @param waitNanos before its first turn
 * @param cpuNanos its helpers' too
 * @param shards empty unless the search asked for a profile
 */
public record CallProfile(
        long waitNanos,
        long cpuNanos,
        long compileNanos,
        long countNanos,
        long findNanos,
        long fetchNanos,
        @Tag(1) List<Shard> shards) {
    /** The techniques that one shard used and gave up, by their labels. */
    public record Shard(
            @Tag(1) String index,
            @Tag(2) int number,
            @Tag(3) List<String> used,
            @Tag(4) List<String> abandoned) {}

    public CallProfile(
            long waitNanos, long cpuNanos, long compileNanos, long countNanos, long findNanos, long fetchNanos) {
        this(waitNanos, cpuNanos, compileNanos, countNanos, findNanos, fetchNanos, List.of());
    }

    public CallProfile with(List<Shard> searched) {
        return new CallProfile(waitNanos, cpuNanos, compileNanos, countNanos, findNanos, fetchNanos, searched);
    }

    /** What OpenSearch calls the query phase. */
    public long queryNanos() {
        return compileNanos + countNanos + findNanos;
    }

    static CallProfile readFrom(Decoder in) {
        return Records.read(in, CallProfile.class);
    }

    void writeTo(Encoder out) {
        Records.write(this, out);
    }
}
