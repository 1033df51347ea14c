package io.sluice.sim.scale;

import io.sluice.blob.Bucket;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.RecentCatalog;
import io.sluice.catalog.SharedCatalog;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.id.ShardId;
import io.sluice.membership.ClusterMember;
import io.sluice.membership.Leases;
import io.sluice.membership.MemberHost;
import io.sluice.membership.MemberSettings;
import io.sluice.probe.SameBucket;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.SafetyTimes;
import io.sluice.sim.SimFibers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link SizedNode} with the production membership and the catalog that stands on it, wired as a real node should be. */
final class ElectedNode implements MemberHost {
    private static final int REPLICAS = 3;
    private static final long REQUEST_EVERY_MILLIS = 250;

    final MemberSettings settings;
    final SizedNode sized;
    final ClusterMember member;
    Wires.Plug plug;

    @Nullable
    SharedCatalog catalog;

    @Nullable
    String expulsion;

    private final Site site;

    ElectedNode(
            Site site,
            Wires wires,
            MemberSettings settings,
            Map<ShardId, Set<String>> disk,
            Consumer<ShardId> onServe) {
        this.site = site;
        this.settings = settings;
        sized = new SizedNode(site, name(), disk, onServe, _ -> member().statusChanged(), fibers -> {
            plug = wires.new Plug(name(), address(), fibers);
            return plug;
        });
        Bucket bucket = sized.context.bucket();
        plug.vetting = new SameBucket(sized.fibers, bucket);
        member = new ClusterMember(settings, sized.fibers, bucket, plug, plug.addresses, this);
        member.onChange(sized.view::accept);
    }

    /** While {@code searched} holds, it reads the catalog as searches would make it. */
    void start(BooleanSupplier searched) {
        sized.start(stored -> {
            catalog = new SharedCatalog(sized.fibers, stored, plug, this::audience, _ -> {});
            catalog.standOn(leases());
            catalog.suspectTwinWhile(leases()::mayHaveStrays);
            member.start();
            RecentCatalog recent = new RecentCatalog(catalog);
            sized.fibers.start(() -> {
                while (true) {
                    sized.fibers.sleep(REQUEST_EVERY_MILLIS);
                    if (!searched.getAsBoolean() || !member.isMember() || recent.needsNoRead()) continue;
                    sized.fibers.waitFor(
                            catalog.leaseMillis() > 0 ? catalog.renew(recent::needsNoRead) : catalog.refresh(),
                            Fibers.FOREVER);
                }
            });
        });
    }

    String name() {
        return settings.self().name();
    }

    String address() {
        return settings.self().transportAddress();
    }

    Leases leases() {
        return member.leases();
    }

    /** Whether a search would go by the catalog that it has. */
    boolean trustsCatalog() {
        return catalog != null
                && (catalog.hearsOfChanges() || catalog.freshness().ageMillis() < catalog.leaseMillis());
    }

    /** Changes the catalog, and completes with the version that did once the REST API would acknowledge it. */
    CompletableFuture<Long> changeCatalog() {
        ShardId change = new ShardId("change", site.world().random().nextInt(1 << 29));
        return changeCatalog(old -> new Catalog(old.clusterUuid(), old.version(), old.indices(), List.of(change)));
    }

    CompletableFuture<Long> changeCatalog(UnaryOperator<Catalog> change) {
        SimFibers fibers = sized.fibers;
        long[] version = new long[1];
        return fibers.supply(() -> {
            CatalogService.Change told = fibers.await(catalog.update(old -> {
                version[0] = old.version() + 1;
                return change.apply(old);
            }));
            while (true) {
                if (told.acknowledged() && told.missesAbsent()) fibers.sleep(SafetyTimes.CATALOG_LEASE);
                if (told.acknowledged() && catalog.knowsMembers()) return version[0];
                fibers.sleep(200);
                told = fibers.await(catalog.update(same -> same));
            }
        });
    }

    @Override
    public NodeStatus status() {
        return sized.status();
    }

    @Override
    public CompletableFuture<?> refreshCatalog() {
        return catalog.refreshAtOnce();
    }

    @Override
    public long catalogVersion() {
        return 0;
    }

    @Override
    public Map<ShardId, Integer> shards() {
        Map<ShardId, Integer> shards = new LinkedHashMap<>();
        site.shape().shardIds().forEach(shard -> shards.put(shard, REPLICAS));
        return shards;
    }

    @Override
    public void onShare(double requestsPerSecond) {
        sized.setShare(requestsPerSecond);
    }

    @Override
    public void onReturn() {
        catalog.onJoined();
    }

    @Override
    public void onLevel(int level) {}

    @Override
    public void onExpelled(String reason) {
        expulsion = reason;
        kill();
    }

    void kill() {
        sized.fibers.kill();
        plug.kill();
    }

    private ClusterMember member() {
        return member;
    }

    private SharedCatalog.Audience audience() {
        Layout layout = member.layout();
        Map<Boolean, List<String>> byAlive =
                layout.nodes().keySet().stream().collect(Collectors.partitioningBy(layout::isAlive));
        return new SharedCatalog.Audience(byAlive.get(true), byAlive.get(false));
    }
}
