package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Options;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code inner_hits}.
 *
 * @param body the options that are those of a search's body too
 */
public record InnerRequest(@Nullable String name, ObjectNode body, SearchRequest request) {
    private static final int DEFAULT_SIZE = 3;
    private static final List<String> OPTIONS = List.of(
            "from",
            "size",
            "sort",
            "track_scores",
            "_source",
            "version",
            "seq_no_primary_term",
            "explain",
            "stored_fields",
            "docvalue_fields",
            "script_fields",
            "fields",
            "highlight");

    /** The query is what finds them, or null for everything. */
    public static InnerRequest parse(JsonNode definition, @Nullable JsonNode query) {
        return parse(definition, query, false);
    }

    /** Those of a collapsed hit, which may be collapsed by another field in their turn. */
    static InnerRequest ofGroup(JsonNode definition) {
        return parse(definition, null, true);
    }

    private static InnerRequest parse(JsonNode definition, @Nullable JsonNode query, boolean ofGroup) {
        JsonOptions options = Options.of("inner_hits", definition);
        String name = options.text("name");
        // It is the query's own option that decides.
        options.flag("ignore_unmapped", false);
        ObjectNode body = Json.object().put("size", DEFAULT_SIZE);
        for (String option : OPTIONS) {
            if (options.get(option) != null) body.set(option, options.get(option));
        }
        if (ofGroup && options.get("collapse") != null) body.set("collapse", options.get("collapse"));
        if (body.path("collapse").has("inner_hits"))
            throw options.error("does not support [inner_hits] in its [collapse]");
        options.finish();
        if (query != null) body.set("query", query);
        SearchRequest request = SearchRequest.parse(Options.of("inner_hits", body));
        if (request.sort().stream().anyMatch(SortKey::isShardDoc)) throw options.error("cannot sort by [_shard_doc]");
        return new InnerRequest(name, body, request);
    }

    public void requireWindowWithin(int limit) {
        long window = (long) request.from() + request.size();
        if (window <= limit) return;
        throw SluiceException.illegalArgument("Inner result window is too large, the inner hit definition's [" + name
                + "]'s from + size must be less than or equal to: [" + limit + "] but was [" + window
                + "]. This limit can be set by changing the [index.max_inner_result_window] index level setting.");
    }

    public static SluiceException namedTwice(String name) {
        return SluiceException.illegalArgument("[inner_hits] already contains an entry for key [" + name + "]");
    }
}
