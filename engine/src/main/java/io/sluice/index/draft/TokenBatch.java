package io.sluice.index.draft;

import io.sluice.index.document.ListedTokens;
import io.sluice.index.document.TokenList;
import org.jspecify.annotations.Nullable;

/** Room for the tokens that are numbered together. All of a draft's fields share it. */
final class TokenBatch {
    static final int SIZE = 64;

    final TokenList waiting = new TokenList();
    final long[] heads = new long[SIZE];
    final long[] tails = new long[SIZE];
    final int[] numbers = new int[SIZE];
    final long[] occurrences = new long[SIZE];

    @Nullable
    ListedTokens reusable;

    /** What was read only to bring it into the cache. The compiler would drop those reads otherwise. */
    long fetched;
}
