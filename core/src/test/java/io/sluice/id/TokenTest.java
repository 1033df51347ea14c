package io.sluice.id;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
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
    void joinedTokensAskForTheLatestOfTheirCatalogs() {
        Token one = Token.of(Map.of(FIRST, 7L)).coveredBy(12);
        Token other = Token.of(Map.of(SECOND, 0L)).coveredBy(5);
        assertThat(Token.parse(one + "," + other)).isEqualTo(other.merge(one));
        assertThat(other.merge(one).catalogVersion()).isEqualTo(12);
    }

    @Test
    void aTokenOfThePreviousReleaseAsksForTheLatestCatalog() {
        assertThat(Token.parse("AQEBYQEABw"))
                .isEqualTo(Token.of(Map.of(FIRST, 7L)).coveredBy(Token.LATEST_CATALOG));
    }

    @Test
    @AtFeatureLevel(2)
    void aTokenOutlastsTheRaiseOfTheLevel() {
        Token token = Token.of(Map.of(FIRST, 7L)).coveredBy(12);
        String before = token.toString();
        Formats.learnOfLevel(3);
        assertThat(token.toString()).isNotEqualTo(before);
        assertThat(Token.parse(before + "," + token)).isEqualTo(token);
    }

    @Test
    @AtFeatureLevel(2)
    void aClientsTokenRaisesNoLevel() {
        assertThat(Token.parse("BgEBYQEABwwA"))
                .isEqualTo(Token.of(Map.of(FIRST, 7L)).coveredBy(12));
        assertThat(Formats.knownLevel()).isEqualTo(2);
    }

    @Test
    @AtFeatureLevel(2)
    void thePreviousReleaseHandsAVersionOnButCannotExtendIt() {
        Token token = Token.of(Map.of(FIRST, 7L)).coveredBy(12);
        assertThat(Token.parse(mergedByThePreviousRelease(token, FIRST, 7))).isEqualTo(token);
        assertThat(Token.parse(mergedByThePreviousRelease(token, FIRST, 8)).catalogVersion())
                .isEqualTo(Token.LATEST_CATALOG);
        assertThat(Token.parse(mergedByThePreviousRelease(token, SECOND, 0)))
                .isEqualTo(Token.of(Map.of(FIRST, 7L, SECOND, 0L)).coveredBy(Token.LATEST_CATALOG));
    }

    /** Reads it as strictly as 0.4.0 does. */
    private static String mergedByThePreviousRelease(Token token, ShardId written, long seqNo) {
        Map<ShardId, Long> all = new TreeMap<>(Map.of(written, seqNo));
        Decoder in = new Decoder(Base64.getUrlDecoder().decode(token.toString()));
        assertThat(in.number()).isOne();
        for (int indices = in.count(); indices > 0; indices--) {
            String uuid = in.string();
            for (int shards = in.count(); shards > 0; shards--)
                all.merge(new ShardId(uuid, in.count()), in.number(), Math::max);
        }
        assertThat(in.remaining()).isZero();
        Encoder out = new Encoder().number(1).number(all.size());
        all.forEach((shard, number) ->
                out.string(shard.indexUuid()).number(1).number(shard.number()).number(number));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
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
