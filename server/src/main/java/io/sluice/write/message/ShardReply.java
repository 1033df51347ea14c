package io.sluice.write.message;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.write.JobTally;
import io.sluice.write.MatchPage;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.SeqNos;
import io.sluice.write.ShardStats;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A primary's answer to one attempt at a {@link ShardRequest}. */
public sealed interface ShardReply {
    /**
     * One outcome for each operation, if there were any. All that they depend on is at or before {@code maxSeqNo}. A batch of writes
     * may be cut short, after at least one. The rest were not applied, and are to be sent as a new batch.
     */
    record Done(List<Outcome> outcomes, long maxSeqNo) implements ShardReply {
        /** For a cause that does not depend on the shard's documents. */
        public static Done refusing(List<Operation> operations, SluiceException cause) {
            return new Done(Collections.nCopies(operations.size(), new Outcome.Failed(cause)), -1);
        }
    }

    record Counted(ShardStats stats) implements ShardReply {}

    /** The answer to a {@link JobStep}, whether or not that was applied. */
    record Tallied(JobTally tally) implements ShardReply {}

    /**
     * The answer to a {@link ShardRequest.Feed}.
     *
     * @param obstacle why the feed has stood still for a while, if it has. Version 4 leaves it out
     */
    record Fed(FeedState state, boolean caughtUp, @Nullable String obstacle) implements ShardReply {}

    /**
     * A page of a query's matches.
     *
     * @param matches the numbers of them all if they were asked for, or else the newest. A later page has none
     * @param leastAgeMillis none was written more recently. Only the sender can tell whether that was before its request began, since
     *     the primary cannot know how long anything is on the wire.
     */
    record Chosen(SeqNos matches, MatchPage page, long leastAgeMillis) implements ShardReply {
        /** What two ages in whole milliseconds may be off by together. */
        public static final long ROUNDING_MILLIS = 2;

        /** It allows for clocks whose rates differ by a thousandth. */
        public boolean isOlderThan(long ageMillis) {
            return leastAgeMillis > ageMillis + ageMillis / 1_000 + ROUNDING_MILLIS;
        }
    }

    /** This attempt did nothing, because the shard has no active primary on that node. */
    record NotHere() implements ShardReply {}

    /** This attempt did nothing, because of overload. */
    record Refused(String reason) implements ShardReply {}

    /** This attempt may or may not have taken effect. */
    record Unknown(String reason, @Nullable List<Integer> withNewFields) implements ShardReply {
        /** For a sender that cannot give the positions of the writes whose new fields were stored. */
        public Unknown(String reason) {
            this(reason, null);
        }
    }

    static ShardReply of(Throwable failure) {
        Throwable cause = Failures.unwrap(failure);
        if (!(cause instanceof SluiceException known)) return new Unknown(cause.toString());
        return known.status() == 429 ? new Refused(known.reason()) : new Unknown(known.reason());
    }

    static ShardReply readFrom(Decoder in) {
        return switch (in.count()) {
            case 0 -> new Done(in.list(Outcome::readFrom), in.number());
            case 1 -> new Counted(ShardStats.readFrom(in));
            case 2 -> new NotHere();
            case 3 -> new Refused(in.string());
            case 4 -> new Unknown(in.string());
            case 5 -> new Chosen(SeqNos.readFrom(in), MatchPage.readFrom(in), in.fixedLong());
            case 6 -> new Tallied(JobTally.readFrom(in));
            case 7 -> new Fed(FeedState.readFrom(in), in.flag(), null);
            case 8 -> new Fed(FeedState.readFrom(in), in.flag(), in.string());
            case 9 -> new Unknown(in.string(), in.list(Decoder::count));
            default -> throw new CorruptDataException("unknown reply");
        };
    }

    default void writeTo(Encoder out) {
        switch (this) {
            case Done done ->
                out.number(0).list(done.outcomes(), Outcome::writeTo).number(done.maxSeqNo());
            case Counted counted -> counted.stats().writeTo(out.number(1));
            case Chosen chosen -> {
                chosen.matches().writeTo(out.number(5));
                chosen.page().writeTo(out);
                out.fixedLong(chosen.leastAgeMillis());
            }
            case Tallied tallied -> tallied.tally().writeTo(out.number(6));
            case Fed fed -> {
                String obstacle = fed.obstacle();
                fed.state().writeTo(out.number(obstacle == null ? 7 : 8));
                out.flag(fed.caughtUp());
                if (obstacle != null) out.string(obstacle);
            }
            case NotHere _ -> out.number(2);
            case Refused refused -> out.number(3).string(refused.reason());
            case Unknown unknown -> {
                List<Integer> positions = unknown.withNewFields();
                out.number(positions == null ? 4 : 9).string(unknown.reason());
                if (positions != null) out.list(positions, (position, _) -> out.number(position));
            }
        }
    }
}
