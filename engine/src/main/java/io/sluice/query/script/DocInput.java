package io.sluice.query.script;

import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.script.batch.Expression;
import java.util.List;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;

/** What a {@link io.sluice.script.batch.BatchProgram} may ask about each document. */
public sealed interface DocInput {
    default Expression expression() {
        return Expression.input(this);
    }

    /** How many values it has. For places it is unknown if there are none, since release 0.1.0 kept no doc values for them. */
    record Count(MappedField field) implements DocInput {}

    /** Its lowest value, which is unknown if it has none. */
    record First(MappedField field) implements DocInput {}

    /** From the first of its places, likewise. */
    record Metres(MappedGeoPoint field, double latitude, double longitude) implements DocInput {}

    /** See {@link io.sluice.script.batch.DocNumbers#among}. */
    record Among(MappedField field, List<BytesRef> texts, boolean firstOnly) implements DocInput {}

    /** Whether it matches. The query cannot fail. */
    record Passes(Query filter) implements DocInput {}
}
