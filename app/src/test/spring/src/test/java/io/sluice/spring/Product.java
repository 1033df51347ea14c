package io.sluice.spring;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.springframework.data.annotation.Id;
import org.springframework.data.elasticsearch.annotations.DateFormat;
import org.springframework.data.elasticsearch.annotations.Document;
import org.springframework.data.elasticsearch.annotations.Field;
import org.springframework.data.elasticsearch.annotations.FieldType;
import org.springframework.data.elasticsearch.annotations.GeoPointField;
import org.springframework.data.elasticsearch.annotations.InnerField;
import org.springframework.data.elasticsearch.annotations.MultiField;
import org.springframework.data.elasticsearch.annotations.Setting;
import org.springframework.data.elasticsearch.core.geo.GeoPoint;
import org.springframework.data.elasticsearch.core.query.SeqNoPrimaryTerm;

@Document(indexName = "spring-products")
@Setting(shards = 2)
record Product(
        @Id String id,

        @MultiField(
                mainField = @Field(type = FieldType.Text, analyzer = "english"),
                otherFields = @InnerField(suffix = "raw", type = FieldType.Keyword))
        String name,

        @Field(type = FieldType.Keyword) String brand,
        @Field(type = FieldType.Keyword) List<String> tags,

        @Field(type = FieldType.Scaled_Float, scalingFactor = 100)
        double price,

        @Field(type = FieldType.Boolean) boolean available,
        @Field(type = FieldType.Date) Instant listed,

        @Field(type = FieldType.Date, format = DateFormat.basic_date)
        LocalDate released,

        @GeoPointField GeoPoint shop,
        SeqNoPrimaryTerm revision) {

    static Product numbered(int n) {
        return new Product(
                "p" + n,
                n % 2 == 1 ? "Red wool scarves" : "Blue cotton shirt",
                "brand-" + n % 5,
                n % 10 == 0 ? List.of("sale", "new") : null,
                n + 0.5,
                n % 3 != 0,
                Instant.parse("2026-01-01T00:00:00Z").plusSeconds(3600L * n),
                LocalDate.of(2025, 1, 1).plusDays(n),
                new GeoPoint(48, 2 + n / 100.0),
                null);
    }
}
