package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.ShardView;
import io.sluice.json.Json;
import io.sluice.runtime.SafetyTimes;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.BatchStamp;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random writes, repeats, checkpoints, failovers and waits, against a map that applies each batch once. */
class PrimaryModelTest {
    private static final int IDS = 8;

    /** A document, or with no price a delete marker. */
    private record State(
            long version, long seqNo, long term, @Nullable Integer price) {}

    private record Sent(ShardRequest.Writes request, List<String> outcomes, long sentMillis) {}

    private final Map<String, State> model = new HashMap<>();
    /** The next primary finds these markers in the checkpoint or the log, and keeps them for longer. */
    private final Map<String, State> expiredSinceCheckpoint = new HashMap<>();

    private final List<Sent> sent = new ArrayList<>();
    private final long[] numbers = new long[3];
    private long nextSeqNo;
    private Random random;
    private ShardRig rig;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyBatchIsAppliedOnceWhateverFails(long seed, @TempDir Path folder) throws IOException {
        random = new Random(seed);
        // Every other seed has so little memory that it flushes between checkpoints.
        try (ShardRig opened = new ShardRig(folder, "{}", seed % 2 == 0 ? 1 << 30 : 1 << 20)) {
            rig = opened;
            for (int step = 0; step < 500; step++) {
                switch (random.nextInt(20)) {
                    case 0 -> publish();
                    case 1 -> failOver();
                    case 2 -> writeThroughFailover();
                    case 3, 4 -> repeat();
                    case 5 -> pass();
                    default -> write();
                }
                String id = "d" + random.nextInt(IDS);
                assertThat(rig.get(id))
                        .as("seed %d, step %d, %s", seed, step, id)
                        .isEqualTo(expectedGet(id));
            }
            publish();
        }
    }

