package io.sluice.search.view;

import io.sluice.access.Scope;
import io.sluice.capacity.Cancellable;
import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.search.answer.Answer;
import io.sluice.search.answer.AnswerStyle;
import io.sluice.search.answer.Answers;
import io.sluice.search.gather.Gathered;
import io.sluice.search.gather.Preference;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.hit.Hit;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A fixed view at its home. Any thread may call it. */
final class OpenView {
    final FixedViews.Kind kind;

    final List<ShardRef> shards;
    final OpeningMappings mappings;
    final OpeningAliases aliases;

    private final String id;
    private final String owner;
    private final SearchContext task;
    private final List<String> filters;
    private final Duration timeout;
    private final AnswerStyle style;
    private final long total;
    private final ScrollPosition position;
    private long keepAliveMillis;
    private long expiresNanos;
    private boolean paging;
    /** Those in a point in time that have not said that they are over. One whose node has died never will. */
    private int searches;

    private long searchesTimeOutNanos;

    OpenView(
            String id,
            String owner,
            FixedViews.Kind kind,
            Answer first,
            OpeningMappings mappings,
            OpeningAliases aliases,
            long keepAliveMillis) {
        this.mappings = mappings;
        this.aliases = aliases;
        this.id = id;
        this.owner = owner;
        this.kind = kind;
        this.shards =
                first.gathered().sources().stream().map(Gathered.Source::pinned).toList();
        this.filters = shards.stream()
                .map(shard -> shard.index().filter())
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        this.task = first.search().task();
        this.timeout = first.search().timeout();
        this.style = new AnswerStyle(
                false,
                first.style().typedKeys(),
                false,
                first.style().checkpoints(),
                false,
                first.style().token());
        this.total = first.gathered().total();
        this.position = new ScrollPosition(lastOf(first.gathered()));
        this.keepAliveMillis = keepAliveMillis;
        this.expiresNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(keepAliveMillis);
    }

    private static @Nullable Hit lastOf(Gathered gathered) {
        return gathered.page().isEmpty() ? null : gathered.page().getLast().withJson(Hit.NOT_FETCHED);
    }

    /** What it keeps alive at its home. */
    long memoryBytes() {
        return task.body().memoryBytes() + 128L * shards.size();
    }

    /** What they keep besides of their aliases' filters, which those with the same one share. */
    static long filterBytes(Stream<OpenView> views) {
        return views.flatMap(view -> view.filters.stream())
                .distinct()
                .mapToLong(filter -> 2L * filter.length())
                .sum();
    }

    synchronized FixedViews.Description describe() {
        return new FixedViews.Description(id, owner, task.nowMillis(), keepAliveMillis);
    }

    synchronized boolean expired() {
        return !paging && !isSearched() && System.nanoTime() - expiresNanos >= 0;
    }

    private boolean isSearched() {
        return searches > 0
                && System.nanoTime() - searchesTimeOutNanos < TimeUnit.MILLISECONDS.toNanos(keepAliveMillis);
    }

    /** A point in time does not expire under a search. Returns the lease for the shards' nodes. */
    synchronized SearchContext.Lease beginSearch(long newKeepAliveMillis, Duration searchTimeout) {
        long timeOutNanos = System.nanoTime() + searchTimeout.toNanos();
        if (!isSearched()) searches = 0;
        if (searches++ == 0 || timeOutNanos - searchesTimeOutNanos > 0) searchesTimeOutNanos = timeOutNanos;
        renew(newKeepAliveMillis);
        return FixedViews.lease(id, keepAliveMillis, searchTimeout);
    }

    synchronized void endSearch() {
        searches = Math.max(0, searches - 1);
        renew(FixedViews.SAME_KEEP_ALIVE);
    }

    /** Starts the keep-alive again, with a new length unless that is negative. Returns the lease for the shards' nodes. */
    private synchronized SearchContext.Lease renew(long newKeepAliveMillis) {
        // Others may share a point in time, so one search cannot shorten its life.
        long least = kind == FixedViews.Kind.POINT_IN_TIME ? keepAliveMillis : 0;
        if (newKeepAliveMillis >= least) keepAliveMillis = newKeepAliveMillis;
        expiresNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(keepAliveMillis);
        return FixedViews.lease(id, keepAliveMillis, timeout);
    }

    /** An id may leak, so it opens nothing that its bearer could not search. */
    void requireWithin(@Nullable Scope scope) {
        if (scope != null)
            shards.forEach(shard -> scope.requireBehind("the id", shard.index().name()));
    }

    boolean showsHiddenSource() {
        return task.body().request().contents().hiddenSource();
    }

    /** The scroll moves on only if the page is made, so a page that fails can be asked for again. */
    CompletableFuture<byte[]> nextPage(
            Answers answers, long after, long newKeepAliveMillis, boolean totalAsInt, MemoryClaim memory) {
        ResolvedSearch search = new ResolvedSearch(
                startPage(after, newKeepAliveMillis),
                shards,
                Preference.DEFAULT,
                false,
                timeout,
                Moment.now(Clock.SYSTEM),
                memory);
        CompletableFuture<Answer> answer = answers.to(search, style.withTotalAsInt(totalAsInt));
        CompletableFuture<byte[]> page = new CompletableFuture<>();
        Cancellable.cancelWhenDone(page, answer);
        Cancellable.forward(answer.thenApply(made -> render(made, after)).whenComplete((_, _) -> endPage()), page);
        return page;
    }

    private synchronized SearchContext startPage(long after, long newKeepAliveMillis) {
        if (paging) throw SluiceException.rejected("the previous page of this scroll is still being made");
        Hit last = position.endOf(after);
        paging = true;
        return new SearchContext(
                task.body(),
                task.nowMillis(),
                SearchContext.ANY_AGE,
                task.wide(),
                renew(newKeepAliveMillis),
                last,
                false,
                task.caller());
    }

    private byte[] render(Answer answer, long after) {
        Hit end = lastOf(answer.gathered());
        byte[] body = asPage(answer, end == null ? after : after + 1).render().body();
        // An empty page leaves the scroll where it is, so its id stays good.
        if (end != null) moveOn(after, end);
        return body;
    }

    Answer asPage(Answer answer, long number) {
        return answer.asScrollPage(new ScrollId(ViewId.parse(id, kind), number, timeout).toString(), total);
    }

    private synchronized void moveOn(long after, Hit end) {
        position.madeAfter(after, end);
    }

    /** See {@link ScrollPosition#releaseSecond}. */
    synchronized void releaseSecondPage() {
        position.releaseSecond();
    }

    /** The keep-alive is the client's time, however long the page took. */
    private synchronized void endPage() {
        paging = false;
        renew(FixedViews.SAME_KEEP_ALIVE);
    }
}
