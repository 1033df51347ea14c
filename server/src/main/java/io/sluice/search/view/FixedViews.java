package io.sluice.search.view;

import io.sluice.access.Refusals;
import io.sluice.access.Scope;
import io.sluice.capacity.Cancellable;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.error.SluiceException;
import io.sluice.mapping.Schemas;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import io.sluice.schema.OneField;
import io.sluice.schema.Records;
import io.sluice.search.answer.Answer;
import io.sluice.search.answer.AnswerStyle;
import io.sluice.search.answer.Answers;
import io.sluice.search.gather.Peers;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.search.request.SortTypes;
import io.sluice.search.view.ViewMessages.BeginSearch;
import io.sluice.search.view.ViewMessages.Begun;
import io.sluice.search.view.ViewMessages.Close;
import io.sluice.search.view.ViewMessages.ListViews;
import io.sluice.search.view.ViewMessages.NextPage;
import io.sluice.search.view.ViewMessages.Views;
import io.sluice.transport.DroppedReply;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens fixed views on this node, and reaches those of any node. Any thread may call it, and no call blocks. */
public final class FixedViews {
    /** In place of a keep-alive, to leave its length as it is. */
    public static final long SAME_KEEP_ALIVE = -1;

    private static final int MAX_OPEN = 500;

    /** The shards' nodes hold on a little longer than the home, which decides. */
    private static final long LEASE_MARGIN_MILLIS = 30_000;

    private static final long LONGEST_PAGE_MILLIS = Duration.ofDays(1).toMillis();

    /** For the calls that a home answers at once. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    /** A home that works says by itself that a page has timed out, and why. */
    private static final Duration PAGE_MARGIN = Duration.ofSeconds(1);

    private static final Transport.Action NEXT_PAGE = action("next-page");
    private static final Transport.Action RELEASE_SECOND = action("release-second");
    private static final Transport.Action SHARDS = action("shards");
    private static final Transport.Action SEARCHED = action("searched");
    private static final Transport.Action CLOSE = action("close");
    private static final Transport.Action LIST = action("list");

    public enum Kind {
        SCROLL,
        POINT_IN_TIME
    }

    public record Description(String id, String owner, long createdMillis, long keepAliveMillis) {}

    /**
     * What a point in time holds.
     *
     * @param aliases those that were asked about. Null if none was.
     */
    public record PinnedShards(
            List<ShardRef> shards,
            SearchContext.Lease lease,
            boolean mixedSort,
            @Nullable OpeningAliases aliases) {}

    private final ClusterView cluster;
    private final Transport transport;
    private final Answers answers;
    private final Peers peers;
    private final CatalogService catalog;
    private final Account account;
    private final ConcurrentMap<String, OpenView> open = new ConcurrentHashMap<>();
    private final Set<String> opening = ConcurrentHashMap.newKeySet();
    private volatile int measuredViews;

    public FixedViews(
            ClusterView cluster,
            Transport transport,
            Answers answers,
            Peers peers,
            CatalogService catalog,
            Schemas schemas,
            MemoryLedger ledger) {
        this.account = ledger.account("scrolls.bodies", ledger.heapBytes() / 64);
        this.cluster = cluster;
        this.transport = transport;
        this.answers = answers;
        this.peers = peers;
        this.catalog = catalog;
        handle(NEXT_PAGE, message -> {
            NextPage request = Records.fromBytes(message, NextPage.class);
            OpenView scroll = find(request.id(), Kind.SCROLL);
            scroll.requireWithin(request.scope());
            if (!request.maySeeHidden() && scroll.showsHiddenSource())
                throw Refusals.hidden("a scroll with [hidden_source]");
            MemoryClaim memory = ledger.requests().open();
            return memory.closeAfter(scroll.nextPage(
                    answers, request.afterPage(), request.keepAliveMillis(), request.totalAsInt(), memory));
        });
        handleNotice(RELEASE_SECOND, id -> find(id, Kind.SCROLL).releaseSecondPage());
        handle(SHARDS, message -> {
            BeginSearch request = Records.fromBytes(message, BeginSearch.class);
            OpenView view = find(request.id(), Kind.POINT_IN_TIME);
            view.requireWithin(request.scope());
            return view.mappings
                    .areMixed(request.sort(), schemas)
                    .thenApply(mixed -> Records.toBytes(new Begun(
                            view.shards,
                            view.beginSearch(request.keepAliveMillis(), request.timeout())
                                    .keepAliveMillis(),
                            mixed,
                            request.alias() == null ? null : view.aliases.only(request.alias()))));
        });
        handleNotice(SEARCHED, id -> find(id, Kind.POINT_IN_TIME).endSearch());
        handle(CLOSE, message -> {
            Close request = Records.fromBytes(message, Close.class);
            OpenView view = open.get(request.id());
            if (view != null) view.requireWithin(request.scope());
            return CompletableFuture.completedFuture(OneField.of(closeHere(request.id(), request.kind())));
        });
        handle(LIST, message -> {
            Kind kind = Records.fromBytes(message, ListViews.class).kind();
            return CompletableFuture.completedFuture(Records.toBytes(new Views(open.values().stream()
                    .filter(view -> view.kind == kind && !view.expired())
                    .map(OpenView::describe)
                    .toList())));
        });
    }

