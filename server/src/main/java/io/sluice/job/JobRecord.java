package io.sluice.job;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.ApiKey;
import io.sluice.access.Grants;
import io.sluice.access.IndexPrivilege;
import io.sluice.access.Rights;
import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.format.Envelope;
import io.sluice.json.Json;
import io.sluice.load.Caller;
import io.sluice.runtime.Clock;
import io.sluice.schema.Appended;
import io.sluice.schema.Fixed64;
import io.sluice.schema.Tag;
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
        @Tag(1) @Appended boolean unawaited) {
    /**
     * What never changes.
     *
     * @param action names its {@link SearchJobKind}
     * @param origin the node that took the request
     * @param rights of its sender. Null if it began below feature level 4
     */
    public record Label(
            long id,
            String action,
            String description,
            String origin,
            Caller caller,
            @Tag(value = 1, critical = true) @Nullable Rights rights) {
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

        /** What it may change. A job that has stored no rights goes by its key's. */
        public Rights rightsIn(Catalog catalog) {
            if (rights != null) return rights;
            ApiKey key = catalog.extensions().keyring().key(caller.user());
            if (key == null) return Rights.ALL;
            Grants grants = key.grants();
            return Rights.of(grants, grants.scope(IndexPrivilege.WRITE));
        }
    }

    /** The token is drawn anew for each run. */
    public record Runner(String node, @Fixed64 long token) {}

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
     * @param checkpoint what the next runner goes on from, in its kind's own encoding. It is empty at first
     * @param status what users are shown
     * @param pausedUntilMillis when its throttle lets it go on
     * @param state feature level 2 does not store it, so there a new runner is checked only against its own reports
     */
    public record Progress(
            byte[] checkpoint,
            ObjectNode status,
            long pausedUntilMillis,
            @Tag(1) JobState state) {
        static Progress none(ObjectNode status) {
            return new Progress(new byte[0], status, 0, JobState.PREPARING);
        }
    }

    /**
     * When and how it ended.
     *
     * @param keptFromMillis the stamp by which it expires, which its node's slow clock does not make earlier. 0 below feature level 4
     */
    public record Ending(
            long atMillis, ObjectNode result, @Tag(1) long keptFromMillis) {
        static Ending now(ObjectNode result) {
            long keptFrom = Formats.atLevel(Formats.LINEAGE_LEVEL)
                    ? Clock.SYSTEM.wallReadings().latestNow()
                    : 0;
            return new Ending(System.currentTimeMillis(), result, keptFrom);
        }

        /** Throws the result's error, for a client that has waited for it. */
        public static ObjectNode requireSuccess(ObjectNode result) {
            if (!result.has("error")) return result;
            throw new SluiceException(
                    result.path("status").asInt(500),
                    result.at("/error/type").asText(),
                    result.at("/error/reason").asText());
        }

        /** Of a job that no runner can bring to its end. */
        static Ending givenUp(String cause) {
            ObjectNode result = Json.object().put("status", 500);
            result.putObject("error")
                    .put("type", "illegal_state_exception")
                    .put("reason", "the job cannot go on, and what it has done so far stays: " + cause);
            result.putObject("response");
            return now(result);
        }
    }

    /** Takes the place of a record that its node has not stored, so that it never can. */
    static JobRecord neverBegun(long id) {
        return standIn(id, Ending.now(Json.object()));
    }

    /** For a job of which nothing is known but its id, and how it ended. */
    static JobRecord standIn(long id, Ending ending) {
        return new JobRecord(
                0,
                new Label(id, "", "", "", Caller.NONE, null),
                new Runner("", 0),
                new Wishes(Wishes.UNLIMITED, false),
                Progress.none(Json.object()),
                ending,
                false);
    }

    /** Whether it stands in for a record that was damaged or lost. */
    public boolean reportsLoss() {
        return label.action().isEmpty() && ending != null && ending.result().has("error");
    }

    public JobState state() {
        return ending != null ? JobState.ENDED : progress.state();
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
        return Envelope.JOB.decode(bytes, JobRecord.class);
    }

    byte[] encode() {
        return Envelope.JOB.encode(this);
    }
}
