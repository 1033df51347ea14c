package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schema;
import io.sluice.write.Document;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.util.IOSupplier;

/**
 * Finds where a rehearsed batch must end. A null, or a value that no template takes, is ignored while its field is unmapped. A later
 * write may map the field so that the value is indexed or refused. A batch is indexed and logged by one mapping, so the two writes
 * cannot share one.
 */
final class IgnoredValues {
    private record Accepted(int position, IOSupplier<Document> document, OptionalLong shape, boolean addsFields) {
        boolean isIndexedAlikeBy(Schema schema) throws IOException {
            return shape.equals(shapeOf(document, schema));
        }
    }

    private final List<Accepted> accepted = new ArrayList<>();
    private final boolean mayOccur;

    IgnoredValues(Schema stored) {
        this.mayOccur = stored.mayMapIgnoredValues();
    }

    /**
     * Call it in the order of the batch, with the mapping that the write has made. Returns false if the fields of earlier writes refuse
     * a document that the stored mapping would take.
     */
    boolean accept(int position, IOSupplier<Document> document, Schema grown, boolean addsFields) throws IOException {
        if (!mayOccur) return true;
        OptionalLong shape = shapeOf(document, grown);
        if (shape.isPresent()) accepted.add(new Accepted(position, document, shape, addsFields));
        return shape.isPresent();
    }

    /** How many of the batch's writes can be applied together, given the mapping that they all make. */
    int writesThatGoTogether(Schema last, int all) throws IOException {
        int alike = 0;
        while (alike < accepted.size() && accepted.get(alike).isIndexedAlikeBy(last)) alike++;
        return accepted.stream()
                .skip(alike + 1L)
                .filter(Accepted::addsFields)
                .map(Accepted::position)
                .findFirst()
                .orElse(all);
    }

    /** Empty unless that mapping takes the document as it is. */
    private static OptionalLong shapeOf(IOSupplier<Document> written, Schema schema) throws IOException {
        Document document = written.get();
        byte[] source = document.source();
        if (source == null) return OptionalLong.of(0);
        try {
            return DocumentParser.parse(schema, document.id(), source)
                            instanceof ParsedDocument.Fields(var fields, var _)
                    ? OptionalLong.of(schema.shapeOf(fields))
                    : OptionalLong.empty();
        } catch (SluiceException _) {
            return OptionalLong.empty();
        }
    }
}
