package io.sluice.search.answer;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sluice.binary.Decoder;
import io.sluice.error.SluiceException;
import io.sluice.id.Token;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.runtime.SafetyTimes;
import io.sluice.search.aggregation.Output;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.gather.Gathered;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.hit.Hit;
import io.sluice.search.lucene.SearchLimits;
import io.sluice.search.message.ShardRef;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.syntax.InnerTotals;
import io.sluice.search.syntax.JsonOutput;
import io.sluice.shard.Freshness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A finished search, ready to be written.
 *
 * @param schemas those of the indices searched, which say how to show bucket keys
 * @param catalog how old the list of indices and aliases is that the search went by
 * @param catalogVersion at least that of the list, which covers the token that was presented
 * @param scrollId null unless this is a page of a scroll
 */
public record Answer(
        ResolvedSearch search,
        Gathered gathered,
        AnswerStyle style,
        List<Schema> schemas,
        Freshness catalog,
        long catalogVersion,
        SearchInputs inputs,
        @Nullable String scrollId) {
    /** {@code staleness_millis} allows this long for the answer to leave. */
    private static final long LEAVING_MILLIS = 1_000;

    public record Rendered(byte[] body, AgeLimit limit) {}

    /** How old a rendered answer may grow. */
    public interface AgeLimit {
        /** A 503 if it is now too old to be sent, or null. Ask just before the bytes leave. */
        @Nullable
        SluiceException passed();
    }

    /** The total is that of the scroll's first page. */
    public Answer asScrollPage(String id, long total) {
        return new Answer(search, gathered.withTotal(total), style, schemas, catalog, catalogVersion, inputs, id);
    }

    public Answer withMissing(List<Gathered.Missing> missing) {
        return new Answer(
                search, gathered.withMissing(missing), style, schemas, catalog, catalogVersion, inputs, scrollId);
    }

    public Answer restingOn(SearchInputs read) {
        return new Answer(search, gathered, style, schemas, catalog, catalogVersion, read, scrollId);
    }

    /** For the search that this one was made for. */
    public SearchInputs asPremises() {
        return new SearchInputs(this::oldestMillis, seen());
    }

    /** How old it may be when it leaves, if it is rendered now. */
    public long ageLimitMillis() {
        return style.staleness()
                ? Math.min(search.task().maxAgeMillis(), oldestMillis() + LEAVING_MILLIS)
                : search.task().maxAgeMillis();
    }

    public Rendered render() {
        long limitMillis = ageLimitMillis();
        try {
            return new Rendered(write(limitMillis), () -> tooOld(limitMillis));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long oldestMillis() {
        return gathered.sources().stream()
                .mapToLong(Gathered.Source::ageMillis)
                .reduce(inputs.oldest().ageMillis(), Math::max);
    }

    /** As {@link AgeLimit#passed}. */
    public @Nullable SluiceException tooOld(long limitMillis) {
        SluiceException oldCopy = gathered.tooOld(limitMillis);
        if (oldCopy != null) return oldCopy;
        if (style.staleness() && inputs.oldest().ageMillis() > limitMillis)
            return new SluiceException(
                    503,
                    "search_phase_execution_exception",
                    "the catalog of indices, or a document that the query names, grew older than " + limitMillis
                            + " ms while the answer was on its way");
        long ageMillis = catalog.ageMillis();
        if (ageMillis <= Math.max(SafetyTimes.CATALOG_MAX_AGE, search.task().maxAgeMillis())) return null;
        return new SluiceException(
                503,
                "cluster_block_exception",
                "this node last read the catalog of indices " + ageMillis / 1000
                        + " s ago, so an alias may have moved");
    }

    private byte[] write(long limitMillis) throws IOException {
        SearchRequest request = search.task().body().request();
        JsonOutput out = new JsonOutput(gathered.sizeBytes() + 512, search.memory());
        JsonGenerator json = out.json();
        json.writeStartObject();
        if (scrollId != null) json.writeStringField("_scroll_id", scrollId);
        if (request.pointInTime() != null)
            json.writeStringField("pit_id", request.pointInTime().id());
        if (style.countOnly()) json.writeNumberField("count", gathered.total());
        else json.writeNumberField("took", search.started().ageMillis());
        if (!style.countOnly() || gathered.timedOut()) json.writeBooleanField("timed_out", gathered.timedOut());
        writeShards(json);
        if (!style.countOnly()) writeHits(request, out);
        if (!gathered.aggregations().isEmpty()) {
            List<Decoder> parts =
                    gathered.aggregations().stream().map(Decoder::new).toList();
            request.refinements()
                    .suggesters()
                    .render(parts, style.typedKeys(), style.totalAsInt(), search.memory()::add, json);
            if (!search.task().body().aggregations().isEmpty()) writeAggregations(parts, json);
        }
        if (search.task().body().profiled())
            json.writeObjectField("profile", Profiles.of(search.task().body(), gathered.sources()));
        if (style.checkpoints()) writeCheckpoints(json);
        if (style.staleness()) json.writeNumberField("staleness_millis", limitMillis);
        if (style.token() != null)
            json.writeStringField(
                    "token",
                    style.token().merge(seen()).coveredBy(catalogVersion).toString());
        json.writeEndObject();
        return out.finish();
    }

    private void writeShards(JsonGenerator json) throws IOException {
        json.writeObjectFieldStart("_shards");
        json.writeNumberField(
                "total", gathered.sources().size() + gathered.missing().size());
        json.writeNumberField("successful", gathered.sources().size());
        json.writeNumberField("skipped", 0);
        json.writeNumberField("failed", gathered.missing().size());
        if (!gathered.missing().isEmpty()) {
            json.writeArrayFieldStart("failures");
            for (Gathered.Missing missing : gathered.missing()) {
                startShard(missing.shard(), json);
                json.writeObjectField(
                        "reason",
                        Json.object()
                                .put("type", missing.failure().type())
                                .put("reason", missing.failure().reason()));
                json.writeEndObject();
            }
            json.writeEndArray();
        }
        json.writeEndObject();
    }

    private static void startShard(ShardRef shard, JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeStringField("index", shard.index().name());
        json.writeNumberField("shard", shard.number());
    }

    private void writeHits(SearchRequest request, JsonOutput out) throws IOException {
        JsonGenerator json = out.json();
        int limit = request.countLimit();
        json.writeObjectFieldStart("hits");
        if (style.totalAsInt()) {
            json.writeNumberField("total", limit == SearchRequest.COUNT_NONE ? -1 : gathered.total());
        } else if (limit != SearchRequest.COUNT_NONE) {
            boolean exact = limit == SearchRequest.COUNT_ALL || gathered.total() <= limit;
            json.writeObjectFieldStart("total");
            json.writeNumberField("value", exact ? gathered.total() : limit);
            json.writeStringField("relation", exact ? "eq" : "gte");
            json.writeEndObject();
        }
        out.score("max_score", gathered.maxScore());
        json.writeArrayFieldStart("hits");
        for (Hit hit : gathered.page()) out.raw(InnerTotals.shown(hit.json(), style.totalAsInt()));
        json.writeEndArray();
        json.writeEndObject();
    }

    private void writeAggregations(List<Decoder> parts, JsonGenerator json) throws IOException {
        TallyBucket root = search.task()
                .body()
                .aggregations()
                .newBucket(new Workspace(SearchLimits.ofThisProcess().oneSearch(), search.memory()::add));
        for (Decoder part : parts) root.add(part);
        json.writeObjectFieldStart("aggregations");
        root.renderChildren(new Output(
                        json,
                        schemas,
                        style.typedKeys(),
                        style.totalAsInt(),
                        search.task().nowMillis())
                .without(List.copyOf(gathered.unmappedByIndex().values())));
        json.writeEndObject();
    }

    private void writeCheckpoints(JsonGenerator json) throws IOException {
        json.writeArrayFieldStart("checkpoints");
        for (Gathered.Source source : gathered.sources()) {
            startShard(source.shard(), json);
            json.writeStringField("node", source.node());
            json.writeNumberField("term", source.served().checkpoint().term());
            json.writeNumberField("number", source.served().checkpoint().number());
            json.writeNumberField("max_seq_no", source.served().maxSeqNo());
            if (source.shard().pin() == null) json.writeNumberField("age_millis", source.ageMillis());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private Token seen() {
        return Token.of(gathered.sources().stream()
                        .collect(Collectors.toMap(
                                source -> source.shard().id(),
                                source -> source.served().maxSeqNo())))
                .merge(inputs.seen());
    }
}
