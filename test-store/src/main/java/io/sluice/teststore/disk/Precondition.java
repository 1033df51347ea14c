package io.sluice.teststore.disk;

import io.sluice.teststore.protocol.S3Error;
import org.jspecify.annotations.Nullable;

/**
 * A write's {@code If-None-Match: *} or {@code If-Match}.
 *
 * @param seenOnArrival what the key held when the request arrived
 */
public record Precondition(
        boolean ifAbsent,
        @Nullable String ifMatch,
        @Nullable StoredObject seenOnArrival) {
    public static final Precondition NONE = new Precondition(false, null, null);

    /** A loser this close behind the winner is told of a conflict, which on S3 says nothing about who won. */
    private static final long RACE_WINDOW_MS = 50;

    /** Clients send ETags with or without their quotes. */
    public static boolean matches(String given, String etag) {
        return given.equals("*") || given.equals(etag) || etag.equals('"' + given + '"');
    }

    /** Throws if it fails now, and otherwise asks for nothing more. */
    public Precondition judgedOnArrival() {
        S3Error violation = violationBy(seenOnArrival, 0);
        if (violation != null) throw violation;
        return NONE;
    }

    @Nullable
    S3Error violationBy(@Nullable StoredObject current, long nowMs) {
        if (current == null) return ifMatch == null ? null : S3Error.noSuchKey();
        if (!ifAbsent && (ifMatch == null || matches(ifMatch, current.etag()))) return null;
        boolean raced = !current.equals(seenOnArrival) && nowMs - current.modifiedMs() < RACE_WINDOW_MS;
        return raced
                ? new S3Error(
                        409,
                        "ConditionalRequestConflict",
                        "A conflicting operation is in progress against this resource.")
                : S3Error.preconditionFailed();
    }
}
