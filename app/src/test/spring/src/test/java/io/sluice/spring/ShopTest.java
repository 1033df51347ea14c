package io.sluice.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.dao.OptimisticLockingFailureException;
import org.springframework.data.domain.Page;
import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Sort;
import org.springframework.data.elasticsearch.core.ElasticsearchOperations;
import org.springframework.data.elasticsearch.core.IndexOperations;
import org.springframework.data.elasticsearch.core.SearchHit;
import org.springframework.data.elasticsearch.core.SearchHits;
import org.springframework.data.elasticsearch.core.document.Document;
import org.springframework.data.elasticsearch.core.geo.GeoPoint;
import org.springframework.data.elasticsearch.core.index.AliasAction;
import org.springframework.data.elasticsearch.core.index.AliasActionParameters;
import org.springframework.data.elasticsearch.core.index.AliasActions;
import org.springframework.data.elasticsearch.core.mapping.IndexCoordinates;
import org.springframework.data.elasticsearch.core.query.Criteria;
import org.springframework.data.elasticsearch.core.query.CriteriaQuery;
import org.springframework.data.elasticsearch.core.query.DeleteQuery;
import org.springframework.data.elasticsearch.core.query.FetchSourceFilterBuilder;
import org.springframework.data.elasticsearch.core.query.GeoDistanceOrder;
import org.springframework.data.elasticsearch.core.query.Query;
import org.springframework.data.elasticsearch.core.query.StringQuery;
import org.springframework.data.elasticsearch.core.query.UpdateQuery;

