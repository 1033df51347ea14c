package io.sluice.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sluice.access.IndexPrivilege;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.id.Token;
import io.sluice.indices.IndexResolver;
import io.sluice.json.RawJson;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.document.WriteRequest.Verb;
import io.sluice.security.Role;
import io.sluice.security.User;
import io.sluice.source.SourceFilter;
import io.sluice.write.route.HoldLimit;
import io.sluice.write.route.WriteRouter;
import io.sluice.write.route.WriteRouter.Refresh;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Index, create, update, delete and bulk. */
final class WriteEndpoints {
    private static final List<String> COMMON =
            List.of("routing", "refresh", "timeout", "wait_for_active_shards", "token");
    private static final List<String> CONDITIONS = List.of("version", "version_type", "if_seq_no", "if_primary_term");
    private static final List<String> SOURCE = List.of("_source", "_source_includes", "_source_excludes");

    private final Dispatcher dispatcher;
    private final IndexResolver resolver;

    WriteEndpoints(Dispatcher dispatcher, IndexResolver resolver) {
        this.resolver = resolver;
        this.dispatcher = dispatcher;
    }

    List<Route> routes() {
        return List.of(
                route("bulk")
                        .on("POST PUT", "/_bulk", "/{index}/_bulk")
                        .params(SOURCE)
                        .params("pipeline", "require_alias")
                        .body()
                        .failsByItem()
                        .to(this::bulk),
                indexing("index")
                        .on("PUT POST", "/{index}/_doc/{id}")
                        .on("POST", "/{index}/_doc")
                        .to(request -> single(Verb.INDEX, request)),
                indexing("create").on("PUT POST", "/{index}/_create/{id}").to(request -> single(Verb.CREATE, request)),
                route("update")
                        .on("POST", "/{index}/_update/{id}")
                        .params(CONDITIONS)
                        .params(SOURCE)
                        .params("retry_on_conflict", "require_alias", "doc_as_upsert", "detect_noop")
                        .body()
                        .to(request -> single(Verb.UPDATE, request)),
                route("delete")
                        .on("DELETE", "/{index}/_doc/{id}")
                        .params(CONDITIONS)
                        .to(request -> single(Verb.DELETE, request)));
    }

    private static Route.Builder route(String name) {
        return Route.named(name, Role.WRITE).params(COMMON);
    }

    private static Route.Builder indexing(String name) {
        return route(name)
                .params(CONDITIONS)
                .params("op_type", "pipeline", "require_alias")
                .body();
    }

    private CompletableFuture<RestResponse> single(Verb verb, RestRequest request) {
        WriteRequest write = fromUrl(verb, request, request.sourceFilter());
        write.id = request.param("id");
        write.docAsUpsert = request.flag("doc_as_upsert", false);
        write.detectNoop = request.flag("detect_noop", true);
        write.finish(RawJson.of(verb == Verb.INDEX || verb == Verb.CREATE ? request.requiredBody() : request.body()));
        boolean forced = refresh(request) == Refresh.NOW;
        List<WriteRequest> writes = List.of(write);
        confine(writes, request.user());
        return send(writes, request, token -> {
            Repeats.guardAlone(write);
            return DocumentAnswers.single(request.memory(), write, token, out -> write.writeFields(out, forced));
        });
    }

    private CompletableFuture<RestResponse> bulk(RestRequest request) {
        long startNanos = System.nanoTime();
        SourceFilter filter = request.sourceFilter();
        BulkClaim claim = new BulkClaim(request.memory());
        List<WriteRequest> writes = BulkParser.parse(request.requiredBody(), verb -> {
            claim.addItem();
            return fromUrl(verb, request, filter);
        });
        confine(writes, request.user());
        MassDeletion deletion = MassDeletion.among(writes, request.audit());
        boolean forced = refresh(request) == Refresh.NOW;
        return send(writes, request, token -> {
            BulkOrder.guardOvertaken(writes);
            if (deletion != null) deletion.onOutcomes();
            return bulkAnswer(writes, forced, startNanos, token, request.memory());
        });
    }

