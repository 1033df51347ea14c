package io.sluice.job.byquery;

import io.sluice.memory.MemoryClaim;
import io.sluice.write.Document;
import io.sluice.write.MatchPage;
import io.sluice.write.PublishedMatches;
import io.sluice.write.SeqNos;
import io.sluice.write.message.ShardReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** How far one shard's matches have been listed, so that a new primary can be asked for just the rest. Not thread-safe. */
final class ShardListing {
    private final PublishedMatches choice;

    /** A document with a later number may have been listed under an earlier one. */
    private final long newestSeqNo;

    /** For each page. Null if they were not all noted. */
    private @Nullable List<SeqNos> listed = new ArrayList<>();

    private @Nullable MatchPage unread;
    private long id;
    private int next;
    private boolean isLost;

    ShardListing(PublishedMatches question, ShardReply.Chosen first) {
        boolean deletes = question instanceof PublishedMatches.OfQuery query && query.forDeletion();
        choice = deletes ? new PublishedMatches.Numbered(question.paging(), first.matches()) : question;
        newestSeqNo = choice instanceof PublishedMatches.Numbered
                ? Long.MAX_VALUE
                : FirstChoice.of(first).newestSeqNo();
        id = question.paging().id();
        onPage(first.page());
    }

    void onPage(MatchPage page) {
        unread = page;
        next = page.next();
        isLost = false;
    }

    /** Says whether it can go on without the choice that its primary held. */
    boolean onLost() {
        isLost = true;
        return listed != null;
    }

    boolean isLost() {
        return isLost;
    }

    boolean isOver() {
        return unread == null && next == 0;
    }

    boolean mayRepeat(Document match) {
        return match.revision().seqNo() > newestSeqNo;
    }

    /** Null while it has a page that was not taken. */
    @Nullable
    PublishedMatches question(int size) {
        if (unread != null) return null;
        if (!isLost) return new PublishedMatches.Further(new PublishedMatches.Paging(id, size), next);
        // An earlier question may still be on its way, and must not replace this choice.
        id = ThreadLocalRandom.current().nextLong();
        return new PublishedMatches.Rest(
                new PublishedMatches.Paging(id, size), choice, List.copyOf(Objects.requireNonNull(listed)));
    }

    /** @param notes counts what is kept of them */
    List<Document> take(MemoryClaim notes) {
        List<Document> documents = unread == null ? List.of() : unread.documents();
        unread = null;
        if (listed == null || next == 0 || documents.isEmpty()) return documents;
        long[] numbers = documents.stream()
                .mapToLong(one -> one.revision().seqNo())
                .sorted()
                .toArray();
        SeqNos page = SeqNos.of(numbers, numbers.length);
        if (notes.tryAdd(page.memoryBytes())) listed.add(page);
        else listed = null;
        return documents;
    }
}
