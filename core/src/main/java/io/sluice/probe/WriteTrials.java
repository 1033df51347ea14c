package io.sluice.probe;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Concatenation;
import io.sluice.blob.FailureStreak;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.RetryLimit;
import io.sluice.blob.StoreRequest;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.format.Keys;
import io.sluice.runtime.Fibers;
import io.sluice.schema.OneField;
import io.sluice.schema.Records;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whose fault it is that an urgent write keeps failing, by asking another node to try the like. If that works,
 * this node reports that it cannot use the store, and loses its primaries. If not, moving them would only add failovers to
 * the outage.
 */
public final class WriteTrials {
    private static final Transport.Action TRY = new Transport.Action("probe.write", Transport.Lane.CONTROL);
    private static final Transport.Action KNOCK = new Transport.Action("probe.knock", Transport.Lane.CONTROL);
    private static final BlobStore.Condition NEVER = new BlobStore.Condition.Matches("\"" + "0".repeat(32) + "\"");
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final long STUCK_MILLIS = 1_000;
    private static final long LOOK_EVERY_MILLIS = 250;
    private static final long LONGEST_GAP_MILLIS = 8_000;
    private static final int KNOCKS = 3;
    /** Enough to show a slow link. */
    private static final int MAX_BYTES = 4 << 20;

    private final Fibers fibers;
    private final Bucket bucket;
    private final Transport transport;
    private final ClusterView cluster;
    private final ProbeKeys keys;
    private final Set<String> kindsOnTrial = new HashSet<>();
    private final Set<String> convalescingKeys = new HashSet<>();

