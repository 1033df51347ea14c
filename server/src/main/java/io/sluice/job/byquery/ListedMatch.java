package io.sluice.job.byquery;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.Document;
import io.sluice.write.MatchPage;
import io.sluice.write.Revision;
import java.util.List;

/**
 * A document as it was when it was chosen, without its source.
 *
 * @param source the place of its {@link MatchSource} among the job's
 */
record ListedMatch(int source, Document document) {
    private static final String LOST = "lost";

    /** Keeps the position of a match that was handled in an index which the job has left. No document has an empty id. */
    ListedMatch asDone() {
        return new ListedMatch(source, new Document("", document.revision(), null, null));
    }

    /** Stands for a match that changed before any list was stored, so that its id is unknown. There is nothing to write for it. */
    static ListedMatch lostIn(int source) {
        return new ListedMatch(source, new Document("", new Revision(0, 0, 0), LOST, null));
    }

    boolean isLost() {
        return isDone() && LOST.equals(document.routing());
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
