package io.sluice.rest.search;

import io.sluice.capacity.Cancellable;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.json.Json;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.search.answer.Answer;
import io.sluice.search.lucene.SearchLimits;
import io.sluice.search.syntax.JsonOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round of an {@code _msearch}, in which each search succeeds or fails alone. If some have grown too old when the response is
 * about to leave, a further round makes those again and keeps the rest.
 */
final class MultiSearch {
    private static final int MAX_AT_ONCE = 16;
    private static final byte[] STATUS_OK = ",\"status\":200}".getBytes(StandardCharsets.UTF_8);

    /** A search, and where this round gets its answer from. */
    private record Item(CompletableFuture<RetriedSearch> search, Supplier<CompletableFuture<Answer>> source) {}

    private final List<Item> items;
    private final int atOnce;
    private final Moment started;
    private final MemoryClaim memory;
    private final List<CompletableFuture<Answer>> answers;
    private final AtomicInteger next = new AtomicInteger();
    private final AtomicLong heldBytes = new AtomicLong();
    private final CompletableFuture<RestResponse> response = new CompletableFuture<>();

    private MultiSearch(List<Item> items, int atOnce, Moment started, MemoryClaim memory) {
        this.memory = memory;
        this.items = items;
        this.atOnce = atOnce;
        this.started = started;
        this.answers = Stream.generate(CompletableFuture<Answer>::new)
                .limit(items.size())
                .toList();
    }

    static CompletableFuture<RestResponse> run(
            RestRequest request, Supplier<List<CompletableFuture<RetriedSearch>>> searches) {
        return run(request, request.integer("max_concurrent_searches", MAX_AT_ONCE), searches);
    }

    /** @param searches parses them, which counts in {@code took} */
    static CompletableFuture<RestResponse> run(
            RestRequest request, int wantedAtOnce, Supplier<List<CompletableFuture<RetriedSearch>>> searches) {
        Moment started = Moment.now(Clock.SYSTEM);
        int atOnce = Math.min(MAX_AT_ONCE, wantedAtOnce);
        if (atOnce < 1) throw SluiceException.illegalArgument("[max_concurrent_searches] must be positive");
        List<Item> items = searches.get().stream()
                .map(search -> new Item(search, () -> Cancellable.then(search, RetriedSearch::answer)))
                .toList();
        return new MultiSearch(items, atOnce, started, request.memory()).run();
    }

    private CompletableFuture<RestResponse> run() {
        for (int i = 0; i < atOnce; i++) work();
        Cancellable.forward(
                CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                        .handle((_, _) -> render()),
                response);
        return response;
    }

    /** Runs one search after another. It loops over those that finish at once, as cached ones do, to keep the stack short. */
    private void work() {
        for (int i = next.getAndIncrement(); i < items.size() && !response.isDone(); i = next.getAndIncrement()) {
            CompletableFuture<Answer> answer = start(items.get(i));
            Cancellable.cancelWhenDone(response, answer);
            Cancellable.forward(answer, answers.get(i));
            if (!answer.isDone()) {
                answer.whenComplete((_, _) -> work());
                return;
            }
        }
    }

    private CompletableFuture<Answer> start(Item item) {
        try {
            return Cancellable.map(item.source().get(), answer -> {
                SearchLimits.ofThisProcess()
                        .requireRoomForAnswer(
                                heldBytes.addAndGet(answer.gathered().sizeBytes()));
                return answer;
            });
        } catch (SluiceException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private RestResponse render() {
        Map<Integer, Answer.AgeLimit> limits = new HashMap<>();
        int[] statuses = new int[answers.size()];
        try {
            JsonOutput out = new JsonOutput(1_024, memory);
            out.json().writeStartObject();
            out.json().writeNumberField("took", started.ageMillis());
            out.json().writeArrayFieldStart("responses");
            for (int i = 0; i < answers.size(); i++) out.raw(render(i, limits, statuses));
            out.json().writeEndArray();
            out.json().writeEndObject();
            return RestResponse.json(200, out.finish())
                    .withItems(statuses)
                    .withLastCheck(() -> replaceOutdated(limits));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] render(int i, Map<Integer, Answer.AgeLimit> limits, int[] statuses) {
        if (response.isDone()) throw new CancellationException();
        try {
            Answer.Rendered rendered = answers.get(i).join().render();
            limits.put(i, rendered.limit());
            // The status takes the place of the closing brace.
            byte[] item = Arrays.copyOf(rendered.body(), rendered.body().length - 1 + STATUS_OK.length);
            System.arraycopy(STATUS_OK, 0, item, rendered.body().length - 1, STATUS_OK.length);
            statuses[i] = 200;
            return item;
        } catch (RuntimeException e) {
            SluiceException error = Errors.explain(e);
            statuses[i] = error.status();
            return Json.toBytes(Errors.body(error));
        }
    }

    private @Nullable CompletableFuture<RestResponse> replaceOutdated(Map<Integer, Answer.AgeLimit> limits) {
        List<Item> again = new ArrayList<>();
        boolean anyOutdated = false;
        for (int i = 0; i < items.size(); i++) {
            CompletableFuture<RetriedSearch> search = items.get(i).search();
            CompletableFuture<Answer> answer = answers.get(i);
            SluiceException tooOld = limits.containsKey(i) ? limits.get(i).passed() : null;
            anyOutdated |= tooOld != null;
            again.add(new Item(
                    search, () -> tooOld == null ? answer : search.join().insteadOf(answer.join(), tooOld)));
        }
        return anyOutdated ? new MultiSearch(again, atOnce, started, memory).run() : null;
    }
}
