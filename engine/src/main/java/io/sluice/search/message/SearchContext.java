package io.sluice.search.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.load.Caller;
import io.sluice.search.hit.Hit;
import org.jspecify.annotations.Nullable;

/**
 * What every node's part of one search has in common.
 *
 * @param maxAgeMillis the oldest proof of freshness that will do
 * @param wide whether the search covers many shards, and so counts as costly on every node
 * @param after the last hit of a scroll's previous page
 * @param mixedSort whether a {@code search_after} value may be from an index that has another type of number
 */
public record SearchContext(
        SearchBody body,
        long nowMillis,
        long maxAgeMillis,
        boolean wide,
        @Nullable Lease lease,
        @Nullable Hit after,
        boolean mixedSort,
        Caller caller) {
    /** The age limit for views that were judged when they were opened. */
    public static final long ANY_AGE = Long.MAX_VALUE;

    /** Keeps the views of a scroll or point in time open for at least this much longer. */
    public record Lease(String id, long keepAliveMillis) {
        public static final String MISSING = "search_context_missing_exception";

        public static SluiceException missing(String id) {
            return new SluiceException(404, MISSING, "No search context found for id [" + id + "]");
        }
    }

    /** One that no client sent. */
    public SearchContext(
            SearchBody body,
            long nowMillis,
            long maxAgeMillis,
            boolean wide,
            @Nullable Lease lease,
            @Nullable Hit after) {
        this(body, nowMillis, maxAgeMillis, wide, lease, after, false, Caller.NONE);
    }

    public SearchContext with(SearchBody other) {
        return new SearchContext(other, nowMillis, maxAgeMillis, wide, lease, after, mixedSort, caller);
    }

    static SearchContext readFrom(Decoder in, SearchBodies bodies) {
        return new SearchContext(
                bodies.parse(in.bytes()),
                in.number(),
                in.number(),
                in.flag(),
                in.optional(_ -> new Lease(in.string(), in.number())),
                in.optional(Hit::readFrom),
                in.flag(),
                Caller.readFrom(in));
    }

    void writeTo(Encoder out) {
        out.bytes(body.bytes()).number(nowMillis).number(maxAgeMillis).flag(wide);
        out.optional(lease, (held, _) -> out.string(held.id()).number(held.keepAliveMillis()));
        out.optional(after, Hit::writeTo);
        caller.writeTo(out.flag(mixedSort));
    }
}
