package io.sluice.search.answer;

import io.sluice.id.Token;
import io.sluice.shard.Freshness;

/**
 * What a search read before it asked its shards: the catalog, and documents that its query names. The answer's age and token
 * cover these too.
 */
public record Premises(Freshness oldest, Token seen) {
    public static final Premises NONE = new Premises(() -> 0, Token.EMPTY);

    public Premises and(Premises other) {
        return new Premises(
                () -> Math.max(oldest.ageMillis(), other.oldest.ageMillis()),
                other.seen.equals(Token.EMPTY) ? seen : seen.merge(other.seen));
    }
}
