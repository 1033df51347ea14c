package io.sluice.search.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.CheckpointId;
import io.sluice.shard.Freshness;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A node's reply to a {@link NodeQuery}. The findings cover exactly the served shards. */
public record NodeAnswer(List<Served> served, List<Refusal> refusals, NodeResult nodeResult) {
    /**
     * The checkpoint that answered for a shard.
     *
     * @param ageOnArrivalMillis the age of the checkpoint's proof, less the time that the call has spent on this node. It
     *     may be negative. The gatherer adds the time since it sent the call, so no clocks of two machines are compared.
     * @param mappingVersion of the mapping that it was searched by
     * @param unmapped for a scroll or point in time, the aggregated fields that this mapping lacks, though a later one may not
     * @param profile of the whole call, with its first shard, if the body asks for one
     */
    public record Served(
            int rank,
            CheckpointId checkpoint,
            long maxSeqNo,
            long ageOnArrivalMillis,
            long mappingVersion,
            List<String> unmapped,
            @Nullable CallProfile profile) {
        public Served(
                int rank,
                CheckpointId checkpoint,
                long maxSeqNo,
                long ageOnArrivalMillis,
                long mappingVersion,
                List<String> unmapped) {
            this(rank, checkpoint, maxSeqNo, ageOnArrivalMillis, mappingVersion, unmapped, null);
        }

        public Served withAgeOnArrival(long millis) {
            return new Served(rank, checkpoint, maxSeqNo, millis, mappingVersion, unmapped, profile);
        }
    }

    /** The reason follows the node's name in a sentence. */
    public record Refusal(int rank, Cause cause, String reason) {
        public static Refusal stale(int rank, CheckpointId checkpoint, long ageMillis, long limitMillis) {
            if (Freshness.isUnknown(ageMillis))
                return new Refusal(
                        rank,
                        Cause.STALE,
                        "refuses: its checkpoint " + checkpoint + " may lack acknowledged writes of unknown age");
            return new Refusal(
                    rank,
                    Cause.STALE,
                    String.format(
                            Locale.ROOT,
                            "refuses: its checkpoint %s may be %.1f s behind its primary (limit %.1f s)",
                            checkpoint,
                            (double) ageMillis / 1000,
                            (double) limitMillis / 1000));
        }
    }

    public enum Cause {
        NOT_READY,
        STALE,
        BEHIND_TOKEN
    }

    public static NodeAnswer readFrom(Decoder in) {
        return new NodeAnswer(
                in.list(_ -> new Served(
                        in.count(),
                        CheckpointId.readFrom(in),
                        in.number(),
                        in.number(),
                        in.number(),
                        in.strings(),
                        in.optional(CallProfile::readFrom))),
                in.list(_ -> new Refusal(in.count(), in.choice(Cause.values()), in.string())),
                NodeResult.readFrom(in));
    }

    public void writeTo(Encoder out) {
        out.list(served, (shard, _) -> {
            shard.checkpoint().writeTo(out.number(shard.rank()));
            out.number(shard.maxSeqNo())
                    .number(shard.ageOnArrivalMillis())
                    .number(shard.mappingVersion())
                    .strings(shard.unmapped())
                    .optional(shard.profile(), CallProfile::writeTo);
        });
        out.list(
                refusals,
                (refusal, _) -> out.number(refusal.rank())
                        .number(refusal.cause().ordinal())
                        .string(refusal.reason()));
        nodeResult.writeTo(out);
    }
}
