package io.sluice.check.judge;

import io.sluice.check.history.Documents;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Change;
import io.sluice.check.history.Event.Doc;
import io.sluice.check.history.Event.Query;
import io.sluice.check.history.Event.Revision;
import io.sluice.check.history.Event.View;
import io.sluice.id.CheckpointId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A made-up history of one shard, with times in seconds. It starts sound: writer w1 owns term 1, publishes the empty
 * checkpoint 1/1 at 1 s, acknowledges write "first" of document "a" at 3 s, and publishes it in 1/2 at 4 s.
 */
final class Story {
    static final String SHARD = "uuid.0";
    static final String NODE = "node-1";
    static final CheckpointId EMPTY = new CheckpointId(1, 1);
    static final CheckpointId WITH_FIRST = new CheckpointId(1, 2);
    static final Doc FIRST = doc("first", 0, 1);
    static final String IN_DOUBT = "unavailable_shards_exception: it may have been saved";
    static final Query PLAIN = query(0, Map.of());

    private final List<Event> events = new ArrayList<>();
    private final Map<String, Long> slots = new HashMap<>();

    Story() {
        own(0, 1, "w1", CheckpointId.NONE).publish(1, "w1", EMPTY, -1);
        acknowledge(2, change("first", Action.INDEX), "created", new Revision(0, 1, 1))
                .publish(4, "w1", WITH_FIRST, 0);
    }

    static long at(double seconds) {
        return Math.round(seconds * Limits.SECOND);
    }

    /** Every call takes a second. */
    static Call call(double start, int status, String error) {
        return new Call(NODE, at(start), at(start + 1), status, error);
    }

    static Change change(String stamp, Action action) {
        return new Change(SHARD, "a", action, stamp, 0, null);
    }

    static Doc doc(String stamp, long seqNo, long version) {
        return new Doc("a", new Revision(seqNo, 1, version), stamp, stamp, stamp, true);
    }

    static Query query(long maxStalenessMillis, Map<String, Long> token) {
        return new Query(List.of(SHARD), null, true, maxStalenessMillis, token, false);
    }

    static String pack(CheckpointId checkpoint) {
        return "packs/" + checkpoint;
    }

    Story add(Event event) {
        events.add(event);
        return this;
    }

    Story acknowledge(double start, Change change, String result, Revision revision) {
        List<Event.Logged> records = List.of(new Event.Logged(SHARD, revision.term(), List.of(revision.seqNo())));
        return slot(start + 0.5, "w" + revision.term(), false, records)
                .add(new Event.Write(call(start, 200, ""), change, false, result, revision));
    }

    Story fail(double start, Change change, int status, String error) {
        return add(new Event.Write(call(start, status, error), change, false, "", null));
    }

    Story get(double start, @Nullable Doc doc) {
        return add(new Event.Get(call(start, doc == null ? 404 : 200, ""), SHARD, "a", doc));
    }

    Story search(double start, CheckpointId checkpoint, long maxSeqNo, Doc... docs) {
        return search(call(start, 200, ""), PLAIN, checkpoint, maxSeqNo, 10_000, docs);
    }

    Story search(Call call, Query query, CheckpointId checkpoint, long maxSeqNo, long ageMillis, Doc... docs) {
        String digest = Arrays.toString(docs);
        long weight = Arrays.stream(docs)
                .mapToLong(doc -> Documents.weight(doc.stamp()))
                .sum();
        View view = new View(SHARD, NODE, checkpoint, maxSeqNo, ageMillis, digest);
        return add(new Event.Contents(digest, List.of(docs)))
                .add(new Event.Search(call, call.start(), query, List.of(view), docs.length, weight, ageMillis));
    }

    static Event.Place place(CheckpointId checkpoint) {
        return new Event.Place(pack(checkpoint), 0, 100);
    }

    Story own(double time, long term, String writer, CheckpointId base) {
        return add(new Event.Owner(at(time), "owner", SHARD, term, writer, base));
    }

    Story publish(double time, String writer, CheckpointId checkpoint, long maxSeqNo) {
        add(new Event.Put(at(time), pack(checkpoint)))
                .add(new Event.Manifest(SHARD, checkpoint, place(checkpoint), maxSeqNo, List.of(pack(checkpoint))));
        return head(time, writer, false, checkpoint, NODE);
    }

    Story head(double time, String writer, boolean sealed, CheckpointId checkpoint, String... copies) {
        return add(new Event.Head(
                at(time),
                writer + "/head",
                writer,
                at(time),
                sealed,
                List.of(new Event.Entry(SHARD, checkpoint, place(checkpoint), false, List.of(copies))),
                List.of()));
    }

    /** Deposes w1 properly, and gives term 2 to w2. */
    Story failOver(double time) {
        return head(time, "w1", true, WITH_FIRST, NODE)
                .slot(time, "w1", true, List.of())
                .own(time, 2, "w2", WITH_FIRST);
    }

    Story delete(double time, String key) {
        return add(new Event.Delete(at(time), key, NODE));
    }

    private Story slot(double time, String writer, boolean seal, List<Event.Logged> records) {
        long number = slots.merge(writer, 1L, Long::sum) - 1;
        return add(new Event.Slot(at(time), writer + "/log/" + number, writer, number, seal, records));
    }

    Verdict verdict(Duration clockTolerance) {
        return Judge.judge(events, Limits.of(clockTolerance, Duration.ofSeconds(3)));
    }

    Set<Rule> broken() {
        return verdict(Duration.ZERO).broken();
    }
}
