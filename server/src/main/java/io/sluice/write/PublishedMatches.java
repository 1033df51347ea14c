package io.sluice.write;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for published documents, without their sources. They are chosen once, since on a later checkpoint a query may score or expand
 * otherwise. The primary holds that checkpoint until the last {@link MatchPage} has been read.
 */
public sealed interface PublishedMatches {
    /**
     * Names a choice, and says how many documents a page may have.
     *
     * @param id drawn at random by whoever asks
     */
    record Paging(long id, int size) {}

    Paging paging();

    /**
     * Chooses all that a search shows, through an alias's filter if there is one. Both are JSON.
     *
     * @param forDeletion whether to spare what was written since the request began, and give the {@link SeqNos} of the rest too
     */
    record OfQuery(Paging paging, String query, @Nullable String filter, long nowMillis, boolean forDeletion)
            implements PublishedMatches {
        /** Asks for their numbers, and as many of them as a page can have. */
        public OfQuery(String query, @Nullable String filter, long nowMillis) {
            this(new Paging(0, Integer.MAX_VALUE), query, filter, nowMillis, true);
        }
    }

    /** Chooses those that still have these sequence numbers, which mean the same in every checkpoint and term. */
    record Numbered(Paging paging, SeqNos seqNos) implements PublishedMatches {}

    /** Asks for a later page. It fails with {@link MatchPage#LOST} if the primary no longer holds the choice. */
    record Further(Paging paging, int from) implements PublishedMatches {}

    /** Chooses again after that failure, and leaves out what has been listed. Only version 5 has it. */
    record Rest(Paging paging, PublishedMatches whole, List<SeqNos> listed) implements PublishedMatches {}

    /** The choice that this is a part of. */
    default PublishedMatches whole() {
        return this;
    }

    static PublishedMatches readFrom(Decoder in) {
        return readFrom(in, true);
    }

    private static PublishedMatches readFrom(Decoder in, boolean mayBeRest) {
        Paging paging = new Paging(in.fixedLong(), in.count());
        return switch (in.count()) {
            case 0 -> new OfQuery(paging, in.string(), in.optionalString(), in.number(), in.flag());
            case 1 -> new Numbered(paging, SeqNos.readFrom(in));
            case 2 -> new Further(paging, in.count());
            case 3 -> {
                if (!mayBeRest) throw new CorruptDataException("a rest of matches within another");
                yield new Rest(paging, readFrom(in, false), in.list(SeqNos::readFrom));
            }
            default -> throw new CorruptDataException("unknown kind of matches");
        };
    }

    default void writeTo(Encoder out) {
        out.fixedLong(paging().id()).number(paging().size());
        switch (this) {
            case OfQuery of ->
                out.number(0)
                        .string(of.query())
                        .optionalString(of.filter())
                        .number(of.nowMillis())
                        .flag(of.forDeletion());
            case Numbered numbered -> numbered.seqNos().writeTo(out.number(1));
            case Further further -> out.number(2).number(further.from());
            case Rest rest -> {
                rest.whole().writeTo(out.number(3));
                out.list(rest.listed(), SeqNos::writeTo);
            }
        }
    }

    /** What it takes on its way. Every shard is sent the whole query. */
    default long costBytes() {
        return 512
                + switch (this) {
                    case OfQuery of ->
                        2L
                                * (of.query().length()
                                        + (of.filter() == null ? 0 : of.filter().length()));
                    case Numbered numbered -> numbered.seqNos().memoryBytes();
                    case Further _ -> 0;
                    case Rest rest ->
                        rest.whole().costBytes()
                                + rest.listed().stream()
                                        .mapToLong(SeqNos::memoryBytes)
                                        .sum();
                };
    }
}