/** What a shop does through Spring Data, with every option at its default. A subclass chooses the client. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ShopTest {
    static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final int COUNT = 100;

    private AnnotationConfigApplicationContext context;
    private Products products;
    ElasticsearchOperations operations;

    abstract Class<?> configuration();

    /** Each client has its own type for a sort value. */
    abstract double number(Object sortValue);

    static String address() {
        return URI.create(System.getenv("SLUICE_URL")).getAuthority();
    }

    /** The repository creates its index as the application starts. */
    @BeforeAll
    void start() {
        context = new AnnotationConfigApplicationContext(configuration());
        products = context.getBean(Products.class);
        operations = context.getBean(ElasticsearchOperations.class);
        products.saveAll(IntStream.range(0, COUNT).mapToObj(Product::numbered).toList());
    }

    @AfterAll
    void deleteEverything() {
        try {
            products.deleteAll();
            assertThat(products.count()).isZero();
        } finally {
            assertThat(operations.indexOps(Product.class).delete()).isTrue();
            context.close();
        }
    }

    @Test
    void readsByIdAndInPages() {
        assertThat(products.count()).isEqualTo(COUNT);
        assertThat(products.findById("p10").orElseThrow())
                .usingRecursiveComparison()
                .ignoringFields("revision")
                .isEqualTo(Product.numbered(10));
        assertThat(products.existsById("absent")).isFalse();
        assertThat(products.findAllById(List.of("p1", "absent", "p2"))).hasSize(2);
        assertThat(products.findAll()).hasSize(COUNT);
        Page<Product> page =
                products.findAll(PageRequest.of(1, 2, Sort.by("price").descending()));
        assertThat(page.getTotalElements()).isEqualTo(COUNT);
        assertThat(page).extracting(Product::id).containsExactly("p97", "p96");
    }

    @Test
    void derivesQueriesFromMethodNames() {
        assertThat(products.findByBrandAndPriceBetweenOrderByPriceDesc("brand-1", 5, 12))
                .extracting(Product::id)
                .containsExactly("p11", "p6");
        assertThat(products.findByBrandInAndAvailableTrue(List.of("brand-0", "brand-1")))
                .hasSize(26);
        assertThat(products.findByBrandNotIn(List.of("brand-0"))).hasSize(80);
        assertThat(products.findByNameContaining("otto", PageRequest.of(0, 5)).getTotalElements())
                .isEqualTo(50);
        assertThat(products.findTop3ByBrandStartingWithOrderByListedDesc("bra"))
                .extracting(Product::id)
                .containsExactly("p99", "p98", "p97");
        assertThat(products.findByListedBefore(Instant.parse("2026-01-01T02:30:00Z")))
                .hasSize(3);
        assertThat(products.findByTagsExists()).hasSize(10);
        assertThat(products.findByShopNear(new GeoPoint(48, 2), "2km")).hasSize(3);
        assertThat(products.findByAvailableFalse()).hasSize(34);
        assertThat(products.countByBrand("brand-2")).isEqualTo(20);
        assertThat(products.existsByBrand("none")).isFalse();
    }

    @Test
    void runsWrittenQueriesAndHighlights() {
        SearchHits<Product> hits = products.search("wool", PageRequest.of(0, 1));
        assertThat(hits.getTotalHits()).isEqualTo(50);
        assertThat(hits.getSearchHit(0).getHighlightField("name")).containsExactly("Red <em>wool</em> scarves");
        assertThat(operations.count(new StringQuery("{\"term\": {\"tags\": \"sale\"}}"), Product.class))
                .isEqualTo(10);
        Query regexp = new CriteriaQuery(new Criteria("brand").regexp("brand-[12]"));
        assertThat(operations.count(regexp, Product.class)).isEqualTo(40);
        Query fuzzy = new CriteriaQuery(new Criteria("name").fuzzy("coton"));
        fuzzy.addSourceFilter(
                new FetchSourceFilterBuilder().withExcludes("brand").build());
        assertThat(operations.multiSearch(List.of(regexp, fuzzy), Product.class))
                .extracting(found -> found.getTotalHits() + " "
                        + (found.getSearchHit(0).getContent().brand() != null))
                .containsExactly("40 true", "50 false");
    }

    @Test
    void sortsByDistanceAndPagesOn() {
        Query nearest = new CriteriaQuery(new Criteria("available").is(true), PageRequest.of(0, 2));
        nearest.addSort(Sort.by(new GeoDistanceOrder("shop", new GeoPoint(48, 2)).withUnit("km")));
        SearchHit<Product> second = operations.search(nearest, Product.class).getSearchHit(1);
        assertThat(number(second.getSortValues().getFirst())).isCloseTo(1.488, within(0.001));
        nearest.setSearchAfter(second.getSortValues());
        assertThat(operations.search(nearest, Product.class))
                .extracting(SearchHit::getId)
                .containsExactly("p4", "p5");
    }

    @Test
    void writesWithOptimisticLocking() {
        Product first = products.save(Product.numbered(500));
        products.save(first);
        assertThatThrownBy(() -> products.save(first)).isInstanceOf(OptimisticLockingFailureException.class);
        UpdateQuery update = UpdateQuery.builder("p500")
                .withDocument(Document.parse("{\"brand\": \"gone\"}"))
                .build();
        operations.update(update, operations.getIndexCoordinatesFor(Product.class));
        operations.bulkUpdate(List.of(update), Product.class);
        operations.indexOps(Product.class).refresh();
        assertThat(products.deleteByBrand("gone")).isOne();

        products.saveAll(IntStream.range(501, 505).mapToObj(Product::numbered).toList());
        products.deleteById("p501");
        products.deleteAllById(List.of("p502", "p503"));
        Query dear = new CriteriaQuery(new Criteria("price").greaterThan(500));
        assertThat(operations
                        .delete(DeleteQuery.builder(dear).build(), Product.class)
                        .getDeleted())
                .isOne();
        operations.indexOps(Product.class).refresh();
        assertThat(products.count()).isEqualTo(COUNT);
    }

    @Test
    void managesItsIndex() {
        IndexOperations index = operations.indexOps(Product.class);
        assertThat(index.exists()).isTrue();
        assertThat(operations.indexOps(IndexCoordinates.of("absent")).exists()).isFalse();
        assertThat(index.putMapping()).isTrue();
        assertThat(index.getMapping().toString()).contains("scaled_float");
        assertThat(index.getSettings().flatten().get("index.number_of_shards")).hasToString("2");
        assertThat(index.getSettings(true).flatten()).containsKey("index.max_result_window");
        index.alias(new AliasActions(new AliasAction.Add(AliasActionParameters.builder()
                .withIndices("spring-products")
                .withAliases("shop")
                .build())));
        assertThat(index.getAliases("shop")).containsOnlyKeys("spring-products");
        assertThat(index.getInformation().getFirst().getAliases()).hasSize(1);
        assertThat(operations.cluster().health().getActivePrimaryShards()).isGreaterThanOrEqualTo(2);
        assertThat(operations.closePointInTime(
                        operations.openPointInTime(IndexCoordinates.of("shop"), Duration.ofMinutes(1))))
                .isTrue();
    }
}
