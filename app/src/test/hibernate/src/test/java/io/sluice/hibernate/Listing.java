package io.sluice.hibernate;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.hibernate.search.engine.backend.types.Aggregable;
import org.hibernate.search.engine.backend.types.Highlightable;
import org.hibernate.search.engine.backend.types.ObjectStructure;
import org.hibernate.search.engine.backend.types.Sortable;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.DocumentId;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.FullTextField;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.GenericField;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.Indexed;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.IndexedEmbedded;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.KeywordField;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.ScaledNumberField;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.SearchEntity;

@SearchEntity
@Indexed(index = "hibernate-listings")
public record Listing(
        @DocumentId Integer id,

        @FullTextField(highlightable = Highlightable.ANY) String title,

        @KeywordField(aggregable = Aggregable.YES) String brand,

        @ScaledNumberField(decimalScale = 2, aggregable = Aggregable.YES, sortable = Sortable.YES)
        BigDecimal price,

        @GenericField(sortable = Sortable.YES) Instant listed,
        @IndexedEmbedded(structure = ObjectStructure.NESTED) List<Variant> variants) {
    public record Variant(
            @KeywordField(aggregable = Aggregable.YES) String size,
            @GenericField(sortable = Sortable.YES) int stock) {}
}
