package io.sluice.catalog;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.SafetyTimes;
import io.sluice.schema.OneField;
import io.sluice.schema.Records;
import io.sluice.shard.Freshness;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The catalog for the rest of a node: callable from any thread, with each change pushed to the other nodes. */
public final class SharedCatalog implements CatalogService {
    private static final Transport.Action CHANGED = new Transport.Action("catalog.changed", Transport.Lane.CONTROL);

    /** Reads the catalog for the caller, and answers with its version. */
    private static final Transport.Action READ = new Transport.Action("catalog.read", Transport.Lane.CONTROL);

    /** Tells every node of the catalog for a caller that cannot, and answers with the version told and the outcome. */
    private static final Transport.Action RELAY = new Transport.Action("catalog.relay", Transport.Lane.CONTROL);

    /** A {@link CatalogTurns.Claim}. Release 0.5.0 refuses the call, and races as before. */
    private static final Transport.Action TURN = new Transport.Action("catalog.turn", Transport.Lane.CONTROL);

    /** One may be the caller, and one the node that it cannot reach. */
    private static final int RELAYS = 3;

    private static final long RELAY_PATIENCE_MILLIS = 1_000;
    private static final long OWN_READ_PATIENCE_MILLIS = 500;

    /** An absent node is usually down and refuses at once. One that is silent must not hold up every change for long. */
    private static final long ABSENT_PATIENCE_MILLIS = 500;

    /** The rest of the lease is for the read. All nodes lose a controller at once, so the store may refuse its first tries. */
    private static final long RENEWED_AT_MILLIS = SafetyTimes.CATALOG_LEASE * 2 / 3;

    private static final long FIRST_RETRY_MILLIS = 50;
    private static final long RETRY_MILLIS = 1_000;

    /** The members to tell of a change. An absent one may be starting or stopping, and answering requests meanwhile. */
    public record Audience(List<String> live, List<String> absent) {
        /** That of a node that is no member. */
        public static final Audience NONE = new Audience(List.of(), List.of());
    }

    /** What this node knows of its own membership. */
    public interface Footing {
        /** Whether the controller has vouched for it within the lease. */
        boolean isLiveMember();

        /** For how long it has been in the others' audience without a break, live or absent. It is 0 if it may not be. */
        long knownMillis();

        /** Whether the controller's next word is overdue, so that it may soon be no live member. */
        default boolean missesController() {
            return false;
        }

        /** See {@link CatalogService#knowsMembers}. */
        boolean knowsMembers();

        /** Where its layout has the live members. A name may have changed hands, and its earlier process may still answer. */
        default List<String> liveAddresses() {
            return List.of();
        }
    }

    /** An encoded {@link CatalogDelta}, with fingerprints of the names and addresses of the nodes that its sender counts as live. */
    private record Announcement(long audience, byte[] delta, long addresses) {}

    private record Confirmation(boolean confirmed, boolean mayHaveTwin) {}

    /** How the nodes took the catalog of that version from a relay. */
    private record Relayed(long version, boolean acknowledged, boolean missesAbsent) {}

    /** Changes that were stored together are told together. */
    private record Telling(CatalogDelta delta, CompletableFuture<Change> outcome) {
        @SuppressWarnings("ReferenceEquality") // An equal delta of a later call is a wish to tell the nodes again.
        boolean isOf(CatalogDelta other) {
            return delta == other;
        }
    }

    private final Fibers fibers;
    private final BucketCatalog stored;
    private final Transport transport;
    private final Supplier<Audience> audience;
    private final Consumer<List<ShardId>> retirement;
    private final NewNames newNames;
    private final AtomicLong joins = new AtomicLong();

    /** The latest of those joins after which the catalog has been read. */
    private volatile long caughtUp = -1;

    private volatile @Nullable Footing footing;
    private volatile BooleanSupplier mayHaveTwin = () -> false;
    private volatile LongFunction<CompletableFuture<?>> leaderCover = CatalogService.super::coverLeader;
    private @Nullable Telling lastTold;

