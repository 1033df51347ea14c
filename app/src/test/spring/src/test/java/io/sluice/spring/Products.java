package io.sluice.spring;

import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.springframework.data.domain.Page;
import org.springframework.data.domain.Pageable;
import org.springframework.data.elasticsearch.annotations.Highlight;
import org.springframework.data.elasticsearch.annotations.HighlightField;
import org.springframework.data.elasticsearch.annotations.Query;
import org.springframework.data.elasticsearch.core.SearchHits;
import org.springframework.data.elasticsearch.core.geo.GeoPoint;
import org.springframework.data.elasticsearch.repository.ElasticsearchRepository;

interface Products extends ElasticsearchRepository<Product, String> {
    List<Product> findByBrandAndPriceBetweenOrderByPriceDesc(String brand, double from, double to);

    List<Product> findByBrandInAndAvailableTrue(Collection<String> brands);

    List<Product> findByBrandNotIn(Collection<String> brands);

    Page<Product> findByNameContaining(String part, Pageable page);

    List<Product> findTop3ByBrandStartingWithOrderByListedDesc(String prefix);

    List<Product> findByListedBefore(Instant end);

    List<Product> findByTagsExists();

    List<Product> findByShopNear(GeoPoint point, String distance);

    Stream<Product> findByAvailableFalse();

    long countByBrand(String brand);

    boolean existsByBrand(String brand);

    long deleteByBrand(String brand);

    @Query("{\"match\": {\"name\": \"?0\"}}")
    @Highlight(fields = @HighlightField(name = "name"))
    SearchHits<Product> search(String words, Pageable page);
}
