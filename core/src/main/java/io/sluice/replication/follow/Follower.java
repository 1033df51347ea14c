package io.sluice.replication.follow;

import io.sluice.binary.CorruptDataException;
import io.sluice.cluster.NodeStatus;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.id.ShardId;
import io.sluice.replication.message.Acknowledged;
import io.sluice.replication.message.AwaitVisible;
import io.sluice.replication.message.CopyReport;
import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Moment;
import io.sluice.runtime.ShardTurns;
import io.sluice.runtime.Signal;
import io.sluice.schema.OneField;
import io.sluice.schema.Records;
import io.sluice.transport.Transport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node's copies informed: it takes hints, and schedules the reads of heads. */
public final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    /** Stands for the writer of copies whose owner is not known yet. */
    private static final String UNKNOWN = "";

    private static final long TWIN_POLL_MILLIS = 200;
    private static final long FAREWELL_MILLIS = 3_000;

    /** On a very slow store a read begins this often at most, whether or not the last has ended. A proof is then this much older than a read is long. */
    private static final long OVERLAPPING_READS_MILLIS = 1_500;

    /** No hints come from another region, so reads are how its checkpoints are found. Each of a sealed head also reads the owner records. */
    private static final long LEADER_POLL_MILLIS = 400;

    private static final long SPARING_POLL_MILLIS = 800;

    private final NodeContext node;
    private final Consumer<String> onSealed;
    private final Consumer<String> onDamaged;
    private final SliceFetcher sliceFetcher;
    private final HeadReader headReader;
    private final LogWatch logWatch;
    private final Signal wake;
    private final DecodedHeads heads;
    private final ShardTurns firstLoads;
    private final Map<ShardId, Copy> copies = new ConcurrentHashMap<>();

    /** The same copies. */
    private final SortedMap<ShardId, Copy> inOrder = new TreeMap<>();

    private final Set<String> reading = new HashSet<>();
    private String lastSealed = UNKNOWN;
    private final Set<ShardId> wanted = new HashSet<>();
    private volatile boolean stopped;

    /** The two are told of each writer whose head is found so. */
    public Follower(NodeContext node, Consumer<String> onSealed, Consumer<String> onDamaged) {
        this.node = node;
        this.onSealed = onSealed;
        this.onDamaged = onDamaged;
        this.sliceFetcher = new SliceFetcher(node);
        this.wake = new Signal(node.fibers());
        this.heads = new DecodedHeads(node.fibers());
        this.firstLoads =
                new ShardTurns(node.fibers(), node.passes(), node.bucket().budget()::share);
        this.headReader = new HeadReader(node, heads, this::learn, wake::raise);
        this.logWatch = new LogWatch(node, inOrder.values(), copies::get);
    }

    /** A running one for copies of another region's shards, as in {@link NodeContext#inBucket}. It takes no calls from other nodes. */
    public static Follower ofLeader(NodeContext link) {
        Follower follower = new Follower(link, _ -> {}, _ -> {});
        follower.startReading();
        return follower;
    }

    public void start() {
        handle(Messages.HINT, request -> onHint(heads.decode(request)));
        handle(Messages.PACKS_STORED, request -> {
            Head upcoming = Head.decode(request);
            fetchSlices(upcoming, copiesIn(upcoming));
            return Messages.EMPTY;
        });
        handle(Messages.AWAIT_VISIBLE, request -> {
            // The writer takes this answer for that of every process with the name.
            if (node.cluster().mayHaveTwin()) return askAgainSoon();
            AwaitVisible asked = Records.fromBytes(request, AwaitVisible.class);
            Copy copy = copies.get(asked.shard());
            // A copy that opens later starts from a later read of the head.
            boolean done = copy == null || copy.awaitVisible(asked.checkpoint(), Messages.TIMEOUT.toMillis() / 2);
            // The search that follows the refresh would be refused, and the next proof is on its way.
            if (copy != null && copy.awaitsProofInOwnName()) return askAgainSoon();
            return OneField.of(done);
        });
        handle(Messages.HAS_STOPPED, _ -> OneField.of(stopped && !node.cluster().mayHaveTwin()));
        startReading();
    }

    private void startReading() {
        node.fibers().start(this::scheduleReads);
        node.fibers().start(logWatch::run);
    }

    /** The writer repeats its call at once. */
    private byte[] askAgainSoon() {
        node.fibers().sleep(TWIN_POLL_MILLIS);
        return OneField.of(false);
    }

    /** Stops serving for good, and gives its writers a few seconds to take note. */
    public void leave() {
        stopped = true;
        long deadline = node.now() + FAREWELL_MILLIS;
        node.fibers()
                .await(CompletableFuture.allOf(inOrder.values().stream()
                        .flatMap(copy -> Stream.ofNullable(copy.source().writer()))
                        .map(Keys::nodeOf)
                        .distinct()
                        .map(writer -> node.fibers().run(() -> sayFarewell(writer, deadline)))
                        .toArray(CompletableFuture<?>[]::new)));
    }

    private void sayFarewell(String writerNode, long deadline) {
        while (node.now() < deadline) {
            CompletableFuture<byte[]> reply =
                    node.transport().call(writerNode, Messages.FAREWELL, Messages.EMPTY, Messages.TIMEOUT);
            node.fibers().waitFor(reply, deadline - node.now());
            if (reply.state() != Future.State.SUCCESS || OneField.flag(reply.join())) return;
        }
    }

    /** Opens and closes copies to match. */
    public void keep(Collection<ShardId> shards) {
        Set<ShardId> kept = Set.copyOf(shards);
        List.copyOf(inOrder.keySet()).stream()
                .filter(shard -> !kept.contains(shard))
                .forEach(this::drop);
        shards.forEach(this::add);
    }

    public void add(ShardId shard) {
        wanted.add(shard);
        if (!copies.containsKey(shard)) open(shard, null);
    }

    public void drop(ShardId shard) {
        wanted.remove(shard);
        Copy copy = copies.get(shard);
        if (copy != null) copy.close();
    }

    /** The shard's copy, if it is open. Any thread may call it. */
    public @Nullable Copy copy(ShardId shard) {
        Copy copy = copies.get(shard);
        return copy != null && copy.isOpen() && !stopped ? copy : null;
    }

    /** How many copies it keeps. */
    public int size() {
        return wanted.size();
    }

    /** Also true of a copy that is closing. Any thread may call it. */
    public boolean has(ShardId shard) {
        return copies.containsKey(shard);
    }

    public void reopen(ShardId shard) {
        Copy copy = copy(shard);
        if (copy != null) copy.close();
    }

    public void onCatalog() {
        inOrder.values().forEach(copy -> copy.unseen().onCatalog());
    }

    public List<NodeStatus.CopyStatus> status() {
        return inOrder.values().stream()
                .filter(Copy::isOpen)
                .map(Follower::statusOf)
                .toList();
    }

    private static NodeStatus.CopyStatus statusOf(Copy copy) {
        return copy.freshness() != null && copy.storage().isPartial()
                ? copy.status().asPartial()
                : copy.status();
    }

    /** This node's own writer has stored a head. That write proves as much as a read would. */
    public void onPublishedHere(Head head, List<Manifest> manifests, Moment sentAt, Acknowledged acknowledged) {
        for (Manifest manifest : manifests) {
            Copy copy = copy(manifest.shard());
            if (copy != null) copy.remember(manifest);
        }
        List<Copy> concerned = copiesIn(head);
        learn(head, concerned);
        logWatch.onAnswer(acknowledged, sentAt);
        for (Copy copy : concerned) {
            if (headReader.proveIfHeld(head, copy, sentAt)) copy.source().onRead(sentAt.millis());
        }
    }

    private void open(ShardId shard, @Nullable Copy closed) {
        Copy copy = new Copy(node, shard, sliceFetcher, firstLoads, logWatch::askSoon, closed);
        copies.put(shard, copy);
        inOrder.put(shard, copy);
        wake.raise();
        node.fibers().start(() -> {
            copy.run();
            copies.remove(shard);
            inOrder.remove(shard);
            // An importer needs the log's records again, and not just to know of them.
            if (wanted.contains(shard)) open(shard, node.importHost() == null ? copy : null);
            node.statusChanged().run();
        });
    }

    private byte[] onHint(Head head) {
        List<Copy> concerned = copiesIn(head);
        learn(head, concerned);
        long now = node.now();
        long heartbeatMillis = Messages.heartbeatMillis(head, node.passes());
        for (Copy copy : concerned) {
            copy.source().onHint(head.writer(), now, heartbeatMillis);
            Head.Entry entry = copy.source().entry();
            if (entry != null
                    && entry.copies().contains(node.name())
                    && copy.needsProof()
                    && !reading.contains(head.writer())) {
                copy.source().readSoon();
                wake.raise();
            }
        }
        return CopyReport.encodeAll(concerned.stream().map(Copy::report).toList());
    }

    /** Every checkpoint in a stored head is published history, however the head came and even if it is sealed. */
    private void learn(Head head, List<Copy> concerned) {
        fetchSlices(head, concerned);
        for (Copy copy : concerned) {
            Head.Entry entry = copy.entryIn(head);
            if (entry != null) copy.onEntry(head, entry);
        }
        logWatch.onHead(head);
        if (head.sealed()) lastSealed = head.writer();
        if (head.sealed()) onSealed.accept(head.writer());
    }

    private void fetchSlices(Head head, List<Copy> concerned) {
        if (node.importHost() == null && Keys.nodeOf(head.writer()).equals(node.name())) return;
        List<SliceFetcher.Want> wants = new ArrayList<>();
        for (Copy copy : concerned) {
            Head.Entry entry = copy.entryIn(head);
            if (entry != null && copy.wantsSlice(entry.checkpoint()))
                wants.add(new SliceFetcher.Want(copy, entry.checkpoint()));
        }
        sliceFetcher.fetch(wants);
    }

    private List<Copy> copiesIn(Head head) {
        return head.entries().stream()
                .map(entry -> copy(entry.shard()))
                .filter(Objects::nonNull)
                .toList();
    }

    private void scheduleReads() {
        boolean hadTwin = false;
        while (true) {
            headReader.tidy();
            heads.tidy();
            boolean mayHaveTwin = node.cluster().mayHaveTwin();
            // The twin may have confirmed refreshes since the last proofs, so those do not count.
            if (hadTwin && !mayHaveTwin)
                copies.values().forEach(copy -> copy.source().readSoon());
            hadTwin = mayHaveTwin;
            Map<String, List<Copy>> byWriter = inOrder.values().stream()
                    .filter(Copy::isOpen)
                    .collect(Collectors.groupingBy(
                            copy -> Objects.requireNonNullElse(copy.source().writer(), UNKNOWN),
                            TreeMap::new,
                            Collectors.toList()));
            long wait = mayHaveTwin ? TWIN_POLL_MILLIS : 1_000;
            boolean sparing = node.bucket().budget().underPressure();
            for (Map.Entry<String, List<Copy>> group : byWriter.entrySet()) {
                if (reading.contains(group.getKey())) continue;
                long dueIn = group.getValue().stream()
                                .mapToLong(copy -> nextReadAt(copy.source(), sparing))
                                .min()
                                .orElseThrow()
                        - node.now();
                if (dueIn <= 0) startRead(group.getKey(), group.getValue());
                else wait = Math.min(wait, dueIn);
            }
            long gap = Math.min(wait, node.passes().urgentGapMillis(size()));
            if (gap > 0) node.fibers().sleep(gap);
            wake.await(wait - gap);
        }
    }

    private long nextReadAt(FollowedWriter source, boolean sparing) {
        if (node.importHost() == null) return source.nextReadAt(sparing);
        boolean slowly = sparing || source.writer() == null || lastSealed.equals(source.writer());
        return Math.min(
                source.nextReadAt(sparing), source.readAt() + (slowly ? SPARING_POLL_MILLIS : LEADER_POLL_MILLIS));
    }

    private void startRead(String writer, List<Copy> group) {
        reading.add(writer);
        long now = node.now();
        group.forEach(copy -> copy.source().onRead(now));
        boolean overlaps = node.bucket().health().isVerySlow();
        if (overlaps) {
            node.fibers().start(() -> {
                node.fibers().sleep(OVERLAPPING_READS_MILLIS);
                allowNextRead(writer);
            });
        }
        node.fibers().start(() -> {
            try {
                if (writer.equals(UNKNOWN)) headReader.findOwners(group);
                else headReader.read(writer, group);
            } catch (CancellationException _) {
                // They were closed meanwhile, or have heard of a later term.
            } catch (CorruptDataException e) {
                LOG.error("cannot follow {}: {}", group.getFirst().shard(), e.getMessage());
                onDamaged.accept(writer);
            }
            if (!overlaps) allowNextRead(writer);
        });
    }

    private void allowNextRead(String writer) {
        reading.remove(writer);
        wake.raise();
    }

    private void handle(Transport.Action action, UnaryOperator<byte[]> handler) {
        node.transport().register(action, (_, request) -> node.fibers().supply(() -> handler.apply(request)));
    }
}