    public WriteTrials(Fibers fibers, Bucket bucket, Transport transport, ClusterView cluster) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.transport = transport;
        this.cluster = cluster;
        this.keys = new ProbeKeys(fibers, bucket);
        transport.register(
                TRY,
                (_, request) ->
                        fibers.supply(() -> OneField.of(worksAtOnce(Records.fromBytes(request, StoreRequest.class)))));
        transport.register(
                KNOCK, (_, request) -> fibers.supply(() -> OneField.of(admitsWrites(OneField.string(request)))));
    }

    /** Each kind of key has trials of its own, so that one which fails on every node hides no other. */
    public void run() {
        fibers.start(new SpeedTrials(fibers, bucket, this, cluster.localNode())::run);
        while (true) {
            fibers.sleep(LOOK_EVERY_MILLIS);
            for (FailureStreak suspect : bucket.health().suspectWrites(STUCK_MILLIS)) {
                String kind = kindOf(suspect);
                if (convalescingKeys.contains(suspect.storeRequest().key())) suspect.onWorkedElsewhere(true);
                else if (kindsOnTrial.add(kind)) fibers.start(() -> holdTrials(kind));
            }
        }
    }

    private static String kindOf(FailureStreak streak) {
        String key = streak.storeRequest().key();
        return Keys.parseSegmentKey(key) != null ? "segments" : key.split("/", 2)[0];
    }

    private List<FailureStreak> suspects(String kind, long millis) {
        return bucket.health().suspectWrites(millis).stream()
                .filter(streak -> kindOf(streak).equals(kind))
                .filter(streak ->
                        !convalescingKeys.contains(streak.storeRequest().key()))
                .toList();
    }

    private void holdTrials(String kind) {
        Set<FailureStreak> tried = new HashSet<>();
        Set<String> asked = new HashSet<>();
        long gap = LOOK_EVERY_MILLIS;
        while (true) {
            List<FailureStreak> suspects = suspects(kind, STUCK_MILLIS);
            if (suspects.isEmpty()) break;
            FailureStreak stuck = nextSuspect(suspects, tried);
            if (!stuck.isOnlyHere() && acquits(stuck, nextPeer(asked))) {
                gap = LOOK_EVERY_MILLIS;
            } else {
                if (stuck.isOnlyHere()) convalesce(stuck.storeRequest());
                fibers.sleep(gap);
                gap = Math.min(LONGEST_GAP_MILLIS, 2 * gap);
            }
            fibers.sleep(LOOK_EVERY_MILLIS);
        }
        kindsOnTrial.remove(kind);
    }

    /** Each has its turn: the oldest, and then the newest, which are the likeliest to have another cause. */
    private static FailureStreak nextSuspect(List<FailureStreak> suspects, Set<FailureStreak> tried) {
        for (FailureStreak suspect : suspects) {
            if (suspect.isOnlyHere()) return suspect;
        }
        List<FailureStreak> due = awaitingTurn(suspects, tried);
        FailureStreak next = due.contains(suspects.getFirst()) ? due.getFirst() : due.getLast();
        tried.add(next);
        return next;
    }

    @Nullable
    String nextPeer(Set<String> asked) {
        Layout layout = cluster.layout();
        List<String> peers = layout.nodes().keySet().stream()
                .filter(node -> layout.isAlive(node) && !node.equals(cluster.localNode()))
                .toList();
        if (peers.isEmpty()) return null;
        List<String> due = awaitingTurn(peers, asked);
        String next = due.get(fibers.random().nextInt(due.size()));
        asked.add(next);
        return next;
    }

    /** Once all have had a turn, the next round begins. */
    private static <T> List<T> awaitingTurn(List<T> all, Set<T> hadTurn) {
        hadTurn.retainAll(all);
        if (hadTurn.containsAll(all)) hadTurn.clear();
        return all.stream().filter(each -> !hadTurn.contains(each)).toList();
    }

    /** Tries the like on both nodes, and says whether that has cleared this one. */
    private boolean acquits(FailureStreak stuck, @Nullable String peer) {
        List<FailureStreak> failing = suspects(kindOf(stuck), 0);
        if (peer == null || !worksOn(peer, stuck.storeRequest())) return false;
        boolean failsHere = !worksAtOnce(stuck.storeRequest());
        String key = stuck.storeRequest().key();
        if (isOfCatalog(key)) {
            if (admitsWritesOf(peer, key)) stuck.onWorkedElsewhere(failsHere);
            // One peer's failure clears nobody, since the store may admit the next.
            return false;
        }
        if (failsHere || differsForASuccessor(key)) {
            stuck.onWorkedElsewhere(failsHere);
            return false;
        }
        // A failover claims many shards at once, and they cannot wait for a trial each.
        failing.forEach(FailureStreak::onLikeWorked);
        return true;
    }

    /** If the like works on both nodes, the store fails that very key, and a failover helps only by bringing another key. */
    private static boolean differsForASuccessor(String key) {
        return key.startsWith(Keys.WRITERS) || Keys.parseSegmentKey(key) != null;
    }

    /** A write that adds a field needs these, and only a failover takes it to another node. */
    private static boolean isOfCatalog(String key) {
        return key.equals(Keys.CATALOG) || key.startsWith(Keys.DEFINITIONS);
    }

    boolean worksOn(String peer, StoreRequest storeRequest) {
        return ask(
                peer,
                TRY,
                Records.toBytes(new StoreRequest(
                        storeRequest.verb(),
                        storeRequest.key().replace(Keys.WRITERS + cluster.localNode(), Keys.WRITERS + peer),
                        storeRequest.size())));
    }

    /** Many peers are asked, so a key that mostly fails for all would soon let a single write through. */
    private boolean admitsWritesOf(String peer, String key) {
        return IntStream.range(0, KNOCKS).allMatch(_ -> ask(peer, KNOCK, OneField.of(key)));
    }

    private boolean ask(String peer, Transport.Action action, byte[] request) {
        CompletableFuture<byte[]> reply = transport.call(peer, action, request, TIMEOUT);
        fibers.waitFor(reply, Fibers.FOREVER);
        return !reply.isCompletedExceptionally() && OneField.flag(reply.join());
    }

    /**
     * Whether a write of that very key gets as far as its condition, which cannot hold. In case the store ignores that, it
     * brings the key's own bytes, and goes beside a key that has none.
     */
    private boolean admitsWrites(String key) {
        if (bucket.health().unsafe() != null) return false;
        Requests requests = briefly();
        try {
            BlobStore.Blob stored = requests.get(key);
            String target = stored == null ? key + ".trial" : key;
            byte[] bytes = stored == null ? new byte[1] : stored.bytes();
            requests.send(
                    new StoreRequest(StoreRequest.Verb.PUT, target, bytes.length),
                    store -> store.put(target, BlobStore.Body.of(bytes), NEVER));
            return false;
        } catch (BlobException e) {
            return Requests.deniesCondition(e);
        } catch (CancellationException _) {
            return false;
        }
    }

    /** A node that has lost its primaries writes nothing, and would look well. So it tries on until a write works. */
    private void convalesce(StoreRequest storeRequest) {
        String key = keyLike(storeRequest);
        convalescingKeys.add(key);
        imitate(storeRequest, key, bucket.requests(Priority.URGENT, () -> true));
        convalescingKeys.remove(key);
    }

    boolean worksAtOnce(StoreRequest storeRequest) {
        try {
            imitate(storeRequest, keyLike(storeRequest), briefly());
            return true;
        } catch (BlobException | CancellationException _) {
            return false;
        }
    }

    private Requests briefly() {
        long deadline = fibers.millis() + TIMEOUT.toMillis();
        return bucket.requests(Priority.URGENT, () -> fibers.millis() < deadline)
                .givingUp(RetryLimit.AT_ONCE);
    }

    /** The key ends as the real one does, since stores and proxies have rules by name. */
    private String keyLike(StoreRequest storeRequest) {
        return Keys.newProbe(fibers.random()) + "/" + storeRequest.key();
    }

    private void imitate(StoreRequest storeRequest, String key, Requests requests) {
        Concatenation content = new Concatenation();
        content.add(new byte[Math.clamp(storeRequest.size(), 1, MAX_BYTES)]);
        try {
            if (storeRequest.verb() == StoreRequest.Verb.UPLOAD) requests.putInParts(key, content);
            else requests.putWhole(key, content);
        } finally {
            keys.discard(key);
        }
    }
}
