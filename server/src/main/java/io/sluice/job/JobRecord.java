package io.sluice.job;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Decoder;
import io.sluice.format.Envelope;
import io.sluice.json.Json;
import io.sluice.load.Caller;
import org.jspecify.annotations.Nullable;

/**
 * A job as the bucket has it. It is only replaced with {@code If-Match}.
 *
 * @param revision makes each version's bytes differ from all before
 * @param ending null while it runs
 * @param unawaited if its client may have left before its entry in the catalog was stored, so that a later deletion may not have seen it
 */
public record JobRecord(
        long revision,
        Label label,
        Runner runner,
        Wishes wishes,
        Progress progress,
        @Nullable Ending ending,
        boolean unawaited) {
    /**
     * What never changes.
     *
     * @param action names its {@link SearchJobKind}
     * @param origin the node that took the request
     */
    public record Label(long id, String action, String description, String origin, Caller caller) {
        /** An id is its start and three random digits, which JavaScript's numbers still hold. */
        static final int IDS_PER_MILLI = 1_000;

        /** Other tasks count from 0, and asking for one of them must not need the store. */
        public static boolean mayBeId(long number) {
            return number >= 1L << 40;
        }

        public long startMillis() {
            return id / IDS_PER_MILLI;
        }

        public String taskId() {
            return origin + ":" + id;
        }
    }

    /** The token is drawn anew for each run. */
    public record Runner(String node, long token) {}

    /**
     * What any node may change.
     *
     * @param rate in documents a second, or {@link #UNLIMITED}
     */
    public record Wishes(double rate, boolean cancelled) {
        public static final double UNLIMITED = -1;
    }

    /**
     * How far it has got.
     *
     * @param state what the next runner goes on from. It is empty at first
     * @param status what users are shown
     * @param pausedUntilMillis when its throttle lets it go on
     */
    public record Progress(byte[] state, ObjectNode status, long pausedUntilMillis) {}

    public record Ending(long atMillis, ObjectNode result) {
        /** Of a job that no runner can bring to its end. */
        static Ending givenUp(String cause) {
            ObjectNode result = Json.object().put("status", 500);
            result.putObject("error")
                    .put("type", "illegal_state_exception")
                    .put("reason", "the job cannot go on, and what it has done so far stays: " + cause);
            result.putObject("response");
            return new Ending(System.currentTimeMillis(), result);
        }
    }

    /** Takes the place of a record that its node has not stored, so that it never can. */
    static JobRecord neverBegun(long id, long nowMillis) {
        return standIn(id, new Ending(nowMillis, Json.object()));
    }

    /** For a job of which nothing is known but its id, and how it ended. */
    static JobRecord standIn(long id, Ending ending) {
        return new JobRecord(
                0,
                new Label(id, "", "", "", Caller.NONE),
                new Runner("", 0),
                new Wishes(Wishes.UNLIMITED, false),
                new Progress(new byte[0], Json.object(), 0),
                ending,
                false);
    }

    /** Whether it stands in for a record that was damaged or lost. */
    public boolean reportsLoss() {
        return label.action().isEmpty() && ending != null && ending.result().has("error");
    }

    JobRecord with(Runner next) {
        return new JobRecord(revision + 1, label, next, wishes, progress, ending, unawaited);
    }

    JobRecord with(Wishes next) {
        return new JobRecord(revision + 1, label, runner, next, progress, ending, unawaited);
    }

    JobRecord with(Progress next, @Nullable Ending end) {
        return new JobRecord(revision + 1, label, runner, wishes, next, end, unawaited);
    }

    JobRecord asUnawaited() {
        return new JobRecord(revision, label, runner, wishes, progress, ending, true);
    }

    static JobRecord decode(byte[] bytes) {
        Decoder in = Envelope.JOB.unwrap(bytes);
        return new JobRecord(
                in.number(),
                new Label(in.number(), in.string(), in.string(), in.string(), Caller.readFrom(in)),
                new Runner(in.string(), in.fixedLong()),
                new Wishes(Double.longBitsToDouble(in.fixedLong()), in.flag()),
                new Progress(in.bytes(), (ObjectNode) Json.parse(in.bytes()), in.number()),
                in.optional(_ -> new Ending(in.number(), (ObjectNode) Json.parse(in.bytes()))),
                in.remaining() > 0 && in.flag());
    }

    byte[] encode() {
        return Envelope.JOB.wrap(out -> {
            out.number(revision).number(label.id()).string(label.action());
            label.caller().writeTo(out.string(label.description()).string(label.origin()));
            out.string(runner.node()).fixedLong(runner.token());
            out.fixedLong(Double.doubleToLongBits(wishes.rate())).flag(wishes.cancelled());
            out.bytes(progress.state()).bytes(Json.toBytes(progress.status())).number(progress.pausedUntilMillis());
            out.optional(ending, (end, _) -> out.number(end.atMillis()).bytes(Json.toBytes(end.result())));
            if (unawaited) out.flag(true);
        });
    }
}
