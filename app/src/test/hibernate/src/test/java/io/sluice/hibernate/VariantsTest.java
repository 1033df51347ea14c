package io.sluice.hibernate;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.hibernate.Listing.Variant;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.hibernate.search.backend.elasticsearch.ElasticsearchExtension;
import org.hibernate.search.engine.search.aggregation.AggregationKey;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.AnnotatedTypeSource;
import org.hibernate.search.mapper.pojo.standalone.mapping.CloseableSearchMapping;
import org.hibernate.search.mapper.pojo.standalone.mapping.SearchMapping;
import org.hibernate.search.mapper.pojo.standalone.session.SearchSession;
import org.hibernate.search.util.common.data.Range;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Six listings in two sizes. The desks are in stock in M, and the shirts in S. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class VariantsTest {
    private static final Instant OPENING = Instant.parse("2026-01-02T03:04:05Z");
    private static final int PATIENCE_MILLIS = 120_000;

    private static CloseableSearchMapping mapping;
    private static SearchSession session;

    @BeforeAll
    static void createAndLoad() {
        mapping = SearchMapping.builder(AnnotatedTypeSource.fromClasses(Listing.class))
                .property("hibernate.search.backend.uris", System.getenv("SLUICE_URL"))
                .property("hibernate.search.backend.connection_timeout", PATIENCE_MILLIS)
                .property("hibernate.search.backend.read_timeout", PATIENCE_MILLIS)
                .property(
                        "hibernate.search.backend.schema_management.minimal_required_status_wait_timeout",
                        PATIENCE_MILLIS)
                .property("hibernate.search.indexing.plan.synchronization.strategy", "sync")
                .property("hibernate.search.schema_management.strategy", "drop-and-create")
                .build();
        try (SearchSession writing = mapping.createSession()) {
            for (int id = 0; id < 6; id++) writing.indexingPlan().add(listing(id));
        }
        session = mapping.createSession();
    }

    private static Listing listing(int id) {
        boolean isDesk = id % 2 == 0;
        return new Listing(
                id,
                isDesk ? "oak desk" : "linen shirt",
                "b" + id % 3,
                BigDecimal.valueOf(1000 + 333 * id, 2),
                OPENING.plusSeconds(id),
                List.of(new Variant("S", isDesk ? 0 : 9), new Variant("M", isDesk ? 9 - id : 0)));
    }

    @AfterAll
    static void close() {
        session.close();
        mapping.close();
    }

    @Test
    void oneVariantMustHaveBothTheSizeAndTheStock() {
        assertThat(session.search(Listing.class)
                        .select(f -> f.id())
                        .where(f -> f.nested("variants")
                                .add(f.match().field("variants.size").matching("M"))
                                .add(f.range().field("variants.stock").atLeast(1)))
                        .sort(f -> f.field("variants.stock")
                                .filter(p -> p.match().field("variants.size").matching("M")))
                        .fetchAllHits())
                .containsExactly(4, 2, 0);
    }

    @Test
    void theSchemaIsValidAndAnUpdateOfItKeepsTheListings() {
        mapping.scope(Listing.class).schemaManager().createOrUpdate();
        mapping.scope(Listing.class).schemaManager().validate();
        assertThat(count()).isEqualTo(6);
    }

    @Test
    void aMisspeltWordIsFoundAndMarked() {
        assertThat(session.search(Listing.class)
                        .select(f -> f.composite(f.id(), f.highlight("title")))
                        .where(f -> f.match().field("title").matching("shirk").fuzzy(1))
                        .sort(f -> f.field("price").desc())
                        .fetchHits(1))
                .containsExactly(List.of(5, List.of("linen <em>shirt</em>")));
    }

    @Test
    void facetsCountListings() {
        AggregationKey<Map<String, Long>> brands = AggregationKey.of("brands");
        AggregationKey<Map<String, Long>> sizes = AggregationKey.of("sizes");
        AggregationKey<Map<Range<BigDecimal>, Long>> cheap = AggregationKey.of("cheap");
        var found = session.search(Listing.class)
                .select(f -> f.id())
                .where(f -> f.range().field("listed").greaterThan(OPENING))
                .aggregation(brands, f -> f.terms().field("brand", String.class))
                .aggregation(
                        sizes,
                        f -> f.terms()
                                .field("variants.size", String.class)
                                .filter(p -> p.range().field("variants.stock").atLeast(1)))
                .aggregation(
                        cheap, f -> f.range().field("price", BigDecimal.class).range(null, new BigDecimal(15)))
                .fetch(0);
        assertThat(found.aggregation(brands)).isEqualTo(Map.of("b0", 1L, "b1", 2L, "b2", 2L));
        assertThat(found.aggregation(sizes)).isEqualTo(Map.of("S", 3L, "M", 2L));
        assertThat(found.aggregation(cheap).values()).containsExactly(1L);
    }

    @Test
    void aScrollShowsEachListingOnce() {
        List<Object> seen = new ArrayList<>();
        try (var scroll = session.search(Listing.class)
                .select(f -> f.id())
                .where(f -> f.matchAll())
                .sort(f -> f.field("listed"))
                .scroll(2)) {
            for (var page = scroll.next(); page.hasHits(); page = scroll.next()) seen.addAll(page.hits());
        }
        assertThat(seen).containsExactly(0, 1, 2, 3, 4, 5);
    }

    @Test
    void aHitIsExplained() {
        var query = session.search(Listing.class)
                .extension(ElasticsearchExtension.get())
                .select(f -> f.id())
                .where(f -> f.match().field("title").matching("oak"))
                .toQuery();
        assertThat(query.explain(0).toString()).contains("title:oak");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aPurgeLeavesNothing() {
        var workspace = mapping.scope(Listing.class).workspace();
        workspace.purge();
        workspace.mergeSegments();
        workspace.flush();
        workspace.refresh();
        assertThat(count()).isZero();
    }

    private static long count() {
        return session.search(Listing.class)
                .select(f -> f.id())
                .where(f -> f.matchAll())
                .failAfter(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .fetchTotalHitCount();
    }
}
