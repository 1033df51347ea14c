package io.sluice.write.primary;

import io.sluice.index.document.IndexedBy;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.writer.Drafts;
import io.sluice.index.writer.ShardWriter;
import io.sluice.write.Document;
import io.sluice.write.Operation;
import io.sluice.write.Revision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.store.AlreadyClosedException;
import org.jspecify.annotations.Nullable;

/**
 * Has several threads give a batch's documents to Lucene, ahead of the one that goes through the batch in order. A document
 * holds its sequence number, so each is given the number that it will have if Lucene takes all before it. If Lucene
 * refuses one, those after it are indexed again in their turn, and no number is skipped.
 *
 * <p>During a load most are drafted earlier still, as they are decided, and get their numbers only in their turn.
 */
final class IndexedAhead {
    /** Fewer do not repay waking a thread. */
    static final int DOCUMENTS_FOR_A_THREAD = 16;

    private record Guess(int position, Document document, Decision.Write write) {}

    private final List<Operation> operations;
    private final ShardDocuments documents;

    /** For each position whose write Lucene has taken, as what. */
    private final @Nullable Document[] indexed;

    /** For each position whose first write is in a draft already. */
    private final Drafts.@Nullable Pending[] drafted;

    /** Drafts took none of some writes, and are not given the rest. */
    private volatile boolean undraftable;

    private int reached;

    IndexedAhead(List<Operation> operations, ShardDocuments documents) {
        this.operations = operations;
        this.documents = documents;
        this.indexed = new Document[operations.size()];
        this.drafted = new Drafts.Pending[operations.size()];
    }

    /** For the thread that has just decided the writes at these positions; see {@link ShardWriter#draftAhead}. */
    void draft(int[] positions, @Nullable Decision[] decided) {
        if (undraftable || !documents.isLoading()) return;
        List<StoredDocument> unnumbered = new ArrayList<>(positions.length);
        List<List<IndexableField>> fields = new ArrayList<>(positions.length);
        int[] places = new int[positions.length];
        for (int position : positions) {
            if (!(decided[position] instanceof Decision.Write write) || write.source() == null) continue;
            String id = operations.get(position).id();
            places[fields.size()] = position;
            unnumbered.add(new StoredDocument(id, write.routing(), 0, 0, 0, IndexedBy.UNKNOWN, write.source()));
            fields.add(write.fields());
        }
        if (fields.isEmpty()) return;
        Drafts.@Nullable Pending[] pending = documents.draftAhead(unnumbered, fields);
        for (int i = 0; i < pending.length; i++) drafted[places[i]] = pending[i];
        if (Arrays.stream(pending).allMatch(Objects::isNull)) undraftable = true;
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
                if (drafted[reached] != null && documents.holds(drafted[reached])) continue;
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
            documents.store(document, write, drafted[position]);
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
