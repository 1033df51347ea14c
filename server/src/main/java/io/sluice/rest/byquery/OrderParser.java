package io.sluice.rest.byquery;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Grants;
import io.sluice.access.IndexPrivilege;
import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.NewerQueries;
import io.sluice.catalog.StoredScripts;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.job.byquery.MatchSource;
import io.sluice.job.byquery.QueryOrder;
import io.sluice.job.byquery.QueryOrder.Verb;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.json.JsonSize;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.search.BodyParameters;
import io.sluice.script.Purpose;
import io.sluice.script.Script;
import io.sluice.source.SourceFilter;
import io.sluice.write.Checks;
import io.sluice.write.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the three requests. */
final class OrderParser {
    /** From {@code slices} on, they say how OpenSearch would go about it, and change nothing that is written. */
    static final List<String> PARAMS = List.of(
            "max_docs",
            "refresh",
            "wait_for_completion",
            "requests_per_second",
            "timeout",
            "slices",
            "scroll",
            "wait_for_active_shards");

    /** Those that a reindex lacks. */
    static final List<String> BY_QUERY_PARAMS = Stream.of(
                    List.of("routing", "conflicts", "scroll_size", "request_cache"),
                    IndexParams.NAMES,
                    BodyParameters.QUERY_STRING)
            .flatMap(List::stream)
            .toList();

    private static final int DEFAULT_BATCH = 1_000;

    private final RestRequest request;
    private final Catalog catalog;
    private final long startMillis;

    OrderParser(RestRequest request, Catalog catalog, long startMillis) {
        this.startMillis = startMillis;
        this.request = request;
        this.catalog = catalog;
    }

    QueryOrder parse(Verb verb) {
        request.memory().add(JsonSize.of(request.body()).treeBytes());
        if (!request.param("slices", "auto").matches("auto|0*[1-9]\\d{0,8}"))
            throw SluiceException.illegalArgument(
                    "[slices] must be a positive integer or the string \"auto\", but was [" + request.param("slices")
                            + "]");
        var _ = request.duration("scroll", Duration.ZERO);
        var _ = request.flag("request_cache", false);
        if (!request.param("wait_for_active_shards", "all").equals("all")) request.integer("wait_for_active_shards", 1);
        return verb == Verb.REINDEX ? reindex() : inPlace(verb);
    }

    private QueryOrder inPlace(Verb verb) {
        ObjectNode json = request.json();
        BodyParameters.addSoleQueryString(request, json);
        JsonOptions body = new JsonOptions(json, "[_" + verb.label + "]", SluiceException::parsing);
        // The high-level Java client sends the search that OpenSearch would run, whose size is only that of a page.
        // In a deletion it adds _source, so there a size that comes alone is refused: its author may mean max_docs.
        JsonNode fields = body.get("_source");
        if (verb == Verb.UPDATE && fields != null && !fields.asText().equals("true"))
            throw SluiceException.illegalArgument(
                    "an update by query reads and writes whole documents, so it takes no [_source]");
        String size = fields != null || verb == Verb.UPDATE ? body.text("size") : null;
        long batch = agreed("scroll_size", "size", size, RestRequest::parseNumber, (long) DEFAULT_BATCH);
        JsonNode query = body.get("query");
        QueryOrder order = order(
                verb,
                body,
                IndexParams.withOptions(IndexParams.explicit(request), request),
                query,
                Math.clamp(batch, 0, Integer.MAX_VALUE),
                null);
        if (query == null && verb == Verb.DELETE) throw SluiceException.invalid("query is missing");
        return order;
    }

    private QueryOrder reindex() {
        var _ = request.requiredBody();
        ObjectNode json = request.json();
        // Its older name.
        if (json.has("size") && !json.has("max_docs")) json.set("max_docs", json.remove("size"));
        JsonOptions body = options(json, "reindex");
        JsonOptions source = options(body.get("source"), "source");
        JsonOptions dest = options(body.get("dest"), "dest");
        List<String> indices = source.texts("index").stream()
                .flatMap(names -> Stream.of(names.split(",", -1)))
                .filter(name -> !name.isEmpty())
                .toList();
        JsonNode query = source.get("query");
        JsonNode fields = source.get("_source");
        int batch = source.integer("size", DEFAULT_BATCH, 1, Integer.MAX_VALUE);
        source.finish();
        if (indices.isEmpty())
            throw SluiceException.invalid("use _all if you really want to copy from all existing indexes");
        SourceFilter filter = fields == null ? SourceFilter.ALL : SourceFilter.fromJson(fields);
        if (!filter.enabled()) throw SluiceException.invalid("_source:false is not supported in this context");
        IndexExpression from = IndexExpression.of(indices, request.user().scope());
        requireHiddenFieldsSeen(from);
        QueryOrder.Copy copy = copy(dest, filter);
        QueryOrder order = order(Verb.REINDEX, body, from, query, batch, copy);
        // A stored order has no room for it below that level, so a resumed job would let its script name any index.
        if (copy.requiresAlias() && order.script() != null)
            Formats.requireLevel(Formats.TAGGED_LEVEL, "[require_alias] beside a script");
        return order;
    }

