package io.sluice.check.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.sluice.id.CheckpointId;
import java.util.List;
import java.util.Map;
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
     * @param intact whether the rest of the source is what {@code base} sent
     */
    record Doc(String id, Revision revision, String stamp, String base, boolean intact) {}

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
     */
    record Query(
            List<String> shards,
            @Nullable String onlyNode,
            boolean large,
            long maxStalenessMillis,
            Map<String, Long> token) {}

    /**
     * A search and its answer.
     *
     * @param call in which the checkpoints were chosen, which for a point in time is its opening
     * @param readAt when the request for the hits was sent
     * @param weight an aggregation: the sum of the matches' weights
     */
    record Search(Call call, long readAt, Query query, List<View> views, long total, long weight, long stalenessMillis)
            implements Event {}

    /** The final reading of everything, after the faults. {@code failure} is empty if the cluster recovered. */
    record Audit(long start, long end, String failure) implements Event {}

    record Fault(long start, long end, String kind, String detail) implements Event {}

    /** The process ran no instruction between these times. */
    record Pause(String node, long start, long end) implements Event {}

    /** A process ended that nobody stopped. */
    record Crash(long time, String process, String log) implements Event {}

    /** The cluster was left without writes or faults from {@code start}, and the store then had these uploads open. */
    record Quiet(long start, long end, long uploads) implements Event {}

    /** A write or delete that took effect in the store. */
    sealed interface Stored extends Event {
        long time();

        String key();
    }

    record Put(long time, String key) implements Stored {}

    record Delete(long time, String key, String client) implements Stored {}

    /** Where a manifest's bytes are. */
    record Place(String key, long offset, int length) {}

    record Entry(String shard, CheckpointId checkpoint, Place manifest, boolean released, List<String> copies) {}

    record Head(long time, String key, String writer, long counter, boolean sealed, List<Entry> entries)
            implements Stored {}

    record Owner(long time, String key, String shard, long term, String writer, CheckpointId base) implements Stored {}

    record Logged(String shard, long term, List<Long> seqNos) {}

    record Slot(long time, String key, String writer, long number, boolean seal, List<Logged> records)
            implements Stored {}

    /** A checkpoint, with every object that it uses, that of the manifest included. */
    record Manifest(String shard, CheckpointId checkpoint, Place place, long maxSeqNo, List<String> keys)
            implements Event {}
}
