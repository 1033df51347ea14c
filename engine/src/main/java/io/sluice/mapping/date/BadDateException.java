package io.sluice.mapping.date;

/** Text that is no date. In a query, OpenSearch gives this an error type of its own. */
public final class BadDateException extends IllegalArgumentException {
    BadDateException(String message) {
        super(message);
    }
}
