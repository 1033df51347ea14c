package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What came of some of a job's writes. Any failure stops the job. */
public record JobCounts(long created, long updated, long deleted, long noops, long conflicts, List<Mishap> failures) {
    public static final JobCounts NONE = new JobCounts(0, 0, 0, 0, 0, List.of());

    /** The failure of one document, or with no id that of the job. */
    public record Mishap(String index, @Nullable String id, SluiceException cause) {
        private static final int MAX_REASON_CHARS = 4_000;

        static Mishap readFrom(Decoder in) {
            return new Mishap(
                    in.string(), in.optionalString(), new SluiceException(in.count(), in.string(), in.string()));
        }

        void writeTo(Encoder out) {
            String reason = cause.reason();
            out.string(index).optionalString(id).number(cause.status()).string(cause.type());
            out.string(reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS)));
        }
    }

    public static JobCounts failed(String index, @Nullable String id, SluiceException cause) {
        return new JobCounts(0, 0, 0, 0, 0, List.of(new Mishap(index, id, cause)));
    }

    public static JobCounts ofNoops(long noops) {
        return new JobCounts(0, 0, 0, noops, 0, List.of());
    }

    /** Of one write. A conflict is a failure too, unless the job {@code proceeds}. */
    public static JobCounts of(String index, Operation operation, Outcome outcome, boolean proceeds) {
        String id = operation.id();
        return switch (outcome) {
            case Outcome.Written written ->
                switch (written.result()) {
                    case CREATED -> new JobCounts(1, 0, 0, 0, 0, List.of());
                    case UPDATED -> new JobCounts(0, 1, 0, 0, 0, List.of());
                    case DELETED, NOT_FOUND -> new JobCounts(0, 0, 1, 0, 0, List.of());
                    case NOOP -> ofNoops(1);
                };
            case Outcome.Missing _ -> of(index, operation, new Outcome.Conflict(null), proceeds);
            case Outcome.Conflict _ when operation.condition().equals(WriteCondition.LEFT_OUT) -> ofNoops(1);
            case Outcome.Conflict conflict -> {
                JobCounts one = new JobCounts(0, 0, 0, 0, 1, List.of());
                yield proceeds
                        ? one
                        : one.plus(failed(
                                index,
                                id,
                                WriteCondition.conflict(
                                        id, operation.condition().explain(conflict))));
            }
            case Outcome.Failed failed -> failed(index, id, failed.cause());
            case Outcome.Found _ -> throw new IllegalArgumentException("a get is no write");
        };
    }

    public JobCounts plus(JobCounts other) {
        return new JobCounts(
                created + other.created,
                updated + other.updated,
                deleted + other.deleted,
                noops + other.noops,
                conflicts + other.conflicts,
                other.failures.isEmpty()
                        ? failures
                        : Stream.concat(failures.stream(), other.failures.stream())
                                .toList());
    }

    public JobCounts withFirstFailures(int most) {
        return failures.size() <= most
                ? this
                : new JobCounts(created, updated, deleted, noops, conflicts, List.copyOf(failures.subList(0, most)));
    }

    /** For counts that are stored. */
    public JobCounts withoutValues() {
        if (failures.isEmpty()) return this;
        return new JobCounts(
                created,
                updated,
                deleted,
                noops,
                conflicts,
                failures.stream().map(JobCounts::withoutValues).toList());
    }

    /** A failure of the whole job can quote only its query, which makes it a 400. */
    private static Mishap withoutValues(Mishap failure) {
        int status = failure.cause().status();
        if (failure.id() == null && status > 400 && status < 500) return failure;
        return new Mishap(failure.index(), failure.id(), StoredValues.withheldFrom(failure.cause()));
    }

    public long written() {
        return created + updated + deleted;
    }

    public boolean hasFailed() {
        return !failures.isEmpty();
    }

    public static JobCounts readFrom(Decoder in) {
        return new JobCounts(
                in.number(), in.number(), in.number(), in.number(), in.number(), in.list(Mishap::readFrom));
    }

    public void writeTo(Encoder out) {
        out.number(created).number(updated).number(deleted).number(noops).number(conflicts);
        out.list(failures, Mishap::writeTo);
    }
}
