package io.sluice.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a rebuild's copies end in its target. A document up to there is what the source had at the switch, and a later one is a client's
 * write. Nothing else tells them apart, since a write may repeat both the version and the source.
 *
 * @param seqNos the last of each shard at the switch. There are none before it, or if it was made at feature level 1
 */
public record LastCopies(List<Long> seqNos) {
    /** Users neither see nor give it. */
    public static final String SETTING = "last_copies";

    /** The type of {@link #cameAfterTheRequest}. */
    public static final String TOO_NEW = "switched_meanwhile_exception";

    public static LastCopies of(IndexMetadata index) {
        if (!index.settings().has(SETTING)) return new LastCopies(List.of());
        return new LastCopies(Stream.of(index.settings().get(SETTING).asText().split(" ", -1))
                .map(Long::valueOf)
                .toList());
    }

    public IndexMetadata notedIn(IndexMetadata target) {
        String text = seqNos.stream().map(String::valueOf).collect(Collectors.joining(" "));
        ObjectNode settings = target.settings().deepCopy().put(SETTING, text);
        return target.with(new Definition(target.mappingVersion() + 1, settings, target.mappings()));
    }

    /** Or -1 if no document is known to be a copy. */
    public long inShard(int number) {
        return number < seqNos.size() ? seqNos.get(number) : -1;
    }

    /** When a copy was published says nothing of when its original was, so a deletion cannot tell whether to spare it. */
    public static SluiceException cameAfterTheRequest() {
        return new SluiceException(
                503,
                TOO_NEW,
                "nothing was deleted, since a rebuild switched while the request was on its way. Send it again");
    }
}
