package io.sluice.script.batch;

import java.util.List;

/** A script's {@code doc}, as the inputs of a batch. */
public interface DocNumbers {
    enum Type {
        WHOLE,
        DECIMAL,
        FLAG,

        /** Its numbers are milliseconds. */
        DATE,

        PLACE,
        KEYWORD,
        UNMAPPED,
        OTHER
    }

    Type typeOf(String field);

    /** How many values a document has. */
    Expression count(String field);

    /** Its lowest value, which is unknown if it has none. */
    Expression first(String field);

    /** From its first place, likewise. */
    Expression metresTo(String field, double latitude, double longitude);

    /** Whether a document has one of these keywords. If only its first counts, that is unknown if it has none. */
    Expression among(String field, List<String> texts, boolean firstOnly);
}
