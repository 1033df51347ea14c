package io.sluice.script.batch;

/** A script's {@code doc}, as the inputs of a batch. */
public interface DocNumbers {
    enum Type {
        WHOLE,
        DECIMAL,
        FLAG,

        /** Its numbers are milliseconds. */
        DATE,

        PLACE,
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
}
