package io.sluice.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.access.Refusals;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.id.Token;
import io.sluice.indices.IndexResolver;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.search.AnswerAge;
import io.sluice.rest.search.CopyReading;
import io.sluice.rest.search.CopyReads;
import io.sluice.security.Role;
import io.sluice.source.SourceFilter;
import io.sluice.write.Document;
import io.sluice.write.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Get, exists, source and multi-get. The primary answers a realtime one, whatever the {@code preference}, and any copy the others. */
final class GetEndpoints {
    private static final int MAX_DOCS = 10_000;
    private static final int MAX_INLINE_BYTES = 256 << 10;
    /** How often an answer that has grown too old to leave is read again. */
    private static final int MAX_RETRIES = 2;

    private static final List<String> COMMON = List.of(
            "routing",
            "preference",
            "realtime",
            "refresh",
            "token",
            "max_staleness",
            "_source",
            "_source_includes",
            "_source_excludes");

    /** What an answer says besides its documents. */
    private record Notes(@Nullable Token token, @Nullable Long stalenessMillis) {
        DocumentAnswers.Fields after(DocumentAnswers.Fields fields) {
            return out -> {
                int status = fields.writeTo(out);
                if (stalenessMillis != null) out.writeNumberField("staleness_millis", stalenessMillis);
                return status;
            };
        }
    }

    private record Read(Token seen, AnswerAge age) {}

    private final Dispatcher dispatcher;
    private final IndexResolver resolver;
    private final @Nullable CopyReads copies;

    GetEndpoints(Dispatcher dispatcher, IndexResolver resolver, @Nullable CopyReads copies) {
        this.resolver = resolver;
        this.dispatcher = dispatcher;
        this.copies = copies;
    }

    List<Route> routes() {
        return List.of(
                route("get")
                        .on("GET HEAD", "/{index}/_doc/{id}")
                        .params("version", "version_type", "stored_fields")
                        .to(this::get),
                route("get_source")
                        .on("GET HEAD", "/{index}/_source/{id}")
                        .params("version", "version_type")
                        .to(this::source),
                route("mget")
                        .on("GET POST", "/_mget", "/{index}/_mget")
                        .params("stored_fields")
                        .body()
                        .failsByItem()
                        .to(this::multiGet));
    }

    private static Route.Builder route(String name) {
        return Route.named(name, Role.READ).params(COMMON).params("hidden_source");
    }

    private CompletableFuture<RestResponse> get(RestRequest request) {
        GetRequest get = new GetRequest(request);
        return send(
                List.of(get),
                request,
                notes -> DocumentAnswers.single(request.memory(), get, notes.token(), notes.after(get::writeFields)));
    }

    private CompletableFuture<RestResponse> source(RestRequest request) {
        GetRequest get = new GetRequest(request);
        if (!get.effectiveFilter().enabled()) throw SluiceException.invalid("fetching source can not be disabled");
        return send(List.of(get), request, _ -> {
            SluiceException error = get.error();
            if (error != null) throw error;
            Document found = get.found();
            if (found == null)
                return RestResponse.json(
                        404,
                        Errors.body(new SluiceException(
                                404,
                                "resource_not_found_exception",
                                "Document not found [" + get.index + "]/[" + get.id + "]")));
            return RestResponse.json(200, get.shown(Objects.requireNonNull(found.source())));
        });
    }

    private CompletableFuture<RestResponse> multiGet(RestRequest request) {
        List<GetRequest> gets = parse(request);
        return send(
                gets,
                request,
                notes -> DocumentAnswers.object(request.memory(), notes.token(), notes.after(out -> {
                    out.writeArrayFieldStart("docs");
                    for (GetRequest get : gets) writeEntry(out, get);
                    out.writeEndArray();
                    return 200;
                })));
    }

    private static List<GetRequest> parse(RestRequest request) {
        GetRequest defaults = new GetRequest(request);
        List<GetRequest> gets = new ArrayList<>();
        request.json().forEachEntry((key, entries) -> {
            if (!entries.isArray() || !(key.equals("docs") || key.equals("ids"))) {
                throw SluiceException.parsing("unexpected key [" + key + "], expected [docs] or [ids] with an array");
            }
            if (gets.size() + entries.size() > MAX_DOCS)
                throw SluiceException.invalid("a multi-get may name " + MAX_DOCS + " documents");
            for (JsonNode entry : entries) {
                // An entry's error is written twice, the second time as its own root cause.
                request.memory().add(DocumentRequest.MEMORY_BYTES + DocumentRequest.ANSWER_BYTES);
                GetRequest get = new GetRequest(defaults);
                if (key.equals("ids")) get.set("_id", entry);
                else if (entry.isObject()) entry.forEachEntry(get::set);
                else throw SluiceException.illegalArgument("docs array element should include an object");
                if (get.index == null) throw SluiceException.invalid("index is missing for doc " + gets.size());
                if (get.id == null) throw SluiceException.invalid("id is missing for doc " + gets.size());
                gets.add(get);
            }
        });
        if (gets.isEmpty()) throw SluiceException.invalid("no documents to get");
        return gets;
    }

    private static void writeEntry(JsonGenerator out, GetRequest get) throws IOException {
        out.writeStartObject();
        SluiceException error = get.error();
        if (error == null) {
            get.writeFields(out);
        } else {
            out.writeStringField("_index", get.index);
            out.writeStringField("_id", get.id);
            out.writePOJOField("error", DocumentAnswers.errorBody(get, error).get("error"));
        }
        out.writeEndObject();
    }

