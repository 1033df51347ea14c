package io.sluice.probe;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Concatenation;
import io.sluice.blob.Errand;
import io.sluice.blob.GiveUp;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.Trouble;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.format.Keys;
import io.sluice.runtime.Fibers;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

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
    /** Enough to show a slow link. */
    private static final int MAX_BYTES = 4 << 20;

    private final Fibers fibers;
    private final Bucket bucket;
    private final Transport transport;
    private final ClusterView cluster;
    private final ProbeKeys keys;
    private boolean convalescing;

    public WriteTrials(Fibers fibers, Bucket bucket, Transport transport, ClusterView cluster) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.transport = transport;
        this.cluster = cluster;
        this.keys = new ProbeKeys(fibers, bucket);
        transport.register(
                TRY,
                (_, request) -> fibers.supply(() -> {
                    Decoder in = new Decoder(request);
                    Errand errand = new Errand(in.choice(Errand.Verb.values()), in.string(), in.number());
                    return new Encoder().flag(worksAtOnce(errand)).toBytes();
                }));
        transport.register(
                KNOCK,
                (_, request) -> fibers.supply(() -> new Encoder()
                        .flag(admitsWrites(new Decoder(request).string()))
                        .toBytes()));
    }

    public void run() {
        long gap = LOOK_EVERY_MILLIS;
        while (true) {
            fibers.sleep(LOOK_EVERY_MILLIS);
            List<Trouble> suspects = bucket.health().suspectWrites(STUCK_MILLIS);
            if (suspects.isEmpty()) {
                gap = LOOK_EVERY_MILLIS;
            } else if (convalescing) {
                suspects.getFirst().onWorkedElsewhere(true);
            } else if (acquits(suspects.getFirst())) {
                gap = LOOK_EVERY_MILLIS;
            } else {
                if (suspects.getFirst().isOnlyHere())
                    convalesce(suspects.getFirst().errand());
                fibers.sleep(gap);
                gap = Math.min(LONGEST_GAP_MILLIS, 2 * gap);
            }
        }
    }

    /** Tries the like on both nodes, and says whether that has cleared this one. */
    private boolean acquits(Trouble stuck) {
        List<Trouble> failing = bucket.health().suspectWrites(0);
        if (stuck.isOnlyHere() || !worksElsewhere(stuck.errand())) return false;
        boolean failsHere = !worksAtOnce(stuck.errand());
        String key = stuck.errand().key();
        if (failsHere || differsForASuccessor(key) || (isOfCatalog(key) && admitsWritesElsewhere(key))) {
            stuck.onWorkedElsewhere(failsHere);
            return false;
        }
        stuck.onLikeWorked();
        // A failover claims many shards at once, and they cannot wait for a trial each.
        failing.stream()
                .filter(trouble -> !differsForASuccessor(trouble.errand().key()))
                .filter(trouble -> !isOfCatalog(trouble.errand().key()))
                .forEach(Trouble::onLikeWorked);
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

    private boolean worksElsewhere(Errand errand) {
        return askAPeer(
                TRY,
                peer -> new Encoder()
                        .number(errand.verb().ordinal())
                        .string(errand.key().replace(Keys.WRITERS + cluster.localNode(), Keys.WRITERS + peer))
                        .number(errand.size()));
    }

    private boolean admitsWritesElsewhere(String key) {
        return askAPeer(KNOCK, _ -> new Encoder().string(key));
    }

    private boolean askAPeer(Transport.Action action, Function<String, Encoder> request) {
        Layout layout = cluster.layout();
        List<String> peers = layout.nodes().keySet().stream()
                .filter(node -> layout.isAlive(node) && !node.equals(cluster.localNode()))
                .toList();
        if (peers.isEmpty()) return false;
        String peer = peers.get(fibers.random().nextInt(peers.size()));
        CompletableFuture<byte[]> reply =
                transport.call(peer, action, request.apply(peer).toBytes(), TIMEOUT);
        fibers.waitFor(reply, Fibers.FOREVER);
        return !reply.isCompletedExceptionally() && new Decoder(reply.join()).flag();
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
                    new Errand(Errand.Verb.PUT, target, bytes.length),
                    store -> store.put(target, BlobStore.Body.of(bytes), NEVER));
            return false;
        } catch (BlobException e) {
            return Requests.deniesCondition(e);
        } catch (CancellationException _) {
            return false;
        }
    }

    /** A node that has lost its primaries writes nothing, and would look well. So it tries on until a write works. */
    private void convalesce(Errand errand) {
        convalescing = true;
        fibers.start(() -> {
            imitate(errand, bucket.requests(Priority.URGENT, () -> true));
            convalescing = false;
        });
    }

    private boolean worksAtOnce(Errand errand) {
        try {
            imitate(errand, briefly());
            return true;
        } catch (BlobException | CancellationException _) {
            return false;
        }
    }

    private Requests briefly() {
        long deadline = fibers.millis() + TIMEOUT.toMillis();
        return bucket.requests(Priority.URGENT, () -> fibers.millis() < deadline)
                .givingUp(GiveUp.AT_ONCE);
    }

    /** The key ends as the real one does, since stores and proxies have rules by name. */
    private void imitate(Errand errand, Requests requests) {
        String key = Keys.newProbe(fibers.random()) + "/" + errand.key();
        Concatenation content = new Concatenation();
        content.add(new byte[Math.clamp(errand.size(), 1, MAX_BYTES)]);
        try {
            if (errand.verb() == Errand.Verb.UPLOAD) requests.putInParts(key, content);
            else requests.putWhole(key, content);
        } finally {
            keys.discard(key);
        }
    }
}
