package io.sluice.search.answer;

import io.sluice.id.Token;
import org.jspecify.annotations.Nullable;

/**
 * What a client asked its answer to show.
 *
 * @param countOnly the shape of {@code _count}
 * @param staleness whether to say how old the answer may be
 * @param token the token to merge the answer's own into, or null for none
 */
public record AnswerStyle(
        boolean countOnly,
        boolean typedKeys,
        boolean totalAsInt,
        boolean checkpoints,
        boolean staleness,
        @Nullable Token token) {
    public AnswerStyle withTotalAsInt(boolean asInt) {
        return new AnswerStyle(countOnly, typedKeys, asInt, checkpoints, staleness, token);
    }
}
