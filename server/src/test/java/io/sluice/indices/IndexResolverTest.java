package io.sluice.indices;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.access.Scope;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.search.LaggingCatalog;
import io.sluice.write.FakeCatalog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What every get, write and change of an index meets when its node cannot read the catalog. */
class IndexResolverTest {
    private final LaggingCatalog catalog = new LaggingCatalog(new FakeCatalog(1, "{}"));
    private final IndexResolver resolver = new IndexResolver(catalog);

    private List<CompletableFuture<?>> lookUps(String index) {
        return List.of(
                resolver.single(index, Scope.ALL),
                resolver.forWrite(index, Scope.ALL),
                resolver.lookUp(known -> IndexResolver.forWrite(known, index, Scope.ALL)));
    }

    private static void assertRefused(CompletableFuture<?> lookUp) {
        SluiceException refusal = Errors.explain(lookUp.exceptionNow());
        assertThat(refusal.status()).isEqualTo(503);
        assertThat(refusal.type()).isEqualTo("cluster_block_exception");
        assertThat(refusal).hasMessageContaining("nothing was done");
    }

    @Test
    void aCatalogServesForThirtySecondsAndThenRefusesUntilItIsReadAgain() {
        catalog.ageMillis = 30_000;
        assertThat(lookUps("items")).allSatisfy(lookUp -> assertThat(lookUp).isCompleted());
        catalog.ageMillis = 30_001;
        assertThat(lookUps("items")).allSatisfy(IndexResolverTest::assertRefused);
        catalog.ageMillis = 0;
        assertThat(lookUps("items")).allSatisfy(lookUp -> assertThat(lookUp).isCompleted());
    }

    @Test
    void theMissingNamesOfOneRequestShareARead() {
        IndexResolver names = resolver.forOneRequest();
        for (int i = 0; i < 100; i++)
            assertThat(names.single("missing" + i, Scope.ALL)).isCompletedExceptionally();
        assertThat(catalog.refreshes).hasValue(1);
    }

    @Test
    void anIndexIsNotCalledMissingWithoutTheLatestCatalog() {
        catalog.ageMillis = 1_000;
        assertThat(lookUps("other")).allSatisfy(IndexResolverTest::assertRefused);
    }
}