    /** {@code retirement} runs on a fiber, and returns once the shards can take no more writes. */
    public SharedCatalog(
            Fibers fibers,
            BucketCatalog stored,
            Transport transport,
            Supplier<Audience> audience,
            Consumer<List<ShardId>> retirement) {
        this.fibers = fibers;
        this.stored = stored;
        this.transport = transport;
        this.audience = audience;
        this.retirement = retirement;
        this.newNames = new NewNames(fibers, stored.current(), needed -> offFiber(() -> tellOrOutlast(needed)));
        stored.onChange(newNames::onChange);
        // Its node may have died, and until the others hear of it they acknowledge writes that are lost.
        stored.onUntoldDeletion(() -> fibers.start(this::tellOfCurrent));
        transport.register(
                CHANGED,
                (_, request) -> fibers.supply(
                        () -> Records.toBytes(new Confirmation(learn(request), mayHaveTwin.getAsBoolean()))));
        transport.register(
                READ, (_, _) -> fibers.supply(() -> OneField.of(stored.refresh().version())));
        transport.register(RELAY, (_, _) -> fibers.supply(this::relay));
        transport.register(
                TURN,
                (from, request) -> fibers.supply(() -> {
                    stored.turns().onClaim(from, Records.fromBytes(request, CatalogTurns.Claim.class));
                    return new byte[0];
                }));
        stored.turns()
                .tellOthersBy(claim -> Broadcast.call(transport, audience.get().live(), TURN, Records.toBytes(claim)));
    }

    @Override
    public Catalog current() {
        return stored.current();
    }

    @Override
    public Freshness freshness() {
        return stored.freshness();
    }

    @Override
    public CatalogRules rules() {
        return stored.rules();
    }

    @Override
    public long unansweredMillis() {
        return stored.unansweredMillis();
    }

    @Override
    public boolean hearsOfChanges() {
        Footing known = footing;
        // In this order, since a return is counted before it shows in the footing.
        return (known == null || known.isLiveMember()) && caughtUp == joins.get();
    }

    @Override
    public long leaseMillis() {
        Footing known = footing;
        // A change that was acknowledged before the others knew of this node has waited for no read of its own.
        return known == null ? 0 : Math.min(known.knownMillis(), SafetyTimes.CATALOG_LEASE);
    }

    @Override
    public void renewAhead() {
        Footing known = footing;
        if (known != null && (known.missesController() || !hearsOfChanges())) stored.readIfOlderThan(RENEWED_AT_MILLIS);
    }

    @Override
    public boolean knowsMembers() {
        Footing known = footing;
        return known == null || known.knowsMembers();
    }

    @Override
    public CompletableFuture<?> coverLeader(long leaderVersion) {
        return leaderCover.apply(leaderVersion);
    }

    public void coverLeaderWith(LongFunction<CompletableFuture<?>> next) {
        leaderCover = next;
    }

    /** Without one, a node that has joined is taken to stay a member. */
    public void standOn(Footing next) {
        footing = next;
    }

    /** Meanwhile an earlier process with this node's name may be running. Nobody tells that one, so changes wait out its lease. */
    public void suspectTwinWhile(BooleanSupplier condition) {
        mayHaveTwin = condition;
    }

    /** This node has become a live member, for the first time or again, and may have missed changes. */
    public void onJoined() {
        long join = joins.incrementAndGet();
        fibers.start(() -> catchUp(join));
        fibers.start(() -> catchUpThroughOthers(join));
    }

    /** A node that is cut off from the store has usually missed nothing, as when the controller changes, and can go on routing. */
    private void catchUpThroughOthers(long join) {
        for (fibers.sleep(OWN_READ_PATIENCE_MILLIS);
                joins.get() == join && caughtUp < join;
                fibers.sleep(RETRY_MILLIS)) {
            // Two, since one may be this node.
            for (String node : someLiveNodes(2)) {
                var _ = transport
                        .call(node, READ, new byte[0], Duration.ofMillis(RETRY_MILLIS))
                        .thenAcceptAsync(
                                latest -> {
                                    if (current().version() >= OneField.number(latest))
                                        caughtUp = Math.max(caughtUp, join);
                                },
                                fibers::start);
            }
        }
    }

