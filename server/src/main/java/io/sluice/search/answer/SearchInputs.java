package io.sluice.search.answer;

import io.sluice.id.Token;
import io.sluice.shard.Freshness;

/**
 * What a search read before it asked its shards: the catalog, and documents that its query names. The answer's age and token
 * cover these too.
 */
public record SearchInputs(Freshness oldest, Token seen) {
    public static final SearchInputs NONE = new SearchInputs(() -> 0, Token.EMPTY);

    public SearchInputs and(SearchInputs other) {
        return new SearchInputs(
                () -> Math.max(oldest.ageMillis(), other.oldest.ageMillis()),
                other.seen.equals(Token.EMPTY) ? seen : seen.merge(other.seen));
    }
}
