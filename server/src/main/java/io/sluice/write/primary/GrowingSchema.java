package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schema;
import org.jspecify.annotations.Nullable;

/** The mapping that each of a batch's writes would meet if they came one by one. It stores nothing. Not thread-safe. */
final class GrowingSchema {
    private Schema schema;

    /** @param refusal null if the write fits */
    record Verdict(boolean addsFields, @Nullable SluiceException refusal) {
        boolean fits() {
            return refusal == null;
        }
    }

    GrowingSchema(Schema start) {
        this.schema = start;
    }

    Schema current() {
        return schema;
    }

    /** Takes the write's new fields, unless it is unfit. */
    Verdict offer(Decision.Unsettled write) {
        try {
            if (!(DocumentParser.parse(schema, write.id(), write.source())
                    instanceof ParsedDocument.NeedsMapping needed)) return new Verdict(false, null);
            schema = needed.extended();
            return new Verdict(true, null);
        } catch (SluiceException e) {
            return new Verdict(false, e);
        }
    }
}
