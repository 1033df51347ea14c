package io.sluice.search.serve;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.search.hit.Matches;
import io.sluice.search.lucene.CancellationCheck;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.ShardRef;
import io.sluice.write.Document;
import io.sluice.write.Outcome;
import io.sluice.write.PublishedDocuments;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A node's part of a call that names documents by their ids. The documents take the place of the call's aggregations. */
public final class DocumentLookup {
    /** Half of what one message between nodes can hold. */
    private static final long MOST_BYTES = 128 << 20;

    /** A document is encoded in a buffer that doubles and is copied. */
    private static final int COPIES = 4;

    private static final Outcome TOO_MANY_BYTES = new Outcome.Failed(
            SluiceException.rejected("the documents that this request reads from one node come to over " + MOST_BYTES
                    + " bytes. This one was not read; ask for it again"));

    private DocumentLookup() {}

    static NodeResult read(TakenViews taken, CancellationCheck cancellation) throws IOException {
        Encoder out = new Encoder().number(taken.open.size());
        long bytes = 0;
        for (int i = 0; i < taken.open.size(); i++) {
            ShardRef shard = taken.ref(i);
            PublishedDocuments documents =
                    new PublishedDocuments(taken.open.get(i).reader());
            out.number(shard.rank()).number(shard.ids().size());
            for (String id : shard.ids()) {
                Outcome outcome = bytes > MOST_BYTES ? TOO_MANY_BYTES : outcomeOf(documents.find(id));
                bytes += outcome.contentBytes();
                cancellation.checkAndHold(COPIES * outcome.contentBytes());
                outcome.writeTo(out);
            }
        }
        return new NodeResult(Matches.NONE, out.toBytes());
    }

    private static Outcome outcomeOf(@Nullable Document found) {
        return found == null ? new Outcome.Missing() : new Outcome.Found(found);
    }

    /** Adds each shard's outcomes, in the order of its ids, under its rank. */
    public static void decode(byte[] part, Map<Integer, List<Outcome>> byRank) {
        Decoder in = new Decoder(part);
        for (int shards = in.count(); shards > 0; shards--) byRank.put(in.count(), in.list(Outcome::readFrom));
    }
}
