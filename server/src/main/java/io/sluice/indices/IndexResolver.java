package io.sluice.indices;

import io.sluice.access.Scope;
import io.sluice.capacity.Cancellable;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RecentCatalog;
import io.sluice.error.SluiceException;
import io.sluice.id.Token;
import io.sluice.shard.Freshness;
import io.sluice.source.Wildcards;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds indices in this node's cached catalog. The futures are normally complete already. Before it says that an index
 * is missing it reads the catalog again, since another node may just have created it.
 *
 * <p>Every lookup takes a {@link Scope}, and checks it in the very catalog that gives the answer. So an alias that is made or moved
 * after a request was admitted leads that request nowhere new.
 */
public final class IndexResolver {
    private final RecentCatalog catalogs;

    public IndexResolver(CatalogService catalogs) {
        this(new RecentCatalog(catalogs));
    }

    private IndexResolver(RecentCatalog catalogs) {
        this.catalogs = catalogs;
    }

    /** One for the names of a request that has arrived. They may be thousands, and all that are missing share one read. */
    public IndexResolver forOneRequest() {
        return new IndexResolver(catalogs.readingOnce());
    }

    public CompletableFuture<List<IndexTarget>> resolve(IndexExpression expression) {
        return find(expression, expression::openTargets, Duration.ZERO);
    }

    /** For a search. One that has asked for an older view accepts a catalog as old as that. */
    public CompletableFuture<List<IndexTarget>> resolve(IndexExpression expression, Duration maxStaleness) {
        return find(expression, expression::searchedTargets, maxStaleness);
    }

    private <T> CompletableFuture<T> find(
            IndexExpression expression, Function<Catalog, T> question, Duration maxStaleness) {
        if (!CatalogScanThreads.isNeededFor(expression, cached())) return lookUp(question, maxStaleness);
        Function<CompletableFuture<Catalog>, CompletableFuture<T>> askLatest =
                read -> read.thenCompose(latest -> CatalogScanThreads.run(() -> question.apply(atLeast(latest))));
        // The catalog is chosen after the wait for a thread, in which it may have changed.
        return Cancellable.then(
                CatalogScanThreads.run(() -> catalogs.lookUp(question, maxStaleness, askLatest)), answer -> answer);
    }

    private Catalog atLeast(Catalog read) {
        Catalog known = cached();
        return known.version() > read.version() ? known : read;
    }

    /** The one index that a name or alias stands for, to get a document from. */
    public CompletableFuture<IndexTarget> single(String name, Scope scope) {
        return single(name, scope, Duration.ZERO);
    }

    /** The same, for a search that may have asked for an older view. */
    public CompletableFuture<IndexTarget> single(String name, Scope scope, Duration maxStaleness) {
        return lookUp(catalog -> single(catalog, name, scope).requireOpen(), maxStaleness);
    }

    /** The index that takes writes sent to a name or alias. {@link IndexCreator} also creates a missing one. */
    public CompletableFuture<IndexTarget> forWrite(String name, Scope scope) {
        return lookUp(catalog -> forWrite(catalog, name, scope).requireWritable());
    }

    /** Asks the cached catalog, and the latest one if the answer is a 404. */
    public <T> CompletableFuture<T> lookUp(Function<Catalog, T> question) {
        return lookUp(question, Duration.ZERO);
    }

    /** The same, for a search that may have asked for an older view. */
    public <T> CompletableFuture<T> lookUp(Function<Catalog, T> question, Duration maxStaleness) {
        return catalogs.lookUp(question, maxStaleness);
    }

    /** Whether the name stands for an index that follows another region, and so has no primary to answer a get. */
    public boolean isImported(String name) {
        Catalog known = cached();
        IndexMetadata index = known.indices().get(name);
        return index != null ? index.isImported() : known.byAlias(name).stream().anyMatch(IndexMetadata::isImported);
    }

    /** Whether the cached catalog is good for any request. */
    public boolean needsNoRead() {
        return catalogs.needsNoRead();
    }

    /** See {@link RecentCatalog#lag}. */
    public Freshness lag() {
        return catalogs.lag();
    }

    /** The catalog that this node has, however old. */
    public Catalog cached() {
        return catalogs.cached();
    }

    /** The catalog as it is now, or a 503. */
    public CompletableFuture<Catalog> latest() {
        return catalogs.latest();
    }

    /** Asks that catalog a question that may go over all of it. */
    public <T> CompletableFuture<T> surveyLatest(Function<Catalog, T> question) {
        return latest().thenCompose(latest -> CatalogScanThreads.run(() -> question.apply(latest)));
    }

    /** Completes once no name can lead to an older place than it did for the token's maker, or with a 503. */
    public CompletableFuture<Catalog> covering(@Nullable Token token) {
        return token == null ? CompletableFuture.completedFuture(cached()) : catalogs.covering(token);
    }

    /** Throws a 403 unless the scope covers the name, or all that the pattern can match, and every index that an alias of that name has. */
    public static void requireWithin(Catalog catalog, String name, Scope scope) {
        if (scope.isAll()) return;
        var _ = IndexExpression.permitted(
                scope, name, Wildcards.isPattern(name) ? List.of() : IndexExpression.ways(catalog, name), false);
    }

    public static IndexTarget single(Catalog catalog, String name, Scope scope) {
        List<IndexTarget> targets = named(catalog, name, scope);
        if (targets.size() == 1) return targets.getFirst();
        throw SluiceException.illegalArgument("alias [" + name + "] has more than one index associated with it "
                + targets.stream().map(target -> target.index().name()).toList() + ", can't execute a single index op");
    }

    public static IndexTarget forWrite(Catalog catalog, String name, Scope scope) {
        IndexMetadata written = catalog.writeIndexOf(name);
        for (IndexTarget target : named(catalog, name, scope)) {
            if (target.aliases().isEmpty()
                    || (written != null && written.uuid().equals(target.index().uuid()))) return target;
        }
        throw SluiceException.illegalArgument("no write index is defined for alias [" + name
                + "]. The write index may be explicitly disabled using is_write_index=false or the alias points to"
                + " multiple indices without one being designated as a write index");
    }

    private static List<IndexTarget> named(Catalog catalog, String name, Scope scope) {
        requireWithin(catalog, name, scope);
        List<IndexExpression.Way> ways = Wildcards.isPattern(name) ? List.of() : IndexExpression.ways(catalog, name);
        if (ways.isEmpty()) throw SluiceException.indexNotFound(name);
        return ways.stream().map(IndexExpression.Way::target).toList();
    }
}