    private CompletableFuture<RestResponse> send(
            List<GetRequest> gets, RestRequest request, Function<Notes, RestResponse> answer) {
        if (request.flag("hidden_source", false) && !request.user().grants().maySeeHiddenFields())
            throw Refusals.hidden("[hidden_source]");
        for (GetRequest get : gets) get.confineTo(request.user().scope(), resolver.cached());
        // Only copies can answer for an index that follows another region.
        Map<Boolean, List<GetRequest>> byRealtime = gets.stream()
                .collect(Collectors.partitioningBy(
                        get -> gets.getFirst().isRealtime() && (get.index == null || !resolver.isImported(get.index))));
        List<GetRequest> ofPrimaries = Objects.requireNonNull(byRealtime.get(true));
        List<GetRequest> ofCopies = Objects.requireNonNull(byRealtime.get(false));
        if (request.has("max_staleness")) {
            if (!ofPrimaries.isEmpty()) throw SluiceException.illegalArgument("[max_staleness] needs [realtime=false]");
            Formats.requireLevel(Formats.TAGGED_LEVEL, "[max_staleness] on a get");
        }
        // A node of the last release would take the call for a search, so its primaries answer until every node is
        // upgraded.
        if (ofCopies.isEmpty() || copies == null || !Formats.atLevel(Formats.TAGGED_LEVEL))
            return fromPrimaries(gets, request).thenCompose(seen -> render(gets, request, seen, null, answer));
        return (ofPrimaries.isEmpty()
                        ? CompletableFuture.completedFuture(Token.EMPTY)
                        : fromPrimaries(ofPrimaries, request))
                .thenCompose(seen -> fromCopies(
                        copies,
                        ofCopies,
                        request,
                        read -> againIfPromoted(ofCopies, request)
                                .thenCompose(later -> render(
                                        gets,
                                        request,
                                        seen.merge(read.seen()).merge(later),
                                        read.age().stalenessMillis(),
                                        answer)),
                        MAX_RETRIES));
    }

    /** Copies were chosen by a catalog of any age. Their reading has brought a recent one, in which an index may have a primary. */
    private CompletableFuture<Token> againIfPromoted(List<GetRequest> ofCopies, RestRequest request) {
        List<GetRequest> promoted = ofCopies.getFirst().isRealtime() && !request.has("max_staleness")
                ? ofCopies.stream()
                        .filter(get -> get.index != null && !resolver.isImported(get.index))
                        .toList()
                : List.of();
        if (promoted.isEmpty()) return CompletableFuture.completedFuture(Token.EMPTY);
        promoted.forEach(GetRequest::begin);
        return fromPrimaries(promoted, request);
    }

    private CompletableFuture<Token> fromPrimaries(List<GetRequest> gets, RestRequest request) {
        return dispatcher.getAfter(request.token(), gets, request.flag("refresh", false), request.memory());
    }

    private CompletableFuture<RestResponse> fromCopies(
            CopyReads reads,
            List<GetRequest> gets,
            RestRequest request,
            Function<Read, CompletableFuture<RestResponse>> answer,
            int retries) {
        return reads.run(request, reading -> read(gets, request, reading))
                .thenCompose(read -> answer.apply(read)
                        .thenApply(response -> response.withLastCheck(() -> {
                            SluiceException tooOld = read.age().limit().passed();
                            if (tooOld == null) return null;
                            return retries > 0
                                    ? fromCopies(reads, gets, request, answer, retries - 1)
                                    : CompletableFuture.failedFuture(tooOld);
                        })));
    }

    private CompletableFuture<Read> read(List<GetRequest> gets, RestRequest request, CopyReading reading) {
        gets.forEach(GetRequest::begin);
        return dispatcher
                .getFromCopies(request.token(), gets, request.flag("refresh", false), reading)
                .thenApply(seen -> {
                    for (GetRequest get : gets) {
                        if (get.outcome instanceof Outcome.Failed failed && reading.givesWayFor(failed.cause()))
                            throw failed.cause();
                    }
                    return new Read(seen, reading.age());
                });
    }

    private static CompletableFuture<RestResponse> render(
            List<GetRequest> gets,
            RestRequest request,
            Token seen,
            @Nullable Long stalenessMillis,
            Function<Notes, RestResponse> answer) {
        Token presented = request.token();
        return CompletableFuture.supplyAsync(
                () -> {
                    request.memory().spare(2L * gets.size() * DocumentRequest.ANSWER_BYTES);
                    if (request.flag("hidden_source", false)) gets.forEach(get -> get.shownSource = SourceFilter.ALL);
                    long working = 0;
                    for (GetRequest get : gets) working = get.claimWorkingMemory(request.memory(), working);
                    return answer.apply(new Notes(presented == null ? null : presented.merge(seen), stalenessMillis))
                            .withStaleness(stalenessMillis);
                },
                threadFor(gets));
    }

    /** Large sources are not filtered on the network thread that they arrived on. */
    private static Executor threadFor(List<GetRequest> gets) {
        long bytes = 0;
        for (int i = 0; i < gets.size() && bytes <= MAX_INLINE_BYTES; i++)
            bytes += gets.get(i).bytesToRead();
        return bytes <= MAX_INLINE_BYTES ? Runnable::run : ForkJoinPool.commonPool();
    }
}
