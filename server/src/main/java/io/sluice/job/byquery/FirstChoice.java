package io.sluice.job.byquery;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.Document;
import io.sluice.write.message.ShardReply;
import org.jspecify.annotations.Nullable;

/**
 * What an update notes of a shard's choice, so that its query can run again. Unlike the numbers of all matches, it takes no memory for
 * each.
 */
record FirstChoice(int total, long newestSeqNo) {
    /** Null if the primary is of release 0.4.0, which gives no number. */
    static @Nullable FirstChoice of(ShardReply.Chosen chosen) {
        if (chosen.page().total() == 0) return new FirstChoice(0, -1);
        long[] seqNos = chosen.matches().toArray();
        return seqNos.length == 0 ? null : new FirstChoice(chosen.page().total(), seqNos[seqNos.length - 1]);
    }

    boolean isOlderThan(Document document) {
        return newestSeqNo < document.revision().seqNo();
    }

    static FirstChoice readFrom(Decoder in) {
        return new FirstChoice(in.count(), in.number());
    }

    void writeTo(Encoder out) {
        out.number(total).number(newestSeqNo);
    }
}
