package io.sluice.write.primary;

import io.sluice.write.Document;
import io.sluice.write.Operation;
import io.sluice.write.Revision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.AlreadyClosedException;
import org.jspecify.annotations.Nullable;

/**
 * Has several threads give a batch's documents to Lucene, ahead of the one that goes through the batch in order. A document
 * holds its sequence number, so each is given the number that it will have if Lucene takes all before it. If Lucene
 * refuses one, those after it are indexed again in their turn, and no number is skipped.
 */
final class IndexedAhead {
    /** Fewer do not repay waking a thread. */
    static final int DOCUMENTS_FOR_A_THREAD = 16;

    private record Guess(int position, Document document, Decision.Write write) {}

    private final List<Operation> operations;
    private final ShardDocuments documents;

    /** For each position whose write Lucene has taken, as what. */
    private final @Nullable Document[] indexed;

    private int reached;

    IndexedAhead(List<Operation> operations, ShardDocuments documents) {
        this.operations = operations;
        this.documents = documents;
        this.indexed = new Document[operations.size()];
    }

    /**
     * Indexes from that position up to the first write that is not decided yet, or that ends the batch. Those that are decided
     * are each the first for their id, so their order does not matter.
     */
    void from(int start, @Nullable Decision[] decided, long nextSeqNo, long term, int threads) throws IOException {
        if (start < reached || threads == 1) return;
        List<Guess> guesses = new ArrayList<>();
        long seqNo = nextSeqNo;
        for (reached = start; reached < decided.length; reached++) {
            Decision decision = decided[reached];
            if (decision instanceof Decision.Write write) {
                Revision revision = new Revision(write.version(), seqNo++, term);
                guesses.add(new Guess(
                        reached,
                        new Document(operations.get(reached).id(), revision, write.routing(), write.source()),
                        write));
            } else if (decision instanceof Decision.Amend) {
                seqNo++;
            } else if (!(decision instanceof Decision.Answer answer)
                    || answer.outcome().isRefusal()) {
                break;
            }
        }
        int useful = Math.min(threads, guesses.size() / DOCUMENTS_FOR_A_THREAD);
        if (useful > 1) documents.indexSideBySide(guesses.size(), useful, piece -> index(guesses.get(piece)));
    }

    private void index(Guess guess) throws IOException {
        try {
            documents.index(guess.document(), guess.write());
            indexed[guess.position()] = guess.document();
        } catch (AlreadyClosedException e) {
            throw new IOException(e);
        } catch (RuntimeException _) {
            // It is refused again in its turn, which reports it.
        }
    }

    /** As {@link ShardDocuments#store}, for the write at that position. */
    void store(int position, Document document, Decision.Write write) throws IOException {
        Document ahead = indexed[position];
        if (ahead == null) {
            documents.store(document, write);
            return;
        }
        try {
            if (!ahead.revision().equals(document.revision()))
                documents.index(document, write.fields(), write.indexedBy());
        } catch (RuntimeException e) {
            // This must not pass for a refusal, since the index has the document.
            throw new IOException("Lucene refuses a document that it took before", e);
        }
        documents.remember(document, write.indexedBy());
    }
}
