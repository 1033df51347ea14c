package io.sluice.replication.follow;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.format.Stored;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Moment;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a writer's head for all the copies that follow it, and draws their freshness proofs from it. Only a read
 * proves anything: a hint may have waited in a queue.
 */
final class HeadReader {
    private static final Logger LOG = LoggerFactory.getLogger(HeadReader.class);

    /** The copies of a wide new index would otherwise ask for their records faster than its primaries can write them. */
    private static final int MISSES_PER_ROUND = 16;

    private static final long ROUND_MILLIS = 900;

    /** A group's shards have seldom had more writers than it has members. */
    private static final int MOST_SAMPLES = 6;

    private static final long SAMPLING_MILLIS = 15_000;

    private static final long FOLDER_POLL_MILLIS = 50;
    private static final long FOLDER_PATIENCE_MILLIS = 3_000;

    private final NodeContext node;
    private final DecodedHeads heads;
    private final Runnable onOwnerRead;
    private final Set<Copy> readingOwner = new HashSet<>();
    private final BiConsumer<Head, List<Copy>> onHead;

    /** The copies that found no owner, in the order in which they look again. */
    private final SequencedSet<Copy> ownerless = new LinkedHashSet<>();

    private long nextRoundAt;

    /** {@code onOwnerRead} runs after each read of an owner record, which may have made a read of a head due. */
    HeadReader(NodeContext node, DecodedHeads heads, BiConsumer<Head, List<Copy>> onHead, Runnable onOwnerRead) {
        this.onOwnerRead = onOwnerRead;
        this.node = node;
        this.heads = heads;
        this.onHead = onHead;
    }

    void read(String writer, List<Copy> copies) {
        Requests requests =
                requestsFor(copies, copy -> writer.equals(copy.source().writer()));
        // Taken before the read: the owner record must name the same term before it and after it.
        Map<Copy, Long> terms = new LinkedHashMap<>();
        for (Copy copy : copies) {
            if (writer.equals(copy.source().writer()))
                terms.put(copy, copy.source().term());
        }
        Requests.Dated<Stored<Head>> read = Stored.datedHead(requests, writer, heads::decode);
        Head head = read.value().value();
        Moment sentAt = read.sentAt();
        terms.keySet().forEach(copy -> copy.source().onAnswered(sentAt.millis()));
        onHead.accept(head, copies);
        terms.forEach((copy, term) -> {
            if (!proveIfHeld(head, copy, sentAt)
                    && needsOwner(copy, Math.max(copies.size(), head.entries().size())))
                startOwnerRead(copy, () -> proveByOwner(head, copy, term, sentAt));
        });
    }

    void findOwners(List<Copy> copies) {
        // Each copy that opens comes here, so those that have asked in vain keep a pace of their own.
        boolean roundIsDue = node.now() >= nextRoundAt;
        if (roundIsDue) nextRoundAt = node.now() + ROUND_MILLIS;
        List<Copy> again =
                ownerless.stream().limit(roundIsDue ? MISSES_PER_ROUND : 0).toList();

        if (node.passes().areMany(unasked(copies).size()))
            node.fibers().waitFor(node.fibers().run(() -> findOwnersBySample(copies)), SAMPLING_MILLIS);
        Stream.concat(unasked(copies).stream(), again.stream()).toList().forEach(this::findOwner);
    }

    private List<Copy> unasked(List<Copy> copies) {
        return copies.stream()
                .filter(copy -> copy.isOpen() && copy.source().writer() == null && !ownerless.contains(copy))
                .toList();
    }

    /** After a restart, one copy's owner record leads to a head that names most of the others. */
    private void findOwnersBySample(List<Copy> copies) {
        // Only copies with an open folder share the request for a pack's manifests.
        long deadline = node.now() + FOLDER_PATIENCE_MILLIS;
        while (node.now() < deadline && !unasked(copies).stream().allMatch(Copy::hasFolder))
            node.fibers().sleep(FOLDER_POLL_MILLIS);
        for (int samples = 0; samples < MOST_SAMPLES; samples++) {
            List<Copy> left = unasked(copies);
            if (left.size() < node.passes().shardsWorth(MISSES_PER_ROUND)) return;
            Copy sample = left.get(node.fibers().random().nextInt(left.size()));
            Requests requests = node.bucket().requests(Priority.URGENT, sample::isOpen);
            Owner owner = readOwner(requests, sample);
            if (owner == null) return;
            onHead.accept(Stored.head(requests, owner.writer()).value(), left);
            left.forEach(copy -> copy.source().readSoon());
            onOwnerRead.run();
        }
    }

