package io.sluice.runtime;

import io.sluice.id.ShardId;
import io.sluice.load.Passes;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lines up one kind of a node's work on its shards, such as their takeovers, when those are many. Begun together, thousands would all end
 * late, take a thread each and run the store out of requests. So those that something <i>awaits</i> go first, and the rest follow at the pace
 * of the node's share. For fibers only.
 */
public final class ShardTurns {
    private static final int MOST_AT_ONCE = 128;

    /** With those that only wait for a request which they share. That takes most of a takeover's time, and no processor. */
    private static final int MOST_WITH_SHARING = 3 * MOST_AT_ONCE;

    /** So few leave the processors to those that are awaited. They are also the first to go, before anybody has asked. */
    private static final int MOST_BESIDE_AWAITED = 24;

    /** So many need not wait for the share, as other urgent requests do not. */
    private static final double BURST = 400;

    /** One that takes longer is loading, or stuck, and holds up no other. */
    private static final long LONGEST_TURN_MILLIS = 5_000;

    /** About a second's worth, so their copies' proofs outlast the wait. Each write of the old head frees so many. */
    private static final int FREED_AHEAD = 256;

    private static final long POLL_MILLIS = 20;

    private final Fibers fibers;
    private final Passes passes;
    private final DoubleSupplier perSecond;
    private final Signal wake;
    private final Set<ShardId> unfinished = new HashSet<>();
    private final SequencedMap<ShardId, CompletableFuture<Boolean>> waiting = new LinkedHashMap<>();
    private final SequencedSet<ShardId> awaited = new LinkedHashSet<>();
    private final SequencedMap<ShardId, Long> begunAt = new LinkedHashMap<>();
    private final Set<ShardId> awaitedUnderWay = new HashSet<>();
    private final Set<ShardId> sharing = new HashSet<>();
    private boolean dealing;
    private int room;
    private long dealt;

    /** @param perSecond how many turns the node's share of requests pays for */
    public ShardTurns(Fibers fibers, Passes passes, DoubleSupplier perSecond) {
        this.fibers = fibers;
        this.passes = passes;
        this.perSecond = perSecond;
        this.wake = new Signal(fibers);
    }

    /** The shard is about to ask for its turn. */
    public void expect(ShardId shard) {
        unfinished.add(shard);
    }

    /** Returns once the work on the shard may begin, or {@link #end} was called. */
    public void await(ShardId shard) {
        expect(shard);
        if (!passes.areMany(unfinished.size())) return;
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        waiting.put(shard, turn);
        if (!dealing) fibers.start(this::deal);
        dealing = true;
        fibers.waitFor(turn, Fibers.FOREVER);
    }

    /** A request waits for the shard, or its copies lack a write. */
    public void hasten(ShardId shard) {
        if (begunAt.containsKey(shard)) awaitedUnderWay.add(shard);
        else if (unfinished.contains(shard) && awaited.add(shard)) wake.raise();
    }

    /** All that is left of its work is to wait for requests that it shares with other shards. */
    public void share(ShardId shard) {
        if (begunAt.containsKey(shard)) sharing.add(shard);
    }

    /** The work is done, or is no longer wanted. */
    public void end(ShardId shard) {
        unfinished.remove(shard);
        awaited.remove(shard);
        if (forgetTurn(shard)) room = Math.min(MOST_AT_ONCE, room + 2);
        CompletableFuture<Boolean> turn = waiting.remove(shard);
        if (turn != null) turn.complete(false);
    }

    private boolean forgetTurn(ShardId shard) {
        awaitedUnderWay.remove(shard);
        sharing.remove(shard);
        return begunAt.remove(shard) != null;
    }

    /** It grows while the line moves. */
    public long dealt() {
        return dealt;
    }

    /** Those that have had their turn or need none, and the next in line. */
    public Collection<ShardId> upcoming() {
        Set<ShardId> soon = new HashSet<>(unfinished);
        waiting.keySet().stream()
                .filter(shard -> !awaited.contains(shard))
                .skip(passes.shardsWorth(FREED_AHEAD))
                .forEach(soon::remove);
        return soon;
    }

    private void deal() {
        double credit = BURST;
        room = MOST_BESIDE_AWAITED;
        while (!waiting.isEmpty()) {
            long now = fibers.millis();
            while (!begunAt.isEmpty() && now - begunAt.firstEntry().getValue() >= LONGEST_TURN_MILLIS)
                forgetTurn(begunAt.firstEntry().getKey());
            for (ShardId next = next(credit); next != null; next = next(credit)) {
                credit = Math.max(0, credit - 1);
                begunAt.put(next, now);
                dealt++;
                if (awaited.remove(next)) awaitedUnderWay.add(next);
                Objects.requireNonNull(waiting.remove(next)).complete(true);
            }

            wake.await(POLL_MILLIS);

            double earned = perSecond.getAsDouble() * (double) (fibers.millis() - now) / 1_000;
            credit = Math.max(credit, Math.min(MOST_BESIDE_AWAITED, credit + earned));
        }
        dealing = false;
    }

    private @Nullable ShardId next(double credit) {
        if (waiting.isEmpty()) return null;
        for (ShardId shard : awaited) {
            if (waiting.containsKey(shard)) return awaitedUnderWay.size() < MOST_AT_ONCE ? shard : null;
        }
        int others = begunAt.size() - awaitedUnderWay.size();
        boolean hasRoom = awaitedUnderWay.isEmpty()
                ? others - sharing.size() < passes.shardsWorth(room) && others < passes.shardsWorth(MOST_WITH_SHARING)
                : others < passes.shardsWorth(MOST_BESIDE_AWAITED);
        return hasRoom && credit >= 1 ? waiting.firstEntry().getKey() : null;
    }
}
