package io.sluice.blob;

import org.jspecify.annotations.Nullable;

/** A failed store request, sorted by what its caller may conclude. */
public final class BlobException extends RuntimeException {
    public enum Kind {
        /** 404: no such key or upload. */
        NOT_FOUND,
        /** 412: this request changed nothing. An earlier attempt may have. */
        CONDITION_FAILED,
        /** 503 SlowDown: this request changed nothing. */
        THROTTLED,
        /** A 501, or any other 4xx but 409, such as bad credentials or a missing bucket. It changed nothing. */
        REFUSED,
        /** The body did not arrive with its checksum: this request changed nothing. */
        DAMAGED,
        /** The local disk failed while the body was read or written. */
        LOCAL,
        /** A timeout, closed connection, cut body, 409 or 5xx. A write may have landed, or may land later. */
        UNKNOWN
    }

    private final Kind kind;

    public BlobException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause, false, false);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }

    /** Whether it is the request's outcome, so that another try is no use. */
    boolean isDefinite() {
        return switch (kind) {
            case NOT_FOUND, CONDITION_FAILED, LOCAL -> true;
            case THROTTLED, REFUSED, DAMAGED, UNKNOWN -> false;
        };
    }

    /** The same, as the answer to a request that cannot have it. Nothing follows from that. */
    BlobException asOdd() {
        return new BlobException(Kind.UNKNOWN, String.valueOf(getMessage()), getCause());
    }
}