    private void findOwner(Copy copy) {
        ownerless.remove(copy);
        startOwnerRead(copy, () -> {
            if (readOwner(node.bucket().requests(Priority.URGENT, copy::isOpen), copy) == null) ownerless.add(copy);
            else if (!ownerless.isEmpty()) findOwner(ownerless.getFirst());
        });
    }

    /** Lets go of the copies that have closed, or have heard of an owner. */
    void tidy() {
        ownerless.removeIf(copy -> !copy.isOpen() || copy.source().writer() != null);
    }

    /** Nothing waits for it, so a record that cannot be read holds up no other copy's proofs. */
    private void startOwnerRead(Copy copy, Runnable read) {
        if (!readingOwner.add(copy)) return;
        node.fibers().start(() -> {
            try {
                read.run();
            } catch (CancellationException _) {
                // It was closed meanwhile, or has heard of a later term.
            } catch (CorruptDataException e) {
                LOG.error("cannot follow {}: {}", copy.shard(), e.getMessage());
            }
            readingOwner.remove(copy);
            onOwnerRead.run();
        });
    }

    /** Nobody else can claim a shard that a head holds, so that head had the latest checkpoint. */
    boolean proveIfHeld(Head head, Copy copy, Moment sentAt) {
        Head.Entry entry = copy.entryIn(head);
        if (entry == null || !head.holds(entry)) return false;
        prove(copy, Owner.Base.of(entry, null), sentAt, true);
        return true;
    }

    /** An owner record costs a request for each shard, which a takeover under way needs more if they are scarce, or the shards many. */
    private boolean needsOwner(Copy copy, int shards) {
        if (node.passes().areMany(shards))
            return !copy.hasRecentProof() && copy.source().takeTurnAtOwner(node.now());
        return !node.bucket().budget().underPressure() || !copy.hasRecentProof();
    }

    /** The shard was free to claim or not yet published. If nobody has claimed it even now, nobody had then. */
    private void proveByOwner(Head head, Copy copy, long term, Moment sentAt) {
        // A later term's first hint often comes while this waits its turn, and it could then prove nothing.
        BooleanSupplier wanted = () -> copy.isOpen() && copy.source().term() == term;
        Owner owner = readOwner(node.bucket().requests(Priority.URGENT, wanted), copy);
        if (owner == null || owner.term() != term) return;
        Head.Entry entry = head.entry(copy.shard(), term);
        Pointer base = owner.base().checkpoint();
        if (base != null) copy.onUnpublished(base.id(), owner.base().log());
        prove(copy, entry == null ? owner.base() : Owner.Base.of(entry, null), sentAt, false);
    }

    private void prove(Copy copy, Owner.Base latest, Moment sentAt, boolean held) {
        Pointer checkpoint = latest.checkpoint();
        if (checkpoint == null) return;
        copy.aimAtIfNew(checkpoint);
        // The writer neither waits for a copy that it does not list nor keeps files for it.
        // An importer needs neither, since it only passes on what it has loaded whole.
        if (latest.copies().contains(node.name()) || node.importHost() != null)
            copy.proveUnlessFenced(checkpoint.id(), sentAt, held);
    }

    private static @Nullable Owner readOwner(Requests requests, Copy copy) {
        Stored<Owner> stored = Stored.owner(requests, copy.shard());
        if (stored == null || stored.value().isTombstone()) return null;
        Owner owner = stored.value();
        if (owner.term() > copy.source().term()) copy.source().readSoon();
        copy.source().onOwner(owner.term(), owner.writer());
        return owner;
    }

    private Requests requestsFor(List<Copy> copies, Predicate<Copy> concerned) {
        return node.bucket().requests(Priority.URGENT, () -> copies.stream().anyMatch(concerned.and(Copy::isOpen)));
    }
}
