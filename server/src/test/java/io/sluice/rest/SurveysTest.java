package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.ThreadMXBean;
import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
import io.sluice.write.FakeCatalog;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SurveysTest {
    @ParameterizedTest
    @ValueSource(ints = {10_000, 40_000})
    void theCallersThreadDoesNotGoOverTheAliases(int aliases) {
        IndexResolver resolver = among(aliases);
        IndexExpression all = IndexExpression.of(List.of("as*"));
        assertThat(resolver.resolve(all).join()).hasSize(1);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        CompletableFuture<List<IndexTarget>> found = resolver.resolve(all);
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(allocated).isLessThan(200_000);
        assertThat(found.join().getFirst().aliases()).hasSize(aliases);
    }

    @Test
    void aPlainNameOrASmallCatalogNeedsNoOtherThread() {
        assertThat(among(10_000).resolve(IndexExpression.of(List.of("as1")))).isCompleted();
        assertThat(among(100).resolve(IndexExpression.of(List.of("as*")))).isCompleted();
    }

    private static IndexResolver among(int count) {
        ObjectNode aliases = Json.object();
        for (int n = 0; n < count; n++) aliases.putObject("as" + n);
        FakeCatalog catalog = new FakeCatalog(1, "{}");
        var _ = catalog.update(old ->
                old.with(new IndexMetadata("shop", "u2", 0, 1, 0, 1000, Json.object(), Json.object(), 1, aliases)));
        return new IndexResolver(catalog);
    }
}
