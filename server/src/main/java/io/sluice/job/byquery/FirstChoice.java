package io.sluice.job.byquery;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.Document;
import io.sluice.write.message.ShardReply;

/**
 * What an update notes of a shard's choice, so that its query can run again. Unlike the numbers of all matches, it takes no memory for
 * each.
 */
record FirstChoice(int total, long newestSeqNo) {
    static FirstChoice of(ShardReply.Chosen chosen) {
        long[] seqNos = chosen.matches().toArray();
        return new FirstChoice(chosen.page().total(), chosen.page().total() == 0 ? -1 : seqNos[seqNos.length - 1]);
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
