package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import io.sluice.query.IndexFieldTexts;
import io.sluice.query.QueryCompiler;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;

/** Keeps a switch from moving an alias whose filter would mean something else under the target's name. */
public final class MovedFilters {
    private MovedFilters() {}

    /** {@code replaced} has the aliases that the target defines anew. */
    public static void requireSameMeaning(IndexMetadata source, String target, JsonNode replaced) {
        Schema schema = null;
        for (Map.Entry<String, JsonNode> alias : source.aliases().properties()) {
            JsonNode filter = alias.getValue().path("filter");
            if (replaced.has(alias.getKey()) || !IndexFieldTexts.mayBeIn(filter.toString())) continue;
            if (schema == null) schema = Schema.of(source.settings(), source.mappings());
            if (!meaning(filter, schema, source, source.name()).equals(meaning(filter, schema, source, target)))
                throw SluiceException.illegalArgument(
                        "the filter of alias [" + alias.getKey() + "] tells [" + source.name() + "] from [" + target
                                + "] by [_index], so it would show other documents after the switch. Have it name an alias of the index, or give its new filter in the rebuild's [aliases]");
        }
    }

    private static Query meaning(JsonNode filter, Schema schema, IndexMetadata source, String name) {
        List<String> names = Stream.concat(
                        Stream.of(name), source.aliases().propertyStream().map(Map.Entry::getKey))
                .toList();
        return QueryCompiler.compile(schema, names, filter, source.createdMillis())
                .query();
    }
}
