package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schema;
import io.sluice.write.Document;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOSupplier;

/**
 * Finds where a rehearsed batch must end. A value that no template takes is ignored, but a later write may map its field so that
 * the value is refused. A batch is indexed and logged by one mapping, so the two writes cannot share one.
 */
final class IgnoredValues {
    private record Accepted(int position, IOSupplier<Document> document, boolean addsFields) {}

    private final List<Accepted> accepted = new ArrayList<>();
    private final boolean mayOccur;

    IgnoredValues(Schema stored) {
        this.mayOccur = stored.ignoresUntemplated();
    }

    /** Whether the fields of earlier writes refuse a document that the stored mapping would take. */
    boolean areRefusedIn(IOSupplier<Document> document, Schema grown) throws IOException {
        return mayOccur && !fits(document, grown);
    }

    /** Call it in the order of the batch. */
    void onAccepted(int position, IOSupplier<Document> document, boolean addsFields) {
        if (mayOccur) accepted.add(new Accepted(position, document, addsFields));
    }

    /** How many of the batch's writes can be applied together, given the mapping that they all make. */
    int writesThatGoTogether(Schema last, int all) throws IOException {
        int fitting = 0;
        while (fitting < accepted.size() && fits(accepted.get(fitting).document(), last)) fitting++;
        return accepted.stream()
                .skip(fitting + 1L)
                .filter(Accepted::addsFields)
                .map(Accepted::position)
                .findFirst()
                .orElse(all);
    }

    private static boolean fits(IOSupplier<Document> written, Schema schema) throws IOException {
        Document document = written.get();
        byte[] source = document.source();
        try {
            return source == null
                    || DocumentParser.parse(schema, document.id(), source) instanceof ParsedDocument.Fields;
        } catch (SluiceException _) {
            return false;
        }
    }
}
