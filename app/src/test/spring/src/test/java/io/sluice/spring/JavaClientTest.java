package io.sluice.spring;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.aggregations.Aggregation;
import org.opensearch.data.client.osc.NativeQuery;
import org.opensearch.data.client.osc.OpenSearchAggregations;
import org.opensearch.data.client.osc.OpenSearchConfiguration;
import org.springframework.context.annotation.Configuration;
import org.springframework.data.elasticsearch.client.ClientConfiguration;
import org.springframework.data.elasticsearch.repository.config.EnableElasticsearchRepositories;

class JavaClientTest extends ShopTest {
    @Configuration
    @EnableElasticsearchRepositories
    static class Application extends OpenSearchConfiguration {
        @Override
        public ClientConfiguration clientConfiguration() {
            return ClientConfiguration.builder()
                    .connectedTo(address())
                    .withSocketTimeout(TIMEOUT)
                    .build();
        }
    }

    @Override
    Class<?> configuration() {
        return Application.class;
    }

    @Override
    double number(Object sortValue) {
        return ((FieldValue) sortValue).doubleValue();
    }

    @Test
    void nativeQueriesGiveTheirFacets() {
        var hits = operations.search(
                NativeQuery.builder()
                        .withQuery(query ->
                                query.match(match -> match.field("name").query(FieldValue.of("wool"))))
                        .withAggregation("brands", Aggregation.of(facet -> facet.terms(terms -> terms.field("brand"))))
                        .withAggregation(
                                "prices", Aggregation.of(facet -> facet.extendedStats(stats -> stats.field("price"))))
                        .build(),
                Product.class);

        var facets = ((OpenSearchAggregations) hits.getAggregations()).aggregationsAsMap();
        assertThat(facets.get("brands")
                        .aggregation()
                        .getAggregate()
                        .sterms()
                        .buckets()
                        .array())
                .hasSize(5);
        assertThat(facets.get("prices")
                        .aggregation()
                        .getAggregate()
                        .extendedStats()
                        .variance())
                .isEqualTo(833);
    }
}
