package io.sluice.write.message;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.Operation;
import io.sluice.write.PublishedMatches;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a router asks of a primary. Each may be sent any number of times. */
public sealed interface ShardRequest {
    /**
     * Writes, to be applied under the mapping that the sender knew or a later one.
     *
     * @param step if they are a job's. Its tally then takes the place of the stamp's receipt
     */
    record Writes(
            BatchStamp stamp,
            long mappingVersion,
            Addressing addressing,
            List<Operation> operations,
            @Nullable JobStep step)
            implements ShardRequest {
        public Writes(BatchStamp stamp, long mappingVersion, Addressing addressing, List<Operation> operations) {
            this(stamp, mappingVersion, addressing, operations, null);
        }

        public Writes(JobStep step, long mappingVersion, Addressing addressing, List<Operation> operations) {
            this(BatchStamp.NONE, mappingVersion, addressing, operations, step);
        }

        public Writes(BatchStamp stamp, long mappingVersion, List<Operation> operations) {
            this(stamp, mappingVersion, Addressing.BY_NAME, operations);
        }
    }

    /** Waits until every write that an older catalog let in is in the log, and no primary of the shard can let in another. */
    record Barrier(long catalogVersion) implements ShardRequest {}

    record Reads(Addressing addressing, List<Operation> operations) implements ShardRequest {
        public Reads(List<Operation> operations) {
            this(Addressing.BY_NAME, operations);
        }
    }

    /**
     * Asks how far the shard has fed a rebuild.
     *
     * @param from where to go on, if this primary has not begun
     * @param rate in documents a second while it copies, -1 for any, and 0 to send nothing
     */
    record Feed(long job, long catalogVersion, Aim aim, FeedState from, double rate) implements ShardRequest {
        /** Only the first uses {@code from} and {@code rate}. The others wait a little for every write that an older catalog let in. */
        public enum Aim {
            GO_ON,
            CATCH_UP,
            /** It then sends the refused documents again. */
            RETRY_REFUSED,
            /** The same for just those that met a namesake. */
            RETRY_COLLISIONS
        }
    }

    /** Waits until every copy that may serve has the operation. */
    record AwaitVisible(long seqNo, boolean publishNow) implements ShardRequest {}

    /** Publishes every write so far, and waits until every copy that may serve has it. */
    record Refresh() implements ShardRequest {}

    /** Merges and then refreshes. Without a number of segments it does only what the merge policy would. */
    record Merge(int maxSegments, boolean onlyDeletes) implements ShardRequest {}

    record Stats() implements ShardRequest {}

    record Find(long mappingVersion, PublishedMatches matches) implements ShardRequest {}

    static ShardRequest readFrom(Decoder in) {
        return switch (in.count()) {
            case 0 -> readWrites(in, JobStep::readFrom);
            case 1 -> new Reads(Addressing.readFrom(in), in.list(Operation::readFrom));
            case 2 -> new AwaitVisible(in.number(), in.flag());
            case 3 -> new Refresh();
            case 4 -> new Merge(in.count(), in.flag());
            case 5 -> new Stats();
            case 6 -> new Find(in.number(), PublishedMatches.readFrom(in));
            case 7 -> new Barrier(in.number());
            case 8 ->
                new Feed(
                        in.number(),
                        in.number(),
                        in.choice(Feed.Aim.values()),
                        FeedState.readFrom(in),
                        Double.longBitsToDouble(in.fixedLong()));
            case 9 -> readWrites(in, _ -> JobStep.readFrom(in).writingBelow(in.number()));
            default -> throw new CorruptDataException("unknown request");
        };
    }

    private static Writes readWrites(Decoder in, Function<Decoder, JobStep> step) {
        return new Writes(
                BatchStamp.readFrom(in),
                in.number(),
                Addressing.readFrom(in),
                Operation.readAll(in),
                in.optional(step));
    }

    default void writeTo(Encoder out) {
        switch (this) {
            case Writes writes -> {
                JobStep step = writes.step();
                long writesBelow = step == null ? JobStep.ANYWHERE : step.writesBelow();
                writes.stamp().writeTo(out.number(writesBelow == JobStep.ANYWHERE ? 0 : 9));
                writes.addressing().writeTo(out.number(writes.mappingVersion()));
                Operation.writeAll(writes.operations(), out).optional(step, JobStep::writeTo);
                if (writesBelow != JobStep.ANYWHERE) out.number(writesBelow);
            }
            case Reads reads -> {
                reads.addressing().writeTo(out.number(1));
                out.list(reads.operations(), Operation::writeTo);
            }
            case Feed feed -> {
                out.number(8).number(feed.job()).number(feed.catalogVersion());
                feed.from().writeTo(out.number(feed.aim().ordinal()));
                out.fixedLong(Double.doubleToLongBits(feed.rate()));
            }
            case AwaitVisible await -> out.number(2).number(await.seqNo()).flag(await.publishNow());
            case Refresh _ -> out.number(3);
            case Merge merge -> out.number(4).number(merge.maxSegments()).flag(merge.onlyDeletes());
            case Stats _ -> out.number(5);
            case Barrier barrier -> out.number(7).number(barrier.catalogVersion());
            case Find find -> find.matches().writeTo(out.number(6).number(find.mappingVersion()));
        }
    }

    default long costBytes() {
        return switch (this) {
            case Writes writes -> Operation.costBytes(writes.operations());
            case Reads reads -> Operation.costBytes(reads.operations());
            case Find find -> find.matches().costBytes();
            case AwaitVisible _, Refresh _, Merge _, Stats _, Barrier _, Feed _ -> 512;
        };
    }
}
