package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;

/**
 * Some of the documents that a shard has chosen, with empty sources.
 *
 * @param total how many it has chosen
 * @param next where the next page starts, or 0 if this is the last
 */
public record MatchPage(List<Document> documents, int total, int next) {
    /** The type of the failure after which the choice has to be made again. */
    public static final String LOST = "search_context_missing_exception";

    /** About what one of its documents takes in the heap. */
    public static long memoryBytes(Document document) {
        return 160L
                + document.id().length()
                + (document.routing() == null ? 0 : document.routing().length());
    }

    public static MatchPage readFrom(Decoder in) {
        return new MatchPage(in.list(Document::readFrom), in.count(), in.count());
    }

    public void writeTo(Encoder out) {
        out.list(documents, Document::writeTo).number(total).number(next);
    }
}