    private static Transport.Action action(String name) {
        return new Transport.Action("search/fixed/" + name, Transport.Lane.SEARCH);
    }

    private void handle(Transport.Action action, Function<byte[], CompletableFuture<byte[]>> handler) {
        transport.register(
                action, (_, request) -> Cancellable.then(CompletableFuture.completedFuture(request), handler));
    }

    /** For a message that names a view, and has an empty reply. */
    private void handleNotice(Transport.Action action, Consumer<String> handler) {
        handle(action, message -> {
            handler.accept(OneField.string(message));
            return CompletableFuture.completedFuture(new byte[0]);
        });
    }

    /** A lease starts with a page and the keep-alive after it, so it also covers the page's timeout. */
    static SearchContext.Lease lease(String id, long keepAliveMillis, Duration timeout) {
        return new SearchContext.Lease(
                id, Math.min(timeout.toMillis(), LONGEST_PAGE_MILLIS) + keepAliveMillis + LEASE_MARGIN_MILLIS);
    }

    /** The id of the view that {@link #open} made with this answer. */
    public static String idOf(Answer first) {
        return Objects.requireNonNull(first.search().task().lease()).id();
    }

    /** Runs the search, and keeps the views that answered it. */
    public CompletableFuture<Answer> open(
            Kind kind, String owner, ResolvedSearch search, AnswerStyle style, long keepAliveMillis) {
        String id = ViewId.random(cluster.localNode()).toString();
        // Before the shards answer, since an alias may move meanwhile.
        OpeningAliases aliases =
                kind == Kind.SCROLL ? OpeningAliases.NONE : OpeningAliases.of(search.shards(), catalog.current());
        opening.add(id);
        if (opening.size() + open.size() > MAX_OPEN) {
            opening.remove(id);
            throw SluiceException.rejected("this node has " + MAX_OPEN
                    + " scrolls and points in time open already. Delete those that are finished.");
        }
        CompletableFuture<Answer> opened = Cancellable.map(
                answers.to(search.under(lease(id, keepAliveMillis, search.timeout())), style), first -> {
                    OpeningMappings mappings = kind == Kind.SCROLL
                            ? OpeningMappings.NONE
                            : OpeningMappings.of(first.gathered().sources(), catalog.current());
                    OpenView view = new OpenView(id, owner, kind, first, mappings, aliases, keepAliveMillis);
                    keep(id, view);
                    return kind == Kind.SCROLL ? view.asPage(first, 1) : first;
                });
        opened.whenComplete((_, failure) -> {
            opening.remove(id);
            if (failure == null) return;
            open.remove(id);
            release(id, search.shards());
        });
        return opened;
    }

    /** One is always allowed, so that any search can be scrolled. */
    private synchronized void keep(String id, OpenView view) {
        long bytes = measure();
        long newFilterBytes = OpenView.filterBytes(Stream.concat(open.values().stream(), Stream.of(view)))
                - OpenView.filterBytes(open.values().stream());
        if (bytes > 0 && bytes + view.memoryBytes() + newFilterBytes > account.roomBytes()) {
            account.countRefusal();
            throw SluiceException.rejected("this node's open scrolls and points in time take " + (bytes >> 20)
                    + " MB of its memory, and this one does not fit beside them. Delete those that are finished.");
        }
        open.put(id, view);
    }

    private synchronized long measure() {
        measuredViews = open.size();
        account.set(open.values().stream().mapToLong(OpenView::memoryBytes).sum()
                + OpenView.filterBytes(open.values().stream())
                + OpeningAliases.bytes(open.values().stream().map(other -> other.aliases))
                + OpeningMappings.replacedBytes(
                        open.values().stream().map(other -> other.mappings), catalog.current()));
        return account.usedBytes();
    }

    /** The JSON of the page after the one that gave this id. */
    public CompletableFuture<byte[]> nextPage(
            String id, long keepAliveMillis, boolean totalAsInt, boolean maySeeHidden, Scope scope) {
        ScrollId scroll = ScrollId.parse(id);
        byte[] request = Records.toBytes(new NextPage(
                scroll.view().toString(), scroll.page(), keepAliveMillis, totalAsInt, maySeeHidden, scope.unlessAll()));
        CompletableFuture<byte[]> made =
                callHome(id, Kind.SCROLL, NEXT_PAGE, request, scroll.timeout().plus(PAGE_MARGIN));
        return Cancellable.recover(
                scroll.page() == 1 ? Cancellable.then(made, page -> releaseSecond(id, page)) : made,
                failure -> CompletableFuture.failedFuture(
                        // A 429 would say that the scroll has not moved on.
                        DroppedReply.caused(failure)
                                ? new SluiceException(
                                        503,
                                        "search_phase_execution_exception",
                                        "a page was lost for want of memory. Ask for it again.")
                                : failure));
    }