    /** A copy has the fields that its source hides from those who may only read it. */
    private void requireHiddenFieldsSeen(IndexExpression from) {
        Grants grants = request.user().grants();
        if (grants.maySeeHiddenFields()) return;
        for (IndexMetadata index : from.indices(catalog)) {
            if (index.mappings().has("_source"))
                grants.scope(IndexPrivilege.WRITE).require(index.name());
        }
    }

    private QueryOrder.Copy copy(JsonOptions dest, SourceFilter fields) {
        String index = dest.text("index", "");
        String opType = dest.text("op_type", "index");
        String routing = dest.text("routing", "keep");
        String versions = Checks.versionType(dest.text("version_type", "internal"));
        dest.finish();
        if (index.isEmpty()) throw SluiceException.invalid("index must be specified");
        if (!opType.equals("index") && !opType.equals("create"))
            throw SluiceException.illegalArgument("opType must be 'create' or 'index', found: [" + opType + "]");
        if (!routing.equals("keep") && !routing.equals("discard") && !routing.startsWith("="))
            throw SluiceException.invalid("routing must be unset, [keep], [discard] or [=<some new value>]");
        if (opType.equals("create") && !versions.equals("internal"))
            throw SluiceException.invalid("create operations only support internal versioning. use index instead");
        WriteCondition.Kind condition = switch (versions) {
            case "external" -> WriteCondition.Kind.EXTERNAL;
            case "external_gte" -> WriteCondition.Kind.EXTERNAL_GTE;
            default -> opType.equals("create") ? WriteCondition.Kind.ABSENT : WriteCondition.Kind.NONE;
        };
        var copy = new QueryOrder.Copy(
                index,
                condition,
                routing,
                fields.includes(),
                fields.excludes(),
                request.flag("require_alias", false),
                request.user().grants().scope(IndexPrivilege.WRITE).unlessAll());
        copy.requireAllowed(index, catalog);
        return copy;
    }

    private static JsonOptions options(@Nullable JsonNode json, String name) {
        return new JsonOptions(
                json == null ? Json.object() : json,
                "[" + name + "]",
                reason -> new SluiceException(400, "x_content_parse_exception", reason));
    }

    private QueryOrder order(
            Verb verb,
            JsonOptions body,
            IndexExpression indices,
            @Nullable JsonNode query,
            int batch,
            QueryOrder.@Nullable Copy copy) {
        String onConflict = agreed("conflicts", "conflicts", body.text("conflicts"), (_, text) -> text, "abort");
        long maxDocs = agreed("max_docs", "max_docs", body.text("max_docs"), RestRequest::parseNumber, Long.MAX_VALUE);
        JsonNode script = verb == Verb.DELETE ? null : body.get("script");
        body.finish();
        if (!onConflict.equals("abort") && !onConflict.equals("proceed"))
            throw SluiceException.illegalArgument(
                    "conflicts may only be \"proceed\" or \"abort\" but was [" + onConflict + "]");
        if (maxDocs < 1) throw SluiceException.illegalArgument("[max_docs] must be at least 1");
        if (batch < 1) throw SluiceException.illegalArgument("[scroll_size] must be at least 1");
        // Any node may come to run the job.
        if (query != null && !Formats.atLevel(Formats.TAGGED_LEVEL))
            NewerQueries.on(indices.indices(catalog).stream().map(IndexMetadata::mappings))
                    .requireLevel(query);
        return new QueryOrder(
                verb,
                indices,
                request.routingKeys(),
                query == null ? "{\"match_all\":{}}" : MatchSource.text(query),
                script == null ? null : compiled(script),
                maxDocs,
                onConflict.equals("proceed"),
                request.flag("refresh", false),
                batch,
                startMillis,
                ThreadLocalRandom.current().nextLong(),
                copy);
    }

    /** An option that the URL and the body may both give. Neither can be obeyed if they differ, so that gets a 400. */
    private <T> T agreed(
            String parameter, String field, @Nullable String inBody, BiFunction<String, String, T> parser, T fallback) {
        T ofBody = inBody == null ? fallback : parser.apply(field, inBody);
        if (!request.has(parameter)) return ofBody;
        T ofUrl = parser.apply(parameter, request.required(parameter));
        if (inBody == null || ofUrl.equals(ofBody)) return ofUrl;
        throw SluiceException.illegalArgument("[" + parameter + "] is set to two different values: [" + ofUrl
                + "] in the URL, and [" + ofBody + "] by [" + field + "] in the body");
    }

    private Script compiled(JsonNode json) {
        Script script = Script.parse(
                json,
                id -> Optional.ofNullable(catalog.scripts().source(id)).orElseThrow(() -> StoredScripts.missing(id)));
        var _ = script.compile(Purpose.WRITE);
        return script;
    }
}