    /** Fails each write that its sender may not make. */
    private void confine(List<WriteRequest> writes, User user) {
        if (user.role() != null) return;
        Scope readable = user.grants().scope(IndexPrivilege.READ);
        Scope reading = user.scope().and(readable);
        Catalog catalog = resolver.cached();
        for (WriteRequest write : writes) {
            write.readable = readable;
            try {
                if (write.outcome == null) write.confineTo(write.reads() ? reading : user.scope(), catalog);
            } catch (SluiceException refusal) {
                write.fail(refusal);
            }
        }
    }

    private static RestResponse bulkAnswer(
            List<WriteRequest> writes,
            boolean forcedRefresh,
            long startNanos,
            @Nullable Token token,
            MemoryClaim memory) {
        long tookMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        SluiceException ofWhole = Repeats.failureOfWhole(writes);
        DocumentAnswers.Fields fields = out -> {
            if (ofWhole != null) {
                out.writePOJOField("error", Errors.body(ofWhole).get("error"));
                out.writeNumberField("status", ofWhole.status());
            }
            out.writeNumberField("took", tookMillis);
            out.writeBooleanField("errors", writes.stream().anyMatch(write -> write.error() != null));
            out.writeArrayFieldStart("items");
            for (WriteRequest write : writes) writeItem(out, write, forcedRefresh);
            out.writeEndArray();
            return ofWhole == null ? 200 : ofWhole.status();
        };
        RestResponse answer = BulkClaim.coversAnswerTwice(writes.size())
                ? DocumentAnswers.object(memory, token, fields)
                : DocumentAnswers.measuredObject(memory, token, fields);
        return answer.withItems(writes.stream()
                .map(WriteRequest::error)
                .mapToInt(error -> error == null ? 200 : error.status())
                .toArray());
    }

    private static void writeItem(JsonGenerator out, WriteRequest write, boolean forcedRefresh) throws IOException {
        out.writeStartObject();
        out.writeObjectFieldStart(write.verb().label);
        SluiceException error = write.error();
        if (error == null) {
            out.writeNumberField("status", write.writeFields(out, forcedRefresh));
        } else {
            out.writeStringField("_index", Objects.requireNonNullElse(write.index, ""));
            out.writeStringField("_id", write.id);
            out.writeNumberField("status", error.status());
            out.writePOJOField("error", write.locate(Errors.cause(error)));
        }
        out.writeEndObject();
        out.writeEndObject();
    }

    private CompletableFuture<RestResponse> send(
            List<WriteRequest> writes, RestRequest request, Function<@Nullable Token, RestResponse> answer) {
        // A write is in the remote log before it is acknowledged, however many copies are active.
        if (!request.param("wait_for_active_shards", "all").equals("all")) request.integer("wait_for_active_shards", 1);
        Token presented = request.token();
        HoldLimit hold = new HoldLimit(
                request.duration("timeout", WriteRouter.MAX_WAIT),
                request.arrival().deadline(),
                request.arrival().lastCall());
        Runnable guard = Repeats.areHarmless(writes) ? () -> {} : request.arrival()::forbidRepeating;
        // It may be saved long before it is answered.
        if (refresh(request) != Refresh.NO) guard.run();
        return dispatcher
                .write(writes, refresh(request), hold, request.memory(), guard)
                .thenApply(token -> {
                    request.memory().spare(BulkClaim.answerBytes(writes.size()));
                    try {
                        return answer.apply(presented == null ? null : presented.merge(token));
                    } catch (SluiceException e) {
                        throw Repeats.unanswered(writes, e);
                    }
                });
    }

    private static WriteRequest fromUrl(Verb verb, RestRequest request, @Nullable SourceFilter filter) {
        WriteRequest write = new WriteRequest(verb, request.memory());
        write.index = request.param("index");
        write.sourceFilter = filter;
        request.params().forEach(write::set);
        return write;
    }

    private static Refresh refresh(RestRequest request) {
        return switch (request.param("refresh", "false")) {
            case "false" -> Refresh.NO;
            case "wait_for" -> Refresh.WAIT_FOR;
            case "", "true" -> Refresh.NOW;
            default ->
                throw SluiceException.illegalArgument("Unknown value for refresh: [" + request.param("refresh") + "].");
        };
    }
}
