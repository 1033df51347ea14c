package io.sluice.id;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.error.SluiceException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TokenTest {
    private static final ShardId FIRST = new ShardId("a", 0);
    private static final ShardId SECOND = new ShardId("b", 399);

    @Test
    void severalTokensAskForTheLatestOfEachShard() {
        Token one = Token.of(Map.of(FIRST, 7L, SECOND, 1L << 40));
        Token other = Token.of(Map.of(FIRST, 9L, SECOND, -1L));
        assertThat(one.toString()).matches("[A-Za-z0-9_-]+");
        assertThat(Token.parse(one + "," + other))
                .isEqualTo(one.merge(other))
                .isEqualTo(Token.of(Map.of(FIRST, 9L, SECOND, 1L << 40)));
        assertThat(other.seqNo(SECOND)).isEqualTo(-1);
    }

    @Test
    void aTokenThatWasCutShortIsRefused() {
        String text = Token.of(Map.of(FIRST, 7L, SECOND, 300L)).toString();
        for (int length = 0; length < text.length(); length++) {
            String cut = text.substring(0, length);
            assertThatThrownBy(() -> Token.parse(cut))
                    .isInstanceOf(SluiceException.class)
                    .hasMessageContaining("[token]");
        }
    }
}
