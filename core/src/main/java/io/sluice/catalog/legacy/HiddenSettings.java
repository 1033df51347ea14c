package io.sluice.catalog.legacy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.CorruptDataException;
import io.sluice.catalog.IndexOrigin;
import io.sluice.catalog.IndexOrigin.KeySpread;
import io.sluice.catalog.IndexOrigin.SwitchPoint;
import io.sluice.catalog.IndexOrigin.Unfinished;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats 4 and 5 keep an {@link IndexOrigin} as text among the index's settings. docs/internals/stored-formats.md gives the syntax. */
public final class HiddenSettings {
    private static final String FIRST_SEQ_NO = "first_seq_no";
    private static final String LINEAGE = "lineage";
    private static final String LAST_COPIES = "last_copies";
    private static final String UNFINISHED = "unfinished";
    private static final String ASKED = "asked_settings";
    private static final String BRANCH = "+";

    private HiddenSettings() {}

    /** Removes them from the settings. */
    public static IndexOrigin extract(ObjectNode settings) {
        IndexOrigin origin = IndexOrigin.NONE
                .withFirstSeqNo(settings.path(FIRST_SEQ_NO).asLong())
                .withAskedSettings(
                        settings.path(ASKED).valueStream().map(JsonNode::asText).toList());
        if (settings.has(UNFINISHED))
            origin = origin.with(settings.get(UNFINISHED).asBoolean() ? Unfinished.CLOSED : Unfinished.ACCEPTED);
        try {
            if (settings.has(LINEAGE))
                origin = withLineage(origin, settings.get(LINEAGE).asText().split(" ", -1));
            if (settings.has(LAST_COPIES)) {
                String[] parts = settings.get(LAST_COPIES).asText().split("/", -1);
                origin = origin.with(new SwitchPoint(numbers(parts[0]), numbers(parts[1]), Long.parseLong(parts[2])));
            }
        } catch (NumberFormatException | IndexOutOfBoundsException _) {
            throw new CorruptDataException("a definition holds values that no release writes");
        }
        settings.remove(List.of(FIRST_SEQ_NO, LINEAGE, LAST_COPIES, UNFINISHED, ASKED));
        return origin;
    }

    /** Returns a copy of the settings, unless there is nothing to add. */
    public static ObjectNode addTo(ObjectNode settings, IndexOrigin origin) {
        if (origin.equals(IndexOrigin.NONE)) return settings;
        ObjectNode all = settings.deepCopy();
        if (origin.firstSeqNo() != 0) all.put(FIRST_SEQ_NO, Long.toString(origin.firstSeqNo()));
        if (origin.hasSource()) {
            StringJoiner words = new StringJoiner(" ").add((origin.branched() ? BRANCH : "") + origin.sourceUuid());
            origin.merged().forEach(spread -> words.add(spread.shards() + "/" + spread.slots()));
            all.put(LINEAGE, words.toString());
        }
        SwitchPoint point = origin.switchPoint();
        if (point != null)
            all.put(
                    LAST_COPIES,
                    text(point.seqNos()) + "/" + text(point.sourceSeqNos()) + "/" + point.catalogVersion());
        if (origin.unfinished() != Unfinished.NO)
            all.put(UNFINISHED, Boolean.toString(origin.unfinished() == Unfinished.CLOSED));
        if (!origin.askedSettings().isEmpty()) origin.askedSettings().forEach(all.putArray(ASKED)::add);
        return all;
    }

    private static IndexOrigin withLineage(IndexOrigin origin, String[] words) {
        List<KeySpread> merged = Stream.of(words)
                .skip(1)
                .map(word -> word.split("/", -1))
                .map(pair -> new KeySpread(Integer.parseInt(pair[0]), Integer.parseInt(pair[1])))
                .toList();
        return origin.withSource(words[0].replace(BRANCH, ""), words[0].startsWith(BRANCH), merged);
    }

    private static List<Long> numbers(String text) {
        return Stream.of(text.split(" ", -1)).map(Long::valueOf).toList();
    }

    private static String text(List<Long> numbers) {
        return numbers.stream().map(String::valueOf).collect(Collectors.joining(" "));
    }
}
