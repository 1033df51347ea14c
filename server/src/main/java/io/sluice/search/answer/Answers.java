package io.sluice.search.answer;

import io.sluice.binary.Formats;
import io.sluice.capacity.Cancellable;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RecentCatalog;
import io.sluice.error.SluiceException;
import io.sluice.load.SearchJobKind;
import io.sluice.mapping.Schema;
import io.sluice.mapping.Schemas;
import io.sluice.runtime.SafetyTimes;
import io.sluice.search.gather.Gathered;
import io.sluice.search.gather.Gatherer;
import io.sluice.search.gather.Renewal;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.insight.RunningSearches;
import io.sluice.search.message.AddressSources;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.search.serve.SearchThreads;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a search and makes its answer. Any thread may call it, and no call blocks. */
public final class Answers {
    /** A larger answer is not rendered on the network thread that its last part arrived on. */
    private static final long MAX_INLINE_BYTES = 256 << 10;

    /** Partial results come when no time is left, and most mappings are ready in less than this. */
    private static final long LEAST_WAIT_MILLIS = 250;

    private static final int MOST_TRIES_AT_GROUPS = 5;

    private final Gatherer gatherer;
    private final RecentCatalog recent;
    private final CatalogService catalog;
    private final Schemas schemas;
    private final SearchThreads threads;
    private final RunningSearches running = new RunningSearches();

    public Answers(Gatherer gatherer, CatalogService catalog, Schemas schemas, SearchThreads threads) {
        this.gatherer = gatherer;
        this.catalog = catalog;
        this.recent = new RecentCatalog(catalog);
        this.schemas = schemas;
        this.threads = threads;
    }

    /** It never throws, so a caller may leave its tidying to the future. Cancelling that stops the search. */
    public CompletableFuture<Answer> to(ResolvedSearch search, AnswerStyle style) {
        return running.track(search, Cancellable.then(withAddressesMarked(search), marked -> run(marked, style)));
    }

    /** Older nodes order addresses as text, and all must agree. */
    private CompletableFuture<ResolvedSearch> withAddressesMarked(ResolvedSearch search) {
        SearchBody body = search.task().body();
        if (!body.namesComposite() || !Formats.atLevel(Formats.LINEAGE_LEVEL))
            return CompletableFuture.completedFuture(search);
        Catalog known = catalog.current();
        List<IndexMetadata> indices = search.shards().stream()
                .map(shard -> shard.index().uuid())
                .distinct()
                .flatMap(uuid -> Stream.ofNullable(known.byUuid(uuid)))
                .toList();
        return schemas.prepare(indices, IndexMetadata::uuid)
                .thenApply(_ -> search.with(AddressSources.mark(body, schemas.ofEach(indices))));
    }

    public RunningSearches running() {
        return running;
    }

    private CompletableFuture<Answer> run(ResolvedSearch search, AnswerStyle style) {
        boolean fixed = !search.shards().isEmpty() && search.shards().getFirst().pin() != null;
        if (!fixed) return run(search, style, catalog.freshness());
        // No name was looked up, and the nodes that hold the views may have missed a change.
        return Cancellable.then(
                recent.lookUpAtAnyAge(known -> requireOpen(search, known)), _ -> run(search, style, () -> 0));
    }

    private static ResolvedSearch requireOpen(ResolvedSearch fixed, Catalog known) {
        for (ShardRef shard : fixed.shards()) {
            IndexMetadata index = known.byUuid(shard.index().uuid());
            if (index == null)
                throw SearchContext.Lease.missing(
                        Objects.requireNonNull(fixed.task().lease()).id());
            SluiceException closed = index.closedRefusal();
            if (closed != null) throw closed;
        }
        return fixed;
    }

    private CompletableFuture<Answer> run(ResolvedSearch search, AnswerStyle style, Freshness readAt) {
        Catalog resolvedBy = catalog.current();
        CompletableFuture<Gathered> found = Cancellable.then(
                gather(search, style, MOST_TRIES_AT_GROUPS), parts -> Renewal.of(search, parts, gatherer));
        return Cancellable.then(Cancellable.then(found, parts -> withSchemasCompiled(search, parts)), gathered -> {
            Freshness catalogAge = renewed(readAt, resolvedBy, search);
            Function<Gathered, Answer> made = shown -> new Answer(
                    search, shown, style, schemasOf(shown), catalogAge, resolvedBy.version(), SearchInputs.NONE, null);
            if (lacksAMappingOf(gathered))
                return Cancellable.then(
                        after(catalog.refresh(), search, gathered),
                        shown -> onASearchThread(search, _ -> made.apply(shown)));
            Answer answer = made.apply(gathered);
            return gathered.sizeBytes() <= MAX_INLINE_BYTES
                    ? CompletableFuture.completedFuture(answer)
                    : onASearchThread(search, _ -> answer);
        });
    }

