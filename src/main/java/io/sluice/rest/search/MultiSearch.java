package io.sluice.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.common.Cancellable;
import io.sluice.common.Json;
import io.sluice.common.SluiceException;
import io.sluice.rest.Errors;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.search.answer.Answer;
import io.sluice.search.lucene.MemoryShares;
import io.sluice.search.request.SearchBody;
import io.sluice.search.syntax.JsonOutput;
import io.sluice.search.syntax.Options;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One {@code _msearch}. A malformed line fails the request, and after that each search succeeds or fails alone. */
final class MultiSearch {
    private static final int MAX_SEARCHES = 1_000;
    private static final int MAX_AT_ONCE = 16;
    private static final byte[] STATUS_OK = ",\"status\":200}".getBytes(StandardCharsets.UTF_8);

    private record Item(SearchParameters parameters, SearchBody body) {}

    private final Searches searches;
    private final RestRequest request;
    private final Moment started = Moment.now(Clock.SYSTEM);
    private final AtomicLong heldBytes = new AtomicLong();
    private final CompletableFuture<RestResponse> response = new CompletableFuture<>();

    MultiSearch(Searches searches, RestRequest request) {
        this.searches = searches;
        this.request = request;
    }

    CompletableFuture<RestResponse> run() {
        int atOnce = Math.min(MAX_AT_ONCE, request.integer("max_concurrent_searches", MAX_AT_ONCE));
        if (atOnce < 1) throw SluiceException.illegalArgument("[max_concurrent_searches] must be positive");
        List<Item> items = parse();
        List<CompletableFuture<Answer>> answers = Stream.generate(CompletableFuture<Answer>::new)
                .limit(items.size())
                .toList();
        AtomicInteger next = new AtomicInteger();
        for (int i = 0; i < atOnce; i++) work(items, answers, next);
        Cancellable.forward(
                CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                        .handle((_, _) -> render(answers)),
                response);
        return response;
    }

    /** Runs one search after another. It loops over those that finish at once, as cached ones do, to keep the stack short. */
    private void work(List<Item> items, List<CompletableFuture<Answer>> answers, AtomicInteger next) {
        for (int i = next.getAndIncrement(); i < items.size() && !response.isDone(); i = next.getAndIncrement()) {
            CompletableFuture<Answer> answer = start(items.get(i));
            Cancellable.cancelWhenDone(response, answer);
            Cancellable.forward(answer, answers.get(i));
            if (!answer.isDone()) {
                answer.whenComplete((_, _) -> work(items, answers, next));
                return;
            }
        }
    }

    private CompletableFuture<Answer> start(Item item) {
        try {
            return Cancellable.map(searches.answer(item.parameters(), item.body(), false), answer -> {
                MemoryShares.ofThisProcess()
                        .requireRoomForAnswer(
                                heldBytes.addAndGet(answer.gathered().sizeBytes()));
                return answer;
            });
        } catch (SluiceException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private List<Item> parse() {
        SearchBody.requireSmall(request.requiredBody());
        Deque<String> lines = new String(request.body(), StandardCharsets.UTF_8)
                .lines()
                .collect(Collectors.toCollection(ArrayDeque::new));
        List<Item> items = new ArrayList<>();
        while (!lines.isEmpty()) {
            String header = lines.remove();
            while (!lines.isEmpty() && lines.element().isBlank()) lines.remove();
            // A blank line is an empty header only before a body; before another header it is just a blank line.
            if (header.isBlank() && (lines.isEmpty() || isHeader(lines))) continue;
            if (lines.isEmpty())
                throw SluiceException.illegalArgument("the last header of the msearch has no body after it");
            if (items.size() == MAX_SEARCHES)
                throw SluiceException.illegalArgument("an msearch may hold at most " + MAX_SEARCHES + " searches");
            SearchParameters parameters = new SearchParameters(new RestRequest(
                    request.method(), withHeader(header), lines.remove().getBytes(StandardCharsets.UTF_8)));
            SearchBody body = searches.body(parameters, false);
            parameters.style(body.request(), false);
            items.add(new Item(parameters, body));
        }
        if (items.isEmpty()) throw SluiceException.invalid("no requests added");
        return items;
    }

    /** Whether the next line is a header. An empty object may be either, and is one if the lines then pair up. */
    private static boolean isHeader(Deque<String> lines) {
        JsonNode next = Json.parse(lines.element().getBytes(StandardCharsets.UTF_8));
        if (next.isEmpty())
            return lines.stream().filter(line -> !line.isBlank()).count() % 2 == 0;
        return next.propertyStream().map(Map.Entry::getKey).anyMatch(key -> !key.equals("timeout") && isHeaderKey(key));
    }

    private static boolean isHeaderKey(String key) {
        return key.equals("index") || SearchParameters.PER_SEARCH.contains(key);
    }

    private Map<String, String> withHeader(String line) {
        Map<String, String> parameters = new HashMap<>(request.params());
        if (line.isBlank()) return parameters;
        JsonNode header = Json.parse(line.getBytes(StandardCharsets.UTF_8));
        if (!header.isObject()) throw SluiceException.parsing("an msearch header must be a JSON object");
        header.forEachEntry((key, value) -> {
            if (!isHeaderKey(key) || Options.oneOrMany(value).stream().anyMatch(JsonNode::isContainerNode)) {
                throw SluiceException.illegalArgument(
                        "key [" + key + "] is not supported in the metadata section, or its value is not");
            }
            if (!value.isNull())
                parameters.put(
                        key,
                        Options.oneOrMany(value).stream().map(JsonNode::asText).collect(Collectors.joining(",")));
        });
        return parameters;
    }

    /** All are rendered at the end, so that one that grew too old while it waited for the others fails alone. */
    private RestResponse render(List<CompletableFuture<Answer>> answers) {
        List<Runnable> lastChecks = new ArrayList<>();
        try {
            JsonOutput out = new JsonOutput(1_024);
            out.json().writeStartObject();
            out.json().writeNumberField("took", started.ageMillis());
            out.json().writeArrayFieldStart("responses");
            for (CompletableFuture<Answer> answer : answers) out.raw(render(answer, lastChecks));
            out.json().writeEndArray();
            out.json().writeEndObject();
            return RestResponse.json(200, out.finish()).withLastCheck(() -> lastChecks.forEach(Runnable::run));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] render(CompletableFuture<Answer> answer, List<Runnable> lastChecks) {
        if (response.isDone()) throw new CancellationException();
        try {
            Answer.Rendered rendered = answer.join().render();
            lastChecks.add(rendered.lastCheck());
            // The status takes the place of the closing brace.
            byte[] item = Arrays.copyOf(rendered.body(), rendered.body().length - 1 + STATUS_OK.length);
            System.arraycopy(STATUS_OK, 0, item, rendered.body().length - 1, STATUS_OK.length);
            return item;
        } catch (RuntimeException e) {
            return Json.toBytes(Errors.body(Errors.explain(e)));
        }
    }
}
