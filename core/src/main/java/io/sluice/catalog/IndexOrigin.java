package io.sluice.catalog;

import io.sluice.schema.PlusOne;
import io.sluice.schema.Tag;
import io.sluice.schema.UnknownFields;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the target of a rebuild, split or shrink records of how it was made. It is part of the index's {@link Definition}, and users
 * neither see nor give it.
 *
 * @param firstSeqNo where its sequence numbers start
 * @param sourceUuid of the index that it was made from. Empty if there is none, or if that was at feature level 1
 * @param branched whether a split or shrink made it, so that its source kept its aliases
 * @param merged how the keys were spread in each earlier index whose shards a rebuild brought together
 * @param switchPoint null before the switch, or if that was at feature level 1
 * @param askedSettings those that its request gave, which later changes to the source leave alone
 * @param lineStart the uuid of the first index in its line of rebuilds. Empty if one of those was begun below feature level 4
 */
public record IndexOrigin(
        @Tag(1) long firstSeqNo,
        @Tag(2) String sourceUuid,
        @Tag(3) boolean branched,
        @Tag(4) List<KeySpread> merged,
        @Tag(5) @Nullable SwitchPoint switchPoint,
        @Tag(6) Unfinished unfinished,
        @Tag(7) List<String> askedSettings,
        @Tag(8) String lineStart,
        UnknownFields unknown) {
    /** That of an index which a user has created. */
    public static final IndexOrigin NONE =
            new IndexOrigin(0, "", false, List.of(), null, Unfinished.NO, List.of(), "", UnknownFields.NONE);

    /** Keys were hashed into so many slots, of which each shard had an equal range. */
    public record KeySpread(@Tag(1) int shards, @Tag(2) int slots) {}

    /** The last sequence number of each shard of the target and of the source, and the last version of the catalog, before the switch. */
    public record SwitchPoint(
            @Tag(1) List<@PlusOne Long> seqNos,
            @Tag(2) List<@PlusOne Long> sourceSeqNos,
            @Tag(3) long catalogVersion) {
        /** Or -1 if that shard of the target has none. */
        public long lastCopyIn(int shard) {
            return shard < seqNos.size() ? seqNos.get(shard) : -1;
        }
    }

    /** Whether its rebuild ended with no switch, so that it has only a part of its documents. */
    public enum Unfinished {
        NO,
        CLOSED,
        /** Somebody has opened or closed it by name since. */
        ACCEPTED
    }

    public boolean hasSource() {
        return !sourceUuid.isEmpty();
    }

    public IndexOrigin withFirstSeqNo(long next) {
        return new IndexOrigin(
                next, sourceUuid, branched, merged, switchPoint, unfinished, askedSettings, lineStart, unknown);
    }

    public IndexOrigin withSource(String uuid, boolean nextBranched, List<KeySpread> nextMerged) {
        return new IndexOrigin(
                firstSeqNo, uuid, nextBranched, nextMerged, switchPoint, unfinished, askedSettings, lineStart, unknown);
    }

    public IndexOrigin with(SwitchPoint next) {
        return new IndexOrigin(
                firstSeqNo, sourceUuid, branched, merged, next, unfinished, askedSettings, lineStart, unknown);
    }

    public IndexOrigin with(Unfinished next) {
        return new IndexOrigin(
                firstSeqNo, sourceUuid, branched, merged, switchPoint, next, askedSettings, lineStart, unknown);
    }

    public IndexOrigin withAskedSettings(List<String> next) {
        return new IndexOrigin(
                firstSeqNo, sourceUuid, branched, merged, switchPoint, unfinished, next, lineStart, unknown);
    }

    public IndexOrigin withLineStart(String uuid) {
        return new IndexOrigin(
                firstSeqNo, sourceUuid, branched, merged, switchPoint, unfinished, askedSettings, uuid, unknown);
    }
}