    private CompletableFuture<Answer> onASearchThread(ResolvedSearch search, SearchThreads.Work<Answer> work) {
        return threads.submit(SearchJobKind.FOLLOW_UP, search.task().caller(), work, () -> {});
    }

    private CompletableFuture<Gathered> gather(ResolvedSearch search, AnswerStyle style, int tries) {
        CompletableFuture<Gathered> found = gatherer.gather(search);
        if (search.task().body().request().groupHits().isEmpty()) return found;
        GroupExpansion expansion = new GroupExpansion(
                search,
                gatherer,
                ref -> schemas.ofEach(List.of(indexOf(ref, catalog.current()))).getFirst());
        return Cancellable.then(
                Cancellable.then(found, parts -> withSchemas(search, parts)),
                hits -> Cancellable.recover(expansion.of(hits), failure -> {
                    if (search.task().lease() != null || !GroupExpansion.lostAView(failure))
                        return CompletableFuture.failedFuture(failure);
                    // No other copy can stand in for the one that found a hit, so the hits are found again.
                    return tries > 1 && search.timeLeft().isPositive()
                            ? gather(search, style, tries - 1)
                            : CompletableFuture.failedFuture(new SluiceException(
                                    503,
                                    "search_phase_execution_exception",
                                    "the copies that found the hits could not give their groups: "
                                            + failure.getMessage()));
                }));
    }

    private static IndexMetadata indexOf(IndexRef ref, Catalog known) {
        IndexMetadata index = known.byUuid(ref.uuid());
        if (index == null) throw SluiceException.indexNotFound(ref.name());
        return index;
    }

    /** This node may hold none of the shards, and so have compiled nothing. */
    private CompletableFuture<Gathered> withSchemasCompiled(ResolvedSearch search, Gathered gathered) {
        return gathered.aggregations().isEmpty()
                ? CompletableFuture.completedFuture(gathered)
                : withSchemas(search, gathered);
    }

    private CompletableFuture<Gathered> withSchemas(ResolvedSearch search, Gathered gathered) {
        return after(
                schemas.prepare(
                        gathered.sources(), source -> source.shard().index().uuid()),
                search,
                gathered);
    }

    /** What was found cannot be shown before the work is done. If that outlasts the timeout, every shard counts as too late. */
    private CompletableFuture<Gathered> after(CompletableFuture<?> work, ResolvedSearch search, Gathered found) {
        if (work.state() == Future.State.SUCCESS) return CompletableFuture.completedFuture(found);
        long waitMillis = Math.max(LEAST_WAIT_MILLIS, search.timeLeft().toMillis());
        return Cancellable.then(
                work.thenApply(_ -> true).completeOnTimeout(false, waitMillis, TimeUnit.MILLISECONDS),
                inTime -> inTime ? CompletableFuture.completedFuture(found) : gatherer.gather(search.outOfTime()));
    }

    /** A slow search outlasts the reading of the catalog that it began with. A later one will do if its indices have the same names. */
    private Freshness renewed(Freshness readAt, Catalog resolvedBy, ResolvedSearch search) {
        if (readAt.ageMillis() < SafetyTimes.CATALOG_MAX_AGE - Renewal.MARGIN_MILLIS) return readAt;
        Freshness latest = catalog.freshness();
        Catalog now = catalog.current();
        boolean same = search.shards().stream()
                .map(shard -> shard.index().uuid())
                .distinct()
                .allMatch(uuid -> isReachedAlike(resolvedBy.byUuid(uuid), now.byUuid(uuid)));
        return same ? latest : readAt;
    }

    private static boolean isReachedAlike(@Nullable IndexMetadata before, @Nullable IndexMetadata now) {
        return before != null
                && now != null
                && !now.closed()
                && before.aliases().equals(now.aliases());
    }

    /** A field that only the shards know would have its buckets shown as those of an unmapped one. */
    private boolean lacksAMappingOf(Gathered gathered) {
        if (gathered.aggregations().isEmpty()) return false;
        Catalog known = catalog.current();
        for (Gathered.Source source : gathered.sources()) {
            IndexMetadata index = known.byUuid(source.shard().index().uuid());
            if (index != null && index.mappingVersion() < source.served().mappingVersion()) return true;
        }
        return false;
    }

    private List<Schema> schemasOf(Gathered gathered) {
        if (gathered.aggregations().isEmpty()) return List.of();
        schemas.requireRoom(gathered.sources(), source -> source.shard().index().uuid());
        Catalog known = catalog.current();
        List<IndexMetadata> indices = new ArrayList<>();
        for (IndexRef ref : gathered.unmappedByIndex().keySet()) indices.add(indexOf(ref, known));
        return schemas.ofEach(indices);
    }
}
