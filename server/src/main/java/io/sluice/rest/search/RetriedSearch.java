package io.sluice.rest.search;

import io.sluice.capacity.Cancellable;
import io.sluice.error.SluiceException;
import io.sluice.indices.DeletedIndexRetry;
import io.sluice.rest.RestResponse;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.search.answer.Answer;
import io.sluice.search.answer.SearchInputs;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.TermsLookup;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One search of a client's. It starts again from its index names when events overtake it: an index that they stood for is
 * deleted, or the answer has grown too old when it is about to leave. All its tries share one timeout.
 */
final class RetriedSearch {
    private static final int MAX_RETRIES = 2;

    private final Searches searches;
    private final SearchParameters parameters;
    private final SearchBody body;
    private final Function<ResolvedSearch, CompletableFuture<Answer>> runner;
    private final AtomicInteger retries = new AtomicInteger();
    private @Nullable Supplier<RetriedSearch> stale;

    RetriedSearch(
            Searches searches,
            SearchParameters parameters,
            SearchBody body,
            Function<ResolvedSearch, CompletableFuture<Answer>> runner) {
        this.searches = searches;
        this.parameters = parameters;
        this.body = body;
        this.runner = runner;
    }

    /** For a search that opens and uses no fixed view. An export should not be stale unless it asks to be. */
    RetriedSearch orStale(Supplier<RetriedSearch> sameButStale) {
        stale = sameButStale;
        return this;
    }

    CompletableFuture<RestResponse> respond() {
        return respond((_, json) -> json, _ -> {});
    }

    /**
     * @param content makes the response's body from an answer and its JSON
     * @param discard is given each answer that has grown too old to be sent
     */
    CompletableFuture<RestResponse> respond(BiFunction<Answer, byte[], byte[]> content, Consumer<Answer> discard) {
        return respond(answer(), content, discard);
    }

    private CompletableFuture<RestResponse> respond(
            CompletableFuture<Answer> coming, BiFunction<Answer, byte[], byte[]> content, Consumer<Answer> discard) {
        return Cancellable.map(coming, answer -> {
            Answer.Rendered rendered = answer.render();
            return RestResponse.json(200, content.apply(answer, rendered.body()))
                    .withLastCheck(() -> {
                        SluiceException tooOld = rendered.limit().passed();
                        if (tooOld == null) return null;
                        discard.accept(answer);
                        return respond(insteadOf(answer, tooOld), content, discard);
                    });
        });
    }

    CompletableFuture<Answer> answer() {
        return attempt(Moment.now(Clock.SYSTEM));
    }

    /** Fails for the given reason if there is no try or no time left. */
    CompletableFuture<Answer> insteadOf(Answer outdated, SluiceException why) {
        ResolvedSearch search = outdated.search();
        return takeRetry(search) ? attempt(search.started()) : CompletableFuture.failedFuture(why);
    }

    private CompletableFuture<Answer> attempt(Moment started) {
        Supplier<RetriedSearch> instead = stale;
        if (instead == null) return attemptAsAsked(started);
        // A partial answer would leave the stale shards out, and never be refused.
        if (parameters.allowPartial()) return instead.get().attempt(started);
        return searches.fallback()
                .either(() -> attemptAsAsked(started), () -> instead.get().attempt(started));
    }

    private CompletableFuture<Answer> attemptAsAsked(Moment started) {
        AtomicReference<SearchInputs> inputs = new AtomicReference<>(SearchInputs.NONE);
        CompletableFuture<ResolvedSearch> resolved =
                searches.resolve(parameters, body, started, read -> inputs.accumulateAndGet(read, SearchInputs::and));
        return Cancellable.then(
                inTime(resolved, started, () -> withoutTerms(started)),
                search -> Cancellable.recover(
                        Cancellable.map(run(search), answer -> answer.restingOn(Objects.requireNonNull(inputs.get()))),
                        failure -> lostAnIndex(failure) ? lookAgain(search) : CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Answer> run(ResolvedSearch search) {
        CompletableFuture<Answer> answer = runner.apply(search);
        searches.refreshes().hastenFor(search, answer);
        return answer;
    }

    /** Only the names can tell whether a 404 is due, since an alias may lead to another index by now. */
    private CompletableFuture<Answer> lookAgain(ResolvedSearch search) {
        if (search.allowPartial() && !search.timeLeft().isPositive()) return runner.apply(search.outOfTime());
        if (!takeRetry(search))
            return CompletableFuture.failedFuture(new SluiceException(
                    503,
                    "search_phase_execution_exception",
                    "an index was deleted under the search, which had no try or no time left to start again"));
        // Another node may have been the first to hear of it.
        CompletableFuture<Boolean> learnt = inTime(
                searches.resolver().latest().thenApply(_ -> true),
                search.started(),
                () -> CompletableFuture.completedFuture(false));
        return Cancellable.then(
                learnt,
                inTime -> inTime
                        ? attempt(search.started())
                        : search.allowPartial() ? runner.apply(search.outOfTime()) : timeExceeded());
    }

    /** The gatherer keeps the timeout only once the shards are known. */
    private <T> CompletableFuture<T> inTime(
            CompletableFuture<T> lookUp, Moment started, Supplier<CompletableFuture<T>> ifLate) {
        if (lookUp.isDone()) return lookUp;
        return Cancellable.recover(
                lookUp.orTimeout(timeoutMillis() - started.ageMillis(), TimeUnit.MILLISECONDS),
                failure ->
                        failure instanceof TimeoutException ? ifLate.get() : CompletableFuture.failedFuture(failure));
    }

    /** A partial answer names the shards that it lacks. With no time left none is asked, so the terms are not missed. */
    private CompletableFuture<ResolvedSearch> withoutTerms(Moment started) {
        if (!parameters.allowPartial() || body.lookups().isEmpty()) return timeExceeded();
        CompletableFuture<ResolvedSearch> search =
                searches.resolve(parameters, TermsLookup.inline(body, _ -> Optional.empty()), started, _ -> {});
        return search.isDone() ? search.thenApply(ResolvedSearch::outOfTime) : timeExceeded();
    }

    private <T> CompletableFuture<T> timeExceeded() {
        return CompletableFuture.failedFuture(new SluiceException(
                503,
                "search_phase_execution_exception",
                "Time exceeded: finding its indices, point in time or terms took the search past " + timeoutMillis()
                        + " ms"));
    }

    private long timeoutMillis() {
        return parameters.timeout(body.request()).toMillis();
    }

    /** A point in time stands for the same indices for good. */
    private boolean lostAnIndex(Throwable failure) {
        return DeletedIndexRetry.lostAnIndex(failure) && body.request().pointInTime() == null;
    }

    private boolean takeRetry(ResolvedSearch search) {
        return search.timeLeft().isPositive() && retries.getAndIncrement() < MAX_RETRIES;
    }
}
