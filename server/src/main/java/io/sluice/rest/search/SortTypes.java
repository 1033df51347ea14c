package io.sluice.rest.search;

import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.request.SortKey;
import io.sluice.search.syntax.StandIns;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares the types that several indices give to the sort keys of a search with {@code search_after}. */
final class SortTypes {
    private SortTypes() {}

    /** Whether one index may show a sort value that another cannot hold. */
    static boolean areMixed(SearchRequest request, List<Schema> schemas) {
        if (schemas.size() < 2) return false;
        boolean mixed = false;
        for (SortKey key : request.sort()) {
            List<MappedField> fields = schemas.stream()
                    .map(schema -> field(key, schema))
                    .filter(Objects::nonNull)
                    .toList();
            // Each kind sorts documents without a value in a place of its own, so their one group would come again.
            if (request.collapse() != null
                    && fields.stream()
                                    .map(MappedField::requireDocValues)
                                    .distinct()
                                    .count()
                            > 1)
                throw SluiceException.illegalArgument(
                        "[collapse] with [search_after] is not supported, as the indices have different kinds of values in ["
                                + key.field() + "]: "
                                + fields.stream()
                                        .map(MappedField::type)
                                        .distinct()
                                        .toList());
            mixed |= fields.stream().map(SortTypes::precision).distinct().count() > 1;
        }
        return mixed;
    }

    /** Under earlier mappings. A field never changes its type, but a key's {@code unmapped_type} may have stood in for it. */
    static boolean mayHaveBeenMixed(SearchRequest request, List<Schema> schemas) {
        return request.sort().stream()
                .anyMatch(key -> schemas.stream().anyMatch(schema -> hasUnlikeStandIn(key, schema)));
    }

    private static boolean hasUnlikeStandIn(SortKey key, Schema schema) {
        MappedField mapped = schema.field(key.field());
        if (mapped == null || key.unmappedType() == null) return false;
        try {
            return !precision(mapped).equals(precision(StandIns.of(key.unmappedType())));
        } catch (SluiceException _) {
            // An unknown type is refused only by a shard that needs it.
            return false;
        }
    }

    private static @Nullable MappedField field(SortKey key, Schema schema) {
        MappedField mapped = schema.field(key.field());
        return mapped != null || key.unmappedType() == null ? mapped : StandIns.of(key.unmappedType());
    }

    /** All whole numbers, dates and booleans sort as longs. */
    private static String precision(MappedField field) {
        return field.docValues() == MappedField.DocValues.LONG
                ? "long"
                : field.type() + field.definition().path("scaling_factor").asText();
    }
}
