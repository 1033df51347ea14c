package io.sluice.search.gather;

import io.sluice.capacity.Cancellable;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.runtime.Moment;
import io.sluice.runtime.Trace;
import io.sluice.search.gather.FanOut.Purpose;
import io.sluice.search.gather.FanOut.Round;
import io.sluice.search.gather.Sections.Section;
import io.sluice.search.message.NodeQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** One call to a {@link Relay}. What that does not answer for is asked for directly, so a relay's trouble costs only time. */
final class RelayCall implements Peers.Listener {
    private final FanOut fanOut;
    private final ResolvedSearch search;
    private final Peers peers;
    private final Peer relay;
    private final Section section;
    private final Purpose purpose;
    private final Moment sent;
    private final CompletableFuture<List<PartialResult>> result = new CompletableFuture<>();
    private final AtomicBoolean settled = new AtomicBoolean();

    RelayCall(FanOut fanOut, ResolvedSearch search, Peers peers, Peer relay, Section section, Purpose purpose) {
        this.fanOut = fanOut;
        this.search = search;
        this.peers = peers;
        this.sent = peers.moment();
        this.relay = relay;
        this.section = section;
        this.purpose = purpose;
    }

    CompletableFuture<List<PartialResult>> start(NodeQuery query, Round round) {
        long sentNanos = peers.now();
        CompletableFuture<byte[]> reply = peers.relay(relay, Relay.request(query, round.deadlineNanos() - sentNanos));
        peers.watch(relay, reply, round.pace(), round.deadlineNanos(), this);
        Cancellable.cancelWhenDone(result, reply);
        Cancellable.cancelWhenDone(purpose.until(), result);
        reply.thenApply(this::read).whenComplete((answered, failure) -> {
            if (failure == null) {
                long tookNanos = peers.now() - sentNanos;
                round.pace().answered(tookNanos);
                Trace.RELAY_CALL.tookNanos(tookNanos);
            }
            if (result.isDone() || settled.getAndSet(true)) return;
            if (failure == null) answered.forEach(part -> fanOut.onAnswered(part, query));
            if (failure == null) askForRest(answered);
            else if (peers.now() - round.deadlineNanos() >= 0) timeOut();
            else broke(Failures.unwrap(failure));
        });
        return result;
    }

    private List<PartialResult.Answered> read(byte[] reply) {
        List<PartialResult.Answered> answered = new ArrayList<>();
        for (Relay.Passed passed : Relay.decode(reply)) {
            search.memory().add(passed.answer().nodeResult().memoryBytes());
            answered.add(
                    new PartialResult.Answered(peers.get(passed.node()), passed.answer(), sent, passed.congestion()));
            peers.onCongestion(
                    passed.node(),
                    passed.answer().served().stream()
                            .map(served -> search.shards().get(served.rank())),
                    search,
                    passed.congestion());
        }
        return answered;
    }

    /** A 429 may be the relay's own, or that of a shard's every copy. So asking again takes from the budget for retries. */
    private void broke(Throwable failure) {
        int status = failure instanceof SluiceException known ? known.status() : 500;
        if (status >= 500 || (status == 429 && peers.takeExtraCalls(section.groups(), 0))) askForRest(List.of());
        else fanOut.fail(failure);
    }

    private void askForRest(List<PartialResult.Answered> answered) {
        BitSet served = new BitSet();
        answered.forEach(part -> part.answer().served().forEach(shard -> served.set(shard.rank())));
        List<Target> rest = section.targets().stream()
                .filter(target -> !served.get(target.shard().rank()))
                .toList();
        Cancellable.forward(
                fanOut.cover(rest, purpose)
                        .thenApply(more ->
                                Stream.concat(answered.stream(), more.stream()).toList()),
                result);
    }

    @Override
    public void waiting(long nowNanos) {
        fanOut.onWaiting(nowNanos);
    }

    /** The relay hedges its own late calls. */
    @Override
    public void slow() {}

    /**
     * Races it against direct calls, which saves the wait for its silence. In an outage, or where searches take that long anyway,
     * a relay stalls because it is overloaded, and races would overload the rest.
     */
    @Override
    public void stalled(long waitedNanos) {
        if (settled.get() || waitedNanos >= Peer.SILENCE_NANOS || peers.isInOutage()) return;
        if (!peers.takeExtraCalls(section.groups(), 0)) return;
        fanOut.cover(section.targets(), new Purpose(FanOut.Role.BACKUP, result)).thenAccept(parts -> {
            if (parts.stream().allMatch(PartialResult.Answered.class::isInstance)) result.complete(parts);
        });
    }

    @Override
    public void silent() {
        if (!settled.getAndSet(true)) askForRest(List.of());
    }

    @Override
    public void expired() {
        if (!settled.getAndSet(true)) timeOut();
    }

    private void timeOut() {
        Target.Miss miss = Target.Miss.timedOut(relay.name, search.timeout());
        result.complete(fanOut.failed(
                section.targets().stream().map(target -> target.missed(miss)).toList(), purpose));
    }
}
