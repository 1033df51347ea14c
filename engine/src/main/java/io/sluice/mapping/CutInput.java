package io.sluice.mapping;

import io.sluice.error.SluiceException;
import io.sluice.mapping.field.MappedCompletion;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A value that an earlier release accepted, and a new document must not bring: a completion's input with more forms than are indexed, or
 * a shape that is skipped or misread. A replay or a rebuild takes it as that release did.
 */
public record CutInput(String field, String text, String refusal) {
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
            if (!accepted.contains(input)) throw SluiceException.mapping(input.refusal);
        }
    }

    static CutInput ofCompletion(String field, String text) {
        return new CutInput(
                field,
                text,
                "the analyzer of the completion field [" + field
                        + "] makes too many forms of [" + text + "]. An input may have "
                        + MappedCompletion.MAX_FORMS + ", and a document "
                        + (MappedCompletion.ROOM_FOR_FURTHER_FORMS >> 20)
                        + " MB of them. Send shorter or fewer inputs, or use an analyzer with fewer variants of each word");
    }
}
