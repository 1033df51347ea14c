package io.sluice.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Refusals;
import io.sluice.catalog.IndexMetadata;
import io.sluice.indices.IndexResolver;
import io.sluice.json.Json;
import io.sluice.json.JsonSize;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.rest.RestRequest;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.TermsLookup;
import io.sluice.source.SourceFilter;
import io.sluice.source.SourcePaths;
import java.util.List;
import java.util.Optional;

/** What a body may learn of the fields that a mapping hides. Who may write can copy those, so may learn all. */
record HiddenFields(Searches searches, RestRequest request) {
    SearchBody allowed(SearchBody body) {

        if (request.user().grants().maySeeHiddenFields()) return body;
        if (body.request().contents().hiddenSource()) throw Refusals.hidden("[hidden_source]");
        // A lookup that found nothing instead would lift a must_not in silence.
        for (TermsLookup lookup : body.lookups()) {
            if (!lookup.path().isEmpty() && isHidden(lookup))
                throw Refusals.hidden("a lookup of the hidden field [" + lookup.path() + "]");
        }
        return body;
    }

    /** It does without the schema, which must not be compiled on an I/O thread. */
    private boolean isHidden(TermsLookup lookup) {
        if (!(indexNamed(lookup.index()).mappings().get("_source") instanceof ObjectNode rules)) return false;
        byte[] shown = SourceFilter.fromJson(rules.deepCopy().retain("includes", "excludes"))
                .apply(Json.toBytes(Json.object().put(lookup.path(), true)));
        return Json.parse(shown).isEmpty();
    }

    private IndexMetadata indexNamed(String name) {
        return IndexResolver.single(
                        searches.resolver().cached(), name, request.user().scope())
                .index();
    }

    /** As in OpenSearch, a document is liked by what it shows, and by the fields that have {@code store} or a {@code term_vector}. */
    byte[] likeable(String index, byte[] source) {
        Schema schema = hiding(index, source).orElse(null);
        if (schema == null) return source;
        JsonNode whole = Json.parse(source);
        ObjectNode liked = (ObjectNode) Json.parse(schema.shownSource().apply(source));
        for (MappedField field : schema.fieldsMatching("*")) {
            if (!field.stored()
                    && field.definition().path("term_vector").asText("no").equals("no")) continue;
            for (String path : schema.sourcePaths(field)) {
                List<JsonNode> values = SourcePaths.values(whole, path);
                if (!values.isEmpty() && SourcePaths.values(liked, path).isEmpty())
                    liked.putArray(path).addAll(values);
            }
        }
        return Json.toBytes(liked);
    }

    /** The index's schema if it hides anything. It then claims the memory to parse the source whole and filtered. */
    private Optional<Schema> hiding(String name, byte[] source) {
        IndexMetadata index = indexNamed(name);
        if (!index.mappings().has("_source")) return Optional.empty();
        request.memory().add(2 * JsonSize.of(source).treeBytes());
        return Optional.of(searches.service().schemas().of(index));
    }
}
