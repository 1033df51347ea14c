package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Converts between a numeric field's values, as users write and read them, and its doc values. */
public interface ValueFormat {
    /** As in a hit's {@code sort}: epoch milliseconds for a date, 0 or 1 for a boolean. */
    JsonNode sortValue(long docValue);

    /** The inverse of {@link #sortValue}, for {@code search_after} and {@code missing}. It also takes formatted text. */
    long docValue(JsonNode value, LongSupplier nowMillis);

    /** A bound or {@code missing} value of an aggregation, on the scale of {@link MappedField#decode}. */
    double parse(JsonNode value, LongSupplier nowMillis);

    /** A value that stands for one of a document's, ready for the two methods above. They would take a date's number for milliseconds. */
    default JsonNode asInDocuments(JsonNode value) {
        return value;
    }

    /** The text for {@code key_as_string} and its like, or null if the number says it all. */
    @Nullable
    String text(double value);

    /** The same for a value that a double may not hold, such as a long of 19 digits. */
    default @Nullable String exactText(Number value) {
        return text(value.doubleValue());
    }
}