    private List<String> someLiveNodes(int most) {
        List<String> live = new ArrayList<>(audience.get().live());
        Collections.shuffle(live, fibers.random());
        return live.subList(0, Math.min(most, live.size()));
    }

    private void catchUp(long join) {
        // Its requests may wait until it has caught up, and each change of controller brings every node here.
        stored.hurryOnce();
        while (joins.get() == join) {
            try {
                stored.refresh();
                caughtUp = Math.max(caughtUp, join);
                // Those that came during that read wait for the next.
                stored.hurryOnce();
                return;
            } catch (SluiceException | CorruptDataException _) {
                fibers.sleep(RETRY_MILLIS);
            }
        }
    }

    @Override
    public CompletableFuture<Catalog> refresh() {
        return offFiber(stored::refresh);
    }

    @Override
    public CompletableFuture<Catalog> refreshAtOnce() {
        return offFiber(stored::refreshAtOnce);
    }

    @Override
    public CompletableFuture<Catalog> renew(BooleanSupplier isRecent) {
        return offFiber(() -> stored.renew(isRecent));
    }

    @Override
    public CompletableFuture<Definition> definition(String indexUuid, Definition.Id id) {
        return offFiber(() -> stored.definition(indexUuid, id));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> attachment(long tag) {
        return offFiber(() -> stored.attachment(tag));
    }

    @Override
    public CompletableFuture<Change> update(UnaryOperator<Catalog> change) {
        return update(change, ChangeTerms.NONE);
    }

    @Override
    public CompletableFuture<Change> update(UnaryOperator<Catalog> change, ChangeTerms terms) {
        return offFiber(() -> apply(change, terms));
    }

    @Override
    public CompletableFuture<Void> spreadNames() {
        return newNames.spread();
    }

    @Override
    public boolean mayHaveNewNames(String indexUuid) {
        return newNames.mayBeUnknown(indexUuid);
    }

    /** A live node that cannot be told keeps its lease, so it goes by its old catalog until that is too old. */
    private Change tellOrOutlast(BooleanSupplier needed) {
        Change told = tellOfCurrent();
        for (long pause = FIRST_RETRY_MILLIS;
                !told.acknowledged() && needed.getAsBoolean();
                pause = Math.min(2 * pause, RETRY_MILLIS)) {
            fibers.sleep(pause);
            told = tellThroughOthers();
            if (!told.acknowledged() && needed.getAsBoolean()) told = tellOfCurrent();
        }
        if (told.missesAbsent() && needed.getAsBoolean()) fibers.sleep(SafetyTimes.CATALOG_LEASE);
        return told;
    }

    /** The controller hears from every live node, so one that this node cannot reach is usually within another's reach. */
    private Change tellThroughOthers() {
        long version = current().version();
        CompletableFuture<Change> relayed = new CompletableFuture<>();
        for (String node : someLiveNodes(RELAYS)) {
            var _ = transport
                    .call(node, RELAY, new byte[0], Duration.ofMillis(RELAY_PATIENCE_MILLIS))
                    .thenAccept(reply -> {
                        Relayed told = Records.fromBytes(reply, Relayed.class);
                        if (told.version() >= version && told.acknowledged())
                            relayed.complete(new Change(true, told.missesAbsent()));
                    });
        }
        fibers.waitFor(relayed, RELAY_PATIENCE_MILLIS);
        return relayed.getNow(new Change(false));
    }

    private byte[] relay() {
        long version = current().version();
        Change told = tellOfCurrent();
        return Records.toBytes(new Relayed(version, told.acknowledged(), told.missesAbsent()));
    }

    private Change tellOfCurrent() {
        return tell(CatalogDelta.between(stored.current(), stored.current()));
    }

    @Override
    public CompletableFuture<Void> retire(List<ShardId> deleted) {
        return offFiber(() -> {
                    retirement.accept(deleted);
                    return apply(catalog -> catalog.withRetired(deleted), ChangeTerms.NONE);
                })
                .thenAccept(_ -> {});
    }

    @Override
    public void onChange(Consumer<Catalog> listener) {
        stored.onChange(listener);
    }

    /**
     * It may have to read the changes before this one from the store. It confirms only to a sender that counts the same nodes as
     * live, since one with an older layout would leave out a node that has just joined. They must be at the same addresses,
     * or this process might confirm for a namesake.
     */
    private boolean learn(byte[] message) {
        try {
            Announcement sent = Records.fromBytes(message, Announcement.class);
            stored.learn(fibers.call(() -> CatalogDelta.fromBytes(sent.delta())));
            return sent.audience() == fingerprint(audience.get().live()) && sent.addresses() == addressesFingerprint();
        } catch (SluiceException _) {
            return false;
        }
    }

    private Change apply(UnaryOperator<Catalog> change, ChangeTerms terms) {
        CatalogDelta delta = stored.store(change, terms);
        if (lastTold == null || !lastTold.isOf(delta)) lastTold = new Telling(delta, fibers.supply(() -> tell(delta)));
        Change told = fibers.await(lastTold.outcome());
        if (told.acknowledged() && !told.missesAbsent()) newNames.onKnownToAll(delta.version());
        return told;
    }

    private Change tell(CatalogDelta delta) {
        Audience nodes = audience.get();
        long addresses = addressesFingerprint();
        byte[] message = fibers.call(
                () -> Records.toBytes(new Announcement(fingerprint(nodes.live()), delta.toBytes(), addresses)));
        var live = Broadcast.call(transport, nodes.live(), CHANGED, message);

        var absent = Broadcast.call(transport, nodes.absent(), CHANGED, message);
        fibers.waitFor(absent, ABSENT_PATIENCE_MILLIS);
        Footing known = footing;
        Map<String, byte[]> replies = fibers.await(live);
        // Whoever it left out must have joined since, which a node that was cut off cannot tell.
        boolean toldAll =
                (known == null || known.knowsMembers()) && audience.get().live().equals(nodes.live());
        return new Change(
                toldAll
                        && !nodes.live().isEmpty()
                        && confirmations(replies) == nodes.live().size(),
                (known != null && !known.isLiveMember())
                        || replies.values().stream().anyMatch(SharedCatalog::mayHaveTwin)
                        || (!nodes.absent().isEmpty()
                                && (!absent.isDone()
                                        || absent.join().values().stream().anyMatch(SharedCatalog::mayHaveTwin)
                                        || confirmations(absent.join())
                                                < nodes.absent().size())));
    }

    private long addressesFingerprint() {
        Footing known = footing;
        return fingerprint(known == null ? List.of() : known.liveAddresses());
    }

    /** Nodes compare it, so it must not depend on the feature level that each knows. */
    private static long fingerprint(List<String> texts) {
        CRC32C crc = new CRC32C();
        crc.update(new Encoder().strings(texts).toBytes());
        return crc.getValue();
    }

    private static boolean mayHaveTwin(byte[] reply) {
        Confirmation answer = Records.fromBytes(reply, Confirmation.class);
        return answer.confirmed() && answer.mayHaveTwin();
    }

    private static long confirmations(Map<String, byte[]> replies) {
        return replies.values().stream()
                .filter(reply -> Records.fromBytes(reply, Confirmation.class).confirmed())
                .count();
    }

    /** What callers do next may take long, and must not hold up the protocol. */
    private <T> CompletableFuture<T> offFiber(Supplier<T> body) {
        return fibers.supply(body).whenCompleteAsync((_, _) -> {}, fibers::offload);
    }
}
