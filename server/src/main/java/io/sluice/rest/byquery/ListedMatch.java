package io.sluice.rest.byquery;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.Document;
import io.sluice.write.MatchPage;
import java.util.List;

/**
 * A document as it was when it was chosen, without its source.
 *
 * @param source the place of its {@link MatchSource} among the job's
 */
record ListedMatch(int source, Document document) {
    /** Keeps the position of a match that was handled in an index which the job has left. No document has an empty id. */
    ListedMatch asDone() {
        return new ListedMatch(source, new Document("", document.revision(), null, null));
    }

    boolean isDone() {
        return document.id().isEmpty();
    }

    static List<ListedMatch> decode(byte[] part) {
        return new Decoder(part).list(in -> new ListedMatch(in.count(), Document.readFrom(in)));
    }

    static byte[] encode(List<ListedMatch> matches) {
        return new Encoder()
                .list(matches, (match, out) -> match.document().writeTo(out.number(match.source())))
                .toBytes();
    }

    static long memoryBytes(List<ListedMatch> matches) {
        return matches.stream()
                .mapToLong(match -> MatchPage.memoryBytes(match.document()))
                .sum();
    }
}
