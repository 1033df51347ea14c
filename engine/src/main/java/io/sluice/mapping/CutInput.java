package io.sluice.mapping;

import io.sluice.error.SluiceException;
import io.sluice.mapping.field.MappedCompletion;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An input of a completion field that has more forms than are indexed, so that some of its prefixes would not find it. */
public record CutInput(String field, String text) {
    /**
     * A 400 if the document brings one that its former source did not have. So what was once accepted can still be updated.
     *
     * @param former null if there is none, and empty if it was not read
     */
    public static void requireNoNew(ParsedDocument parsed, Schema schema, String id, byte @Nullable [] former) {
        if (parsed.cutInputs().isEmpty()) return;
        Set<CutInput> accepted =
                former == null || former.length == 0 ? Set.of() : DocumentParser.cutInputsOf(schema, id, former);
        for (CutInput input : parsed.cutInputs()) {
            if (!accepted.contains(input))
                throw SluiceException.mapping(
                        "the analyzer of the completion field [" + input.field
                                + "] makes too many forms of [" + input.text + "]. An input may have "
                                + MappedCompletion.MAX_FORMS + ", and a document "
                                + (MappedCompletion.ROOM_FOR_FURTHER_FORMS >> 20)
                                + " MB of them. Send shorter or fewer inputs, or use an analyzer with fewer variants of each word");
        }
    }
}
