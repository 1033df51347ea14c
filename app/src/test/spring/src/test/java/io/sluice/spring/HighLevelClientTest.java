package io.sluice.spring;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.data.client.orhlc.AbstractOpenSearchConfiguration;
import org.opensearch.data.client.orhlc.ClientConfiguration;
import org.opensearch.data.client.orhlc.NativeSearchQueryBuilder;
import org.opensearch.data.client.orhlc.OpenSearchAggregations;
import org.opensearch.data.client.orhlc.RestClients;
import org.opensearch.index.query.QueryBuilders;
import org.opensearch.index.query.functionscore.ScoreFunctionBuilders;
import org.opensearch.search.aggregations.AggregationBuilders;
import org.opensearch.search.aggregations.bucket.histogram.DateHistogramInterval;
import org.opensearch.search.aggregations.bucket.terms.Terms;
import org.opensearch.search.aggregations.metrics.ExtendedStats;
import org.opensearch.search.collapse.CollapseBuilder;
import org.opensearch.search.fetch.subphase.highlight.HighlightBuilder;
import org.opensearch.search.sort.SortBuilders;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.data.elasticsearch.repository.config.EnableElasticsearchRepositories;

class HighLevelClientTest extends ShopTest {
    @Configuration
    @EnableElasticsearchRepositories
    static class Application extends AbstractOpenSearchConfiguration {
        @Bean
        @Override
        public RestHighLevelClient opensearchClient() {
            return RestClients.create(ClientConfiguration.builder()
                            .connectedTo(address())
                            .withSocketTimeout(TIMEOUT)
                            .build())
                    .rest();
        }
    }

    @Override
    Class<?> configuration() {
        return Application.class;
    }

    @Override
    double number(Object sortValue) {
        return (Double) sortValue;
    }

    /** Each of this client's builders writes out all its defaults. */
    @Test
    void nativeBuildersWorkAsTheyCome() {
        var any = QueryBuilders.boolQuery()
                .should(QueryBuilders.matchQuery("name", "wool"))
                .should(QueryBuilders.multiMatchQuery("wool", "name", "brand"))
                .should(QueryBuilders.matchPhraseQuery("name", "red wool"))
                .should(QueryBuilders.matchPhrasePrefixQuery("name", "red wo"))
                .should(QueryBuilders.matchBoolPrefixQuery("name", "red wo"))
                .should(QueryBuilders.queryStringQuery("wool"))
                .should(QueryBuilders.simpleQueryStringQuery("wool"))
                .should(QueryBuilders.fuzzyQuery("name", "wol"))
                .should(QueryBuilders.prefixQuery("name", "woo"))
                .should(QueryBuilders.wildcardQuery("name", "w*l"))
                .should(QueryBuilders.regexpQuery("name", "wo+l"))
                .should(QueryBuilders.disMaxQuery().add(QueryBuilders.idsQuery().addIds("p1")))
                .should(QueryBuilders.boostingQuery(
                                QueryBuilders.termsQuery("name", "red"), QueryBuilders.existsQuery("tags"))
                        .negativeBoost(0.5f))
                .should(QueryBuilders.constantScoreQuery(
                        QueryBuilders.rangeQuery("price").gt(1).lt(2)))
                .should(QueryBuilders.functionScoreQuery(
                        QueryBuilders.termQuery("name", "red"),
                        ScoreFunctionBuilders.fieldValueFactorFunction("price")))
                .should(QueryBuilders.functionScoreQuery(
                        QueryBuilders.termQuery("name", "red"),
                        ScoreFunctionBuilders.gaussDecayFunction("price", 5, 10)))
                .filter(QueryBuilders.geoDistanceQuery("shop").point(48, 2).distance("500km"))
                .filter(QueryBuilders.geoBoundingBoxQuery("shop").setCorners(50, 0, 40, 10))
                .minimumShouldMatch(1);
        var hits = operations.search(
                new NativeSearchQueryBuilder()
                        .withQuery(any)
                        .withSorts(
                                SortBuilders.geoDistanceSort("shop", 48, 2),
                                SortBuilders.scoreSort(),
                                SortBuilders.fieldSort("price"))
                        .withCollapseBuilder(new CollapseBuilder("brand"))
                        .withHighlightBuilder(new HighlightBuilder().field("name"))
                        .withAggregations(
                                AggregationBuilders.terms("brands")
                                        .field("brand")
                                        .subAggregation(AggregationBuilders.topHits("best")
                                                .size(1)),
                                AggregationBuilders.extendedStats("prices").field("price"),
                                AggregationBuilders.histogram("steps")
                                        .field("price")
                                        .interval(10),
                                AggregationBuilders.dateHistogram("days")
                                        .field("listed")
                                        .calendarInterval(DateHistogramInterval.DAY),
                                AggregationBuilders.range("cheap")
                                        .field("price")
                                        .addUnboundedTo(10),
                                AggregationBuilders.filters("some", QueryBuilders.matchAllQuery()),
                                AggregationBuilders.cardinality("many").field("brand"))
                        .build(),
                Product.class);

        assertThat(hits.getTotalHits()).isEqualTo(50);
        assertThat(hits).extracting(hit -> hit.getId()).containsExactly("p1", "p3", "p5", "p7", "p9");
        var facets = ((OpenSearchAggregations) hits.getAggregations()).aggregations();
        assertThat(facets.<Terms>get("brands").getBucketByKey("brand-1").getDocCount())
                .isEqualTo(10);
        assertThat(facets.<ExtendedStats>get("prices").getVariance()).isEqualTo(833);
    }
}