    /** The first id is used up only now that its page is here, so one that is lost between nodes can be asked for again. */
    private CompletableFuture<byte[]> releaseSecond(String id, byte[] page) {
        return callHome(id, Kind.SCROLL, RELEASE_SECOND, OneField.of(viewOf(id, Kind.SCROLL)), CALL_TIMEOUT)
                .thenApply(_ -> page);
    }

    /** Begins a search, for which {@link #endSearch} must follow. */
    public CompletableFuture<PinnedShards> shardsOf(
            String pointInTime,
            long keepAliveMillis,
            Duration timeout,
            SortTypes sort,
            @Nullable String alias,
            Scope scope) {
        Duration bounded = Duration.ofMillis(Math.clamp(timeout.toMillis(), 0, LONGEST_PAGE_MILLIS));
        byte[] request =
                Records.toBytes(new BeginSearch(pointInTime, keepAliveMillis, bounded, sort, alias, scope.unlessAll()));
        return callHome(pointInTime, Kind.POINT_IN_TIME, SHARDS, request, timeout)
                .thenApply(reply -> {
                    Begun begun = Records.fromBytes(reply, Begun.class);
                    return new PinnedShards(
                            begun.shards(),
                            new SearchContext.Lease(pointInTime, begun.leaseMillis()),
                            begun.mixesSortTypes(),
                            begun.aliases());
                });
    }

    /** Starts the keep-alive again. If this call is lost, that happens when the search would have timed out. */
    public void endSearch(String pointInTime) {
        var _ = transport.call(
                ViewId.parse(pointInTime, Kind.POINT_IN_TIME).home(), SEARCHED, OneField.of(pointInTime), CALL_TIMEOUT);
    }

    /** The id that all of a scroll's pages have in common, or a point in time's own. */
    public static String viewOf(String id, Kind kind) {
        return ViewId.parse(id, kind).toString();
    }

    /** Completes with whether it was open. */
    public CompletableFuture<Boolean> close(String id, Kind kind, Scope scope) {
        requireJoined();
        if (!cluster.layout().nodes().containsKey(ViewId.parse(id, kind).home()))
            return CompletableFuture.completedFuture(false);
        return callHome(
                        id,
                        kind,
                        CLOSE,
                        Records.toBytes(new Close(viewOf(id, kind), kind, scope.unlessAll())),
                        CALL_TIMEOUT)
                .thenApply(reply -> OneField.flag(reply));
    }

    /** Those of every live node. */
    public CompletableFuture<List<Description>> list(Kind kind) {
        requireJoined();
        byte[] request = Records.toBytes(new ListViews(kind));
        CompletableFuture<List<Description>> all = CompletableFuture.completedFuture(List.of());
        for (Layout.Member node : cluster.layout().nodes().values()) {
            if (!node.alive()) continue;
            all = all.thenCombine(
                    transport.call(node.name(), LIST, request, CALL_TIMEOUT),
                    (earlier, reply) -> Stream.concat(
                                    earlier.stream(), Records.fromBytes(reply, Views.class).views().stream())
                            .toList());
        }
        return all;
    }

    private CompletableFuture<byte[]> callHome(
            String id, Kind kind, Transport.Action action, byte[] request, Duration timeout) {
        String home = ViewId.parse(id, kind).home();
        requireJoined();
        if (!cluster.layout().nodes().containsKey(home)) throw SearchContext.Lease.missing(id);
        return transport.call(home, action, request, timeout);
    }

    /** Until then its layout is empty, which would pass for a cluster with no views. */
    private void requireJoined() {
        if (cluster.layout().epoch() == 0)
            throw new SluiceException(
                    503, "cluster_manager_not_discovered_exception", "this node has not joined the cluster yet");
    }

    private OpenView find(String id, Kind kind) {
        OpenView view = open.get(id);
        if (view == null || view.kind != kind || view.expired()) throw SearchContext.Lease.missing(id);
        return view;
    }

    private boolean closeHere(String id, Kind kind) {
        OpenView view = open.get(id);
        if (view == null || view.kind != kind || !open.remove(id, view)) return false;
        release(id, view.shards);
        return !view.expired();
    }

    /** Every copy is told, since one that was passed over while the view was opened may hold the lease too. */
    private void release(String id, List<ShardRef> shards) {
        Set<String> nodes = new HashSet<>();
        for (ShardRef shard : shards) {
            Layout.Assignment assignment = cluster.layout().shards().get(shard.id());
            if (assignment != null) nodes.addAll(assignment.copies());
            if (shard.pin() != null) nodes.add(shard.pin().node());
        }
        nodes.forEach(node -> peers.release(node, id));
    }

    public void closeExpired() {
        open.forEach((id, view) -> {
            if (view.expired()) closeHere(id, view.kind);
        });
        if (open.size() != measuredViews) measure();
    }

    /** Whether a view whose home is this node is open, or about to be. */
    public boolean livesHere(String id) {
        // In this order, since it is open before it has stopped opening.
        return opening.contains(id) || open.containsKey(id);
    }

    public int openHere() {
        return open.size();
    }
}
