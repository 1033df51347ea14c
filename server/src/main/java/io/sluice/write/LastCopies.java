package io.sluice.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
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
 * @param sourceSeqNos likewise for each shard of the source
 * @param catalogVersion the last before the switch
 */
public record LastCopies(List<Long> seqNos, List<Long> sourceSeqNos, long catalogVersion) {
    public static final LastCopies NONE = new LastCopies(List.of(), List.of(), -1);

    /** Users neither see nor give it. */
    public static final String SETTING = "last_copies";

    /** The type of {@link #cameAfterTheRequest}. */
    public static final String TOO_NEW = "switched_meanwhile_exception";

    public static LastCopies of(IndexMetadata index) {
        if (!index.settings().has(SETTING)) return NONE;
        String[] lists = index.settings().get(SETTING).asText().split("/", -1);
        return new LastCopies(parse(lists[0]), parse(lists[1]), Long.parseLong(lists[2]));
    }

    private static List<Long> parse(String text) {
        return Stream.of(text.split(" ", -1)).map(Long::valueOf).toList();
    }

    private static String textOf(List<Long> numbers) {
        return numbers.stream().map(String::valueOf).collect(Collectors.joining(" "));
    }

    public LastCopies after(Catalog last) {
        return new LastCopies(seqNos, sourceSeqNos, last.version());
    }

    public IndexMetadata notedIn(IndexMetadata target) {
        String text = textOf(seqNos) + "/" + textOf(sourceSeqNos) + "/" + catalogVersion;
        ObjectNode settings = target.settings().deepCopy().put(SETTING, text);
        return target.with(new Definition(target.mappingVersion() + 1, settings, target.mappings()));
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
