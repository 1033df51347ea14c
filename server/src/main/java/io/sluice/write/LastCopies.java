package io.sluice.write;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.IndexOrigin.SwitchPoint;
import io.sluice.error.SluiceException;
import java.util.List;

/**
 * Where a rebuild's copies end in its target. A document up to there is what the source had at the switch, and a later one is a client's
 * write. Nothing else tells them apart, since a write may repeat both the version and the source.
 *
 * @param seqNos the last of each shard at the switch. There are none before it, or if it was made at feature level 1
 * @param sourceSeqNos likewise for each shard of the source
 * @param catalogVersion the last before the switch
 */
public record LastCopies(List<Long> seqNos, List<Long> sourceSeqNos, long catalogVersion) {
    public static final LastCopies NONE = new LastCopies(List.of(), List.of(), -1);

    /** The type of {@link #cameAfterTheRequest}. */
    public static final String TOO_NEW = "switched_meanwhile_exception";

    public static LastCopies of(IndexMetadata index) {
        SwitchPoint point = index.origin().switchPoint();
        return point == null ? NONE : new LastCopies(point.seqNos(), point.sourceSeqNos(), point.catalogVersion());
    }

    public LastCopies after(Catalog last) {
        return new LastCopies(seqNos, sourceSeqNos, last.version());
    }

    public IndexMetadata notedIn(IndexMetadata target) {
        return target.revised(target.origin().with(new SwitchPoint(seqNos, sourceSeqNos, catalogVersion)));
    }

    /** Or -1 if no document is known to be a copy. */
    public long inShard(int number) {
        return number < seqNos.size() ? seqNos.get(number) : -1;
    }

    /** Or -1 if the shard had nothing. */
    public long inSourceShard(int number) {
        return number < sourceSeqNos.size() ? sourceSeqNos.get(number) : -1;
    }

    /** When a copy was published says nothing of when its original was, so a deletion cannot tell whether to spare it. */
    public static SluiceException cameAfterTheRequest() {
        return new SluiceException(
                503,
                TOO_NEW,
                "nothing was deleted, since a rebuild switched while the request was on its way. Send it again");
    }
}
