package io.sluice.search.request;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.search.syntax.StandIns;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compares the types that several indices give to the sort keys of a search with {@code search_after}.
 *
 * @param keys none if the search has no {@code search_after}
 */
public record SortTypes(List<Key> keys, boolean collapsed) {
    public record Key(String field, @Nullable String unmappedType) {
        private @Nullable MappedField in(Schema schema) {
            MappedField mapped = schema.field(field);
            return mapped != null || unmappedType == null ? mapped : StandIns.of(unmappedType);
        }
    }

    public static SortTypes of(SearchRequest request) {
        List<SortKey> sort = request.searchAfter().isEmpty() ? List.of() : request.sort();
        return new SortTypes(
                sort.stream()
                        .map(key -> new Key(key.field(), key.unmappedType()))
                        .toList(),
                request.collapse() != null);
    }

    public static SortTypes readFrom(Decoder in) {
        return new SortTypes(in.list(_ -> new Key(in.string(), in.optionalString())), in.flag());
    }

    public void writeTo(Encoder out) {
        out.list(keys, (key, _) -> out.string(key.field()).optionalString(key.unmappedType()))
                .flag(collapsed);
    }

    /** Whether one index may show a sort value that another cannot hold. */
    public boolean areMixedIn(List<Schema> schemas) {
        if (schemas.size() < 2) return false;
        boolean mixed = false;
        for (Key key : keys) {
            List<MappedField> fields =
                    schemas.stream().map(key::in).filter(Objects::nonNull).toList();
            // Each kind sorts documents without a value in a place of its own, so their one group would come again.
            if (collapsed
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

    /** All whole numbers, dates and booleans sort as longs. */
    private static String precision(MappedField field) {
        return field.docValues() == MappedField.DocValues.LONG
                ? "long"
                : field.type() + field.definition().path("scaling_factor").asText();
    }
}
