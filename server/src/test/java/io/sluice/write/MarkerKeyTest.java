package io.sluice.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MarkerKeyTest {
    private static final Routing.Spread SPREAD = new Routing.Spread(4, 1024);
    private static final List<MarkerScope> SCOPES = List.of(
            MarkerScope.DOCUMENT,
            MarkerScope.LEFT_OUT,
            MarkerScope.DOCUMENT.carriedFrom(SPREAD, 3),
            MarkerScope.LEFT_OUT.carriedFrom(SPREAD, 0),
            MarkerScope.REPLACED_ORIGINAL);

    /** Stored files are searched by these. */
    @Test
    void namesAreThoseOfRelease050() {
        assertThat(SCOPES)
                .map(scope -> new MarkerKey(scope, "lamp").name())
                .containsExactly(
                        "lamp",
                        "\uFFFF\1lamp",
                        "\uFFFF\0" + "4/1024 3 lamp",
                        "\uFFFF\0" + "4/1024 0 \uFFFF\1lamp",
                        "\uFFFF\3lamp");
        for (String id : List.of("\uFFFF", "\uFFFFlamp", "\uFFFF\0lamp", "\uFFFF\2lamp"))
            assertThat(MarkerKey.ofDocument(id).name()).isEqualTo(id);
    }

    @Test
    void anyKeyComesBackFromItsNameAndFromARebuildsDeleteInEitherFormat() {
        List<String> parts =
                List.of("\uFFFF\0", "\uFFFF\1", "\uFFFF\2", "\uFFFF\3", "\uFFFF", "4/1024 3 ", "4/9999999999 0 ", "a");
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            StringBuilder id = new StringBuilder();
            for (int left = 1 + random.nextInt(5); left > 0; left--) id.append(parts.get(random.nextInt(parts.size())));
            MarkerKey key = new MarkerKey(SCOPES.get(random.nextInt(SCOPES.size())), id.toString());
            assertThat(MarkerKey.ofName(key.name())).isEqualTo(key);

            Encoder out = new Encoder(5 + random.nextInt(2));
            new Operation(key.id(), null, WriteCondition.copied(1), new Operation.Delete(key.scope())).writeTo(out);
            assertThat(Operation.readFrom(new Decoder(out.toBytes())).key()).isEqualTo(key);
        }
    }
}
