package io.sluice.replication.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.shard.Crowding;
import java.util.List;

/**
 * What a copy tells its shard's writer.
 *
 * @param oldestInUse it needs no object that only earlier checkpoints use
 * @param starved its proof is running out while the store refuses its node's requests
 * @param merges the pending merges that it knows of
 */
public record CopyReport(
        ShardId shard,
        CheckpointId oldestInUse,
        boolean serving,
        boolean starved,
        Crowding crowding,
        List<MergeReport> merges) {
    public static byte[] encodeAll(List<CopyReport> reports) {
        return new Encoder()
                .list(reports, (report, out) -> {
                    report.shard.writeTo(out);
                    report.oldestInUse.writeTo(out);
                    out.flag(report.serving)
                            .flag(report.starved)
                            .number(report.crowding.ordinal())
                            .list(report.merges, MergeReport::writeTo);
                })
                .toBytes();
    }

    public static List<CopyReport> decodeAll(byte[] bytes) {
        return new Decoder(bytes)
                .list(in -> new CopyReport(
                        ShardId.readFrom(in),
                        CheckpointId.readFrom(in),
                        in.flag(),
                        in.flag(),
                        in.choice(Crowding.values()),
                        in.list(MergeReport::readFrom)));
    }
}
