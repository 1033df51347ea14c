package io.sluice.check.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.id.CheckpointId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Something that a client saw, that the store did, or that was done to the cluster. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
    /** The status of a request that got no answer. */
    int NO_ANSWER = 0;
    /** The status of a request whose connection was refused. */
    int NOT_SENT = -1;

    /** Who was asked, when, and what came back. {@code error} is empty if there was none. */
    record Call(String node, long start, long end, int status, String error) {}

    record Revision(long seqNo, long term, long version) {}

    /**
     * A document as a read showed it.
     *
     * @param stamp of the last write
     * @param base stamp of the last write that was not an update
     * @param priced stamp of the last write that set the prices
     * @param intact whether the source is the {@link CheckListing} of these stamps
     */
    record Doc(String id, Revision revision, String stamp, String base, String priced, boolean intact) {
        public static Doc of(String id, Revision revision, JsonNode source) {
            CheckListing listing = new CheckListing(
                    id,
                    "" + source.path("stamp").asLong(),
                    "" + source.path("base").asLong(),
                    "" + source.path("priced").asLong());
            return new Doc(id, revision, listing.stamp(), listing.base(), listing.priced(), listing.isIn(source));
        }

        public CheckListing listing() {
            return new CheckListing(id, stamp, base, priced);
        }
    }

    enum Action {
        INDEX,
        CREATE,
        UPDATE,
        UPSERT,
        DELETE
    }

    /** What a write asks for. {@code externalVersion} is 0 for none. */
    record Change(
            String shard,
            String id,
            Action action,
            String stamp,
            long externalVersion,
            @Nullable Revision ifAt) {}

    /** A write or a bulk item. {@code revision} is there if it was acknowledged. */
    record Write(
            Call call,
            Change change,
            boolean refresh,
            String result,
            @Nullable Revision revision) implements Event {}

    record Get(Call call, String shard, String id, @Nullable Doc doc) implements Event {}

    /**
     * A get with {@code realtime=false}, or one entry of such a multi-get.
     *
     * @param maxStalenessMillis 0 for none
     * @param tokenSeqNo what its token demands of the shard, or -1
     * @param stalenessMillis as the answer says, or -1
     */
    record CopyGet(
            Call call,
            String shard,
            String id,
            long maxStalenessMillis,
            long tokenSeqNo,
            @Nullable Doc doc,
            long stalenessMillis)
            implements Event {
        public boolean answered() {
            return call.error().isEmpty() && (call.status() == 200 || call.status() == 404);
        }
    }

    /** A search with a {@code terms} lookup, which was sent once a write of that term had been acknowledged. */
    record Lookup(Call call, String written, List<String> found) implements Event {}

    /** A call of {@code _refresh}. It has no shards if it failed. */
    record Refresh(Call call, List<String> shards) implements Event {}

    /** One shard's part of an answer. {@code contents} is the digest of a {@link Contents}. */
    record View(String shard, String node, CheckpointId checkpoint, long maxSeqNo, long ageMillis, String contents) {}

    /** Hits, recorded once however many answers hold them. */
    record Contents(String digest, List<Doc> docs) implements Event {}

    /**
     * What a search asks for.
     *
     * @param onlyNode the copy that it is pinned to
     * @param large whether it asks for the large documents too
     * @param maxStalenessMillis 0 for none
     * @param token the sequence numbers that its token stands for
     * @param fixed whether it is a scroll or a point in time
     */
    record Query(
            List<String> shards,
            @Nullable String onlyNode,
            boolean large,
            long maxStalenessMillis,
            Map<String, Long> token,
            boolean fixed) {}

    /**
     * A search and its answer.
     *
     * @param call in which the checkpoints were chosen, which for a point in time is its opening
     * @param readAt when the request for the hits was sent
     * @param weight an aggregation: the sum of the matches' weights
     */
    record Search(Call call, long readAt, Query query, List<View> views, long total, long weight, long stalenessMillis)
            implements Event {}

    /** A hit: the stamp of its last write, and the value that it was sorted by. */
    record Row(String stamp, long key) {}

    /** A shopper's search and its answer, from the checkpoints with those sequence numbers. */
    record Selection(
            Call call,
            CheckQuery question,
            Map<String, Long> maxSeqNos,
            long total,
            boolean totalIsLowerBound,
            List<Row> rows,
            Map<String, Long> facets)
            implements Event {}

    /**
     * A page by relevance, and every match by relevance, from the same checkpoints. The writes alone do not give scores,
     * since deleted documents count in them. A row's key is its score's bits.
     */
    record Ranking(Call call, CheckQuery question, List<Row> page, List<Row> all) implements Event {
        public static final int PAGE = 5;
    }

    /** The ids of a scroll's page, and those that the same request got when it was sent again. */
    record PageAgain(Call call, List<String> first, List<String> again) implements Event {}

    /** A 5xx for any request or part of one, whether or not it is recorded otherwise. */
    record ServerError(Call call, String request) implements Event {}

    /**
     * A request that, if applied, leaves a mark that no other does: an id in an index, or a name in the catalog.
     *
     * @param binding whether it got {@code "acknowledged": true}
     */
    record Attempt(Call call, String scope, String mark, boolean binding) implements Event {
        public static final String CATALOG = "catalog";

        public Attempt(Call call, String scope, String mark) {
            this(call, scope, mark, false);
        }
    }

    /**
     * The marks of a scope.
     *
     * @param completeUntil it must have those that were acknowledged before this time
     * @param marks each with a bit for every {@link Step} that it was indexed after
     */
    record Reading(Call call, String scope, long completeUntil, Map<String, Integer> marks) implements Event {}

    /**
     * One try at a numbered change: of an index's rules, or of an alias to that generation.
     *
     * @param binding whether it got {@code "acknowledged": true}
     */
    record Step(Call call, String scope, int number, boolean binding) implements Event {}

    /** A search or get by an alias, with how many documents it asked for, and how many it found of each generation. */
    record AliasRead(Call call, String alias, int wanted, Map<Integer, Integer> documents) implements Event {
        /** In each generation. */
        public static final int DOCUMENTS = 12;
    }

    /** A search by an alias for the ids that a bulk wrote to that index, with that bulk's token or else after its refresh. */
    record ReadBack(Call call, String index, boolean byToken, List<String> written, List<String> found)
            implements Event {}

    /** Why a write must not be applied. Each was acknowledged before the write was sent. */
    enum Ban {
        DELETED_INDEX,
        WRITE_BLOCK,
        NEWER_DELETE
    }

    record Forbidden(Call call, Ban ban, String target) implements Event {}

    /** An acknowledged close, block or change of aliases, which left no way to write to that index. It is never undone. */
    record Barrier(Call call, String change, String indexUuid) implements Event {}

    /**
     * The only {@code _delete_by_query} of an index, with {@code conflicts=proceed}, and the ids around it.
     *
     * @param deleted as its answer says
     * @param matches what a search found just before
     * @param rewritten the ids that were written meanwhile so as not to match, and whether that was acknowledged
     */
    record Purge(
            Call call,
            String index,
            long deleted,
            Set<String> before,
            Set<String> matches,
            Map<String, Boolean> rewritten,
            Set<String> after)
            implements Event {}

    /**
     * A reading of a counter from which scripts took different powers of four, so that it shows how often each was applied.
     *
     * @param sales each was sent once, and had ended before the reading. The one at position i took 4^i
     * @param taken what the counter had lost
     */
    record Counter(Call call, String id, List<Call> sales, long taken, long version) implements Event {}

    /** What a job reported at its end, and what a search then found. Nothing else wrote to its matches. */
    record EndedJob(
            Call call,
            String task,
            int matches,
            boolean cancelled,
            int countedAsWritten,
            int countedOtherwise,
            Map<Integer, Integer> documentsByTimesWritten)
            implements Event {}

    /** A write that gave a document that price, or deleted it if that is 0. Its sequence number is -1 unless it was acknowledged. */
    record Pricing(Call call, String index, String id, long price, long seqNo) implements Event {}

    /**
     * A rewind of an index with one shard, and what the new index held.
     *
     * @param call from the creation of the source to the reading
     * @param refusal empty unless the rewind was refused or failed
     */
    record Rewind(Call call, String index, long instant, String refusal, long maxSeqNo, Map<String, Long> prices)
            implements Event {}

    /** How a rebuilt index differed from the acknowledged writes: each document by its id, routing key, version and source. */
    record Rebuilt(Call call, String index, List<String> missing, List<String> unexpected) implements Event {}

    /** The offers that a seller meant a listing to have, and the sequence number at which that was applied. */
    record OfferChange(Call call, String index, String id, long seqNo, List<Offers.Offer> offers) implements Event {}

    /**
     * A search of nested offers and its answer, from the checkpoint with {@code maxSeqNo}.
     *
     * @param refreshedSeqNo the last change before a refresh that had returned, or -1
     */
    record OfferSearch(
            Call call,
            String index,
            Offers.Wish wish,
            long refreshedSeqNo,
            long maxSeqNo,
            long total,
            List<Offers.Shown> hits,
            Map<String, Offers.ColourCount> colours)
            implements Event {}

    /**
     * What became of the photo with a number. A null one was deleted.
     *
     * @param seqNo as the answer gave it, or the due one if no answer did
     */
    record VectorChange(
            Call call,
            String index,
            long dueSeqNo,
            long seqNo,
            int number,
            @Nullable Photo photo) implements Event {}

    /** As {@link OfferSearch}, of an index that began with so many {@link Photo#original}s. */
    record VectorSearch(
            Call call, String index, int originals, Wish wish, long refreshedSeqNo, long maxSeqNo, List<Near> hits)
            implements Event {
        public record Wish(List<Integer> vector, int k, int numberBelow, int priceBelow, boolean hybrid) {}

        public record Near(int id, Photo source, double score) {}
    }

    /** A second process ran under the name of a node that had been paused. */
    record Replaced(String node, long start, long end) implements Event {}

    /** A healthy cluster was left without faults. */
    record Calm(long start, long end) implements Event {}

    /** The machine itself had no processor to spare, or its disk stood still. */
    record Overload(long start, long end) implements Event {}

    /** A node of a healthy cluster was stopped with SIGTERM, and started again. No other fault ran until the end. */
    record PlannedStop(String node, long start, long end) implements Event {}

    /** The store failed some kind of write for one node of a healthy cluster. No other fault ran. */
    record Lame(String node, long start, long end) implements Event {}

    /** The final reading of everything, after the faults. {@code failure} is empty if the cluster recovered. */
    record Audit(long start, long end, String failure) implements Event {}

    record Fault(long start, long end, String kind, String detail) implements Event {}

    /** The process ran no instruction between these times. */
    record Pause(String node, long start, long end) implements Event {}

    /** A process ended that nobody stopped. */
    record Crash(long time, String process, String log) implements Event {}

    /** The cluster was left without writes or faults from {@code start}, and the store then had these uploads open. */
    record Quiet(long start, long end, long uploads) implements Event {}

    /** What a node counted as held by requests, when the cluster was quiet. */
    record Held(String node, long bytes) implements Event {}

    /** A write or delete that took effect in the store. */
    sealed interface Stored extends Event {
        long time();

        String key();

        /** Nodes go on testing the store, however quiet they are. */
        default boolean probesTheStore() {
            return key().startsWith("probes/");
        }
    }

    record Put(long time, String key) implements Stored {}

    record Delete(long time, String key, String client) implements Stored {}

    /** Where a manifest's bytes are. */
    record Place(String key, long offset, int length) {}

    record Entry(String shard, CheckpointId checkpoint, Place manifest, boolean released, List<String> copies) {}

    /** A term that its writer has given up. */
    record Forfeit(String shard, long term) {}

    record Head(
            long time,
            String key,
            String writer,
            long counter,
            boolean sealed,
            List<Entry> entries,
            List<Forfeit> forfeits)
            implements Stored {}

    record Owner(long time, String key, String shard, long term, String writer, CheckpointId base) implements Stored {
        /** Whether its index is deleted. */
        public boolean tombstone() {
            return writer.isEmpty();
        }
    }

    record Logged(String shard, long term, List<Long> seqNos) {}

    record Slot(long time, String key, String writer, long number, boolean seal, List<Logged> records)
            implements Stored {}

    /** A checkpoint, with every object that it uses, that of the manifest included. */
    record Manifest(String shard, CheckpointId checkpoint, Place place, long maxSeqNo, List<String> keys)
            implements Event {}
}
