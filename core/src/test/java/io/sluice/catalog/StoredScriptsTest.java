package io.sluice.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class StoredScriptsTest {
    private static final Catalog EMPTY = Catalog.empty(new Random(1));
    private static final Catalog WITH_ONE = EMPTY.with(StoredScripts.NONE.with("a", "1 + 1"));

    @Test
    void theyAreStoredWithTheCatalog() {
        assertThat(CatalogObject.decode(CatalogObject.first(WITH_ONE).encode()).catalog())
                .isEqualTo(WITH_ONE);
    }

    @Test
    void otherNodesAreToldOfChangesAndKeepWhatDidNotChange() {
        for (List<Catalog> change : List.of(
                List.of(EMPTY, WITH_ONE), List.of(WITH_ONE, EMPTY), List.of(WITH_ONE, WITH_ONE.withFenceRaised()))) {
            byte[] delta =
                    CatalogDelta.between(change.getFirst(), change.getLast()).toBytes();
            assertThat(CatalogDelta.fromBytes(delta).applyTo(change.getFirst())).isEqualTo(change.getLast());
        }
    }

    @Test
    void theirSizeIsBounded() {
        StoredScripts half = StoredScripts.NONE.with("a", "1".repeat(600_000));
        assertThat(half.with("a", "2".repeat(600_000)).sources()).hasSize(1);
        assertThatThrownBy(() -> half.with("b", "1".repeat(600_000))).hasMessageContaining("Delete some");
    }
}