    private void publish() throws IOException {
        expiredSinceCheckpoint.clear();
        assertThat(rig.publish().maxSeqNo()).isEqualTo(nextSeqNo - 1);
        try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
            assertThat(view.reader().numDocs())
                    .isEqualTo(model.values().stream()
                            .filter(state -> state.price() != null)
                            .count());
        }
    }

    private void failOver() throws IOException {
        rig.failOver();
        expiredSinceCheckpoint.forEach(model::putIfAbsent);
        expiredSinceCheckpoint.clear();
    }

    private void pass() {
        rig.pass(rig.catalog.index().keepDeletes().toMillis());
        model.forEach((id, state) -> {
            if (state.price() == null) expiredSinceCheckpoint.put(id, state);
        });
        model.values().removeIf(state -> state.price() == null);
    }

    private void write() {
        ShardRequest.Writes request = randomBatch();
        boolean inDoubt = random.nextBoolean();
        long before = nextSeqNo;
        List<String> expected = apply(request);
        assertThat(ShardRig.outcomes(rig.send(request, inDoubt))).isEqualTo(expected);
        if (inDoubt || nextSeqNo > before) sent.add(new Sent(request, expected, rig.nowMillis));
    }

    /** The first attempt gets no answer, and its record may or may not reach the log. */
    private void writeThroughFailover() throws IOException {
        ShardRequest.Writes request = randomBatch();
        int recordsBefore = rig.link.records.size();
        rig.link.hold();
        CompletableFuture<ShardReply> first = rig.send(request, false);
        assertThat(first).isNotDone();
        boolean logged = rig.link.records.size() > recordsBefore;
        if (logged && random.nextBoolean()) {
            rig.link.records.removeLast();
            logged = false;
        }
        List<String> expected = logged ? apply(request) : null;
        failOver();
        assertThat(first.join()).isInstanceOf(ShardReply.Unknown.class);
        if (expected == null) expected = apply(request);
        assertThat(ShardRig.outcomes(rig.send(request, true))).isEqualTo(expected);
        sent.add(new Sent(request, expected, rig.nowMillis));
    }

    /** A late copy of an earlier batch gets its first answer or is refused, and the next get shows that it did nothing. */
    private void repeat() {
        sent.removeIf(old -> rig.nowMillis - old.sentMillis() >= SafetyTimes.SENDER_KEPT);
        if (sent.isEmpty()) return;
        Sent old = sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), 12)));
        BatchStamp stamp = old.request().stamp();
        CompletableFuture<ShardReply> reply = rig.send(old.request(), random.nextBoolean());
        boolean mustAnswer = old.sentMillis() == rig.nowMillis && stamp.number() >= numbers[(int) stamp.sender()] - 2;
        if (mustAnswer || !(reply.join() instanceof ShardReply.Unknown))
            assertThat(ShardRig.outcomes(reply)).isEqualTo(old.outcomes());
    }

    private ShardRequest.Writes randomBatch() {
        int sender = random.nextInt(numbers.length);
        long number = ++numbers[sender];
        List<Operation> operations = Stream.generate(this::randomOperation)
                .limit(1 + random.nextInt(5))
                .toList();
        return new ShardRequest.Writes(new BatchStamp(sender, number, Math.max(0, number - 2)), 1, operations);
    }

    private Operation randomOperation() {
        String id = "d" + random.nextInt(IDS);
        State state = model.getOrDefault(id, new State(1, 0, 1, null));
        byte[] source = Operations.json(
                random.nextInt(12) == 0 && nextSeqNo > 20 ? "{'price':'free'}" : "{'price':" + random.nextInt(3) + "}");
        WriteCondition unchanged =
                new WriteCondition(WriteCondition.Kind.SEQ_NO, state.seqNo(), state.term() + random.nextInt(4) / 3);
        WriteCondition condition = switch (random.nextInt(5)) {
            case 0 -> unchanged;
            case 1 -> Operations.external(state.version() + random.nextInt(3));
            case 2 ->
                new WriteCondition(
                        WriteCondition.Kind.EXTERNAL_GTE, Math.max(0, state.version() + random.nextInt(3) - 1), 0);
            default -> WriteCondition.NONE;
        };
        return switch (random.nextInt(6)) {
            case 0 -> Operations.delete(id, condition);
            case 1 -> new Operation(id, null, WriteCondition.ABSENT, new Operation.Index(source));
            case 2 ->
                new Operation(
                        id,
                        null,
                        random.nextBoolean() ? unchanged : WriteCondition.NONE,
                        new Operation.Update(source, null, true, false));
            case 3 ->
                new Operation(
                        id,
                        null,
                        WriteCondition.NONE,
                        new Operation.Update(source, source, random.nextBoolean(), false));
            default -> new Operation(id, null, condition, new Operation.Index(source));
        };
    }

    private List<String> apply(ShardRequest.Writes request) {
        return request.operations().stream().map(this::apply).toList();
    }

    private String apply(Operation operation) {
        State old = model.get(operation.id());
        State live = old != null && old.price() != null ? old : null;
        WriteCondition condition = operation.condition();
        Operation.Update update = operation.action() instanceof Operation.Update u ? u : null;
        if (update != null && live == null && update.upsert() == null) return "missing";
        boolean allowed = switch (condition.kind()) {
            case COPIED, OUTDATED, OWN_SHARD -> throw new AssertionError("only a rebuild sends those");
            case NONE -> true;
            case ABSENT -> live == null;
            case EXTERNAL -> old == null || condition.value() > old.version();
            case EXTERNAL_INITIAL -> old == null || (live == null && old.version() == 0);
            case EXTERNAL_GTE -> old == null || condition.value() >= old.version();
            case SEQ_NO -> live != null && live.seqNo() == condition.value() && live.term() == condition.term();
        };
        if (!allowed) return "conflict";
        byte[] source = update != null
                ? update.changes()
                : operation.action() instanceof Operation.Index index ? index.source() : null;
        if (source != null && Json.parse(source).get("price").isTextual()) return "failed 400";
        Integer price = source == null ? null : Json.parse(source).get("price").asInt();
        if (update != null && update.detectNoop() && live != null && Objects.equals(live.price(), price))
            return "NOOP " + describe(live);
        boolean external = condition.kind() == WriteCondition.Kind.EXTERNAL
                || condition.kind() == WriteCondition.Kind.EXTERNAL_GTE;
        State next = new State(
                external ? condition.value() : old == null ? 1 : old.version() + 1, nextSeqNo++, rig.term, price);
        model.put(operation.id(), next);
        String result = price == null ? (live == null ? "NOT_FOUND" : "DELETED") : live == null ? "CREATED" : "UPDATED";
        return result + " " + describe(next);
    }

    private String expectedGet(String id) {
        State state = model.get(id);
        return state == null || state.price() == null
                ? "missing"
                : describe(state) + " {'price':" + state.price() + "}";
    }

    private static String describe(State state) {
        return "v" + state.version() + " s" + state.seqNo() + " t" + state.term();
    }
}
