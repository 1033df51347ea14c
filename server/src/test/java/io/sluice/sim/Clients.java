package io.sluice.sim;

import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends writes, gets and refreshes to every primary that will take them, deposed ones included. */
final class Clients {
    private final World world;
    private final List<SimNode> nodes;
    private final Promises promises;
    private final double refreshRate;
    private int operations;

    Clients(World world, List<SimNode> nodes, Promises promises, double refreshRate) {
        this.world = world;
        this.nodes = nodes;
        this.promises = promises;
        this.refreshRate = refreshRate;
    }

    void sendSome(double rate) {
        for (SimNode node : nodes) {
            SimNode.Run run = node.run();
            run.primaries.forEach((shard, primary) -> {
                if (!primary.takesWrites() || !world.chance(rate)) return;
                run.fibers.deliver(world.random().nextLong(100), () -> {
                    if (!primary.takesWrites()) return;
                    if (world.chance(0.15)) get(shard, primary);
                    else write(shard, primary);
                });
            });
        }
    }

    CompletableFuture<Void> write(ShardId shard, ModelPrimary primary) {
        int operation = operations++;
        boolean retired = promises.history(shard).retired;
        long refreshMillis = nodes.getFirst().run().refreshIntervalMillis(shard);
        try {
            return primary.write(operation).thenAccept(seqNo -> {
                promises.require(!retired, () -> shard + " takes a write after it was deleted");
                promises.onAcknowledged(shard, primary.term(), operation, refreshMillis);
                if (world.chance(refreshRate)) refresh(shard, primary, seqNo);
            });
        } catch (SluiceException rejected) {
            return CompletableFuture.failedFuture(rejected);
        }
    }

    private void refresh(ShardId shard, ModelPrimary primary, long seqNo) {
        ShardHistory history = promises.history(shard);
        primary.link()
                .awaitVisible(seqNo, world.chance(0.5))
                .thenRun(() -> history.visibleSeqNo = Math.max(history.visibleSeqNo, seqNo));
    }

    private void get(ShardId shard, ModelPrimary primary) {
        BitSet before = (BitSet) promises.history(shard).acknowledged.clone();
        primary.read()
                .thenAccept(seen -> promises.require(
                        Promises.includes(seen, before),
                        () -> "a get on " + shard + " in term " + primary.term() + " misses an acknowledged write"));
    }
}
