package io.sluice.search.gather;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.capacity.Cancellable;
import io.sluice.load.Congestion;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.search.hit.Matches;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.message.NodeAnswer.Served;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.SearchBodies;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The second level of a search in a large cluster. It calls one section's nodes as a gatherer would, and passes their answers on
 * with only the best of their hits. A gatherer that called every group itself would hold its network thread for tens of
 * milliseconds.
 */
public final class Relay {
    static final Transport.Action ACTION = new Transport.Action("search/relay", Transport.Lane.SEARCH);

    /** @param answer its ages count from the request's arrival at the relay */
    record Passed(String node, NodeAnswer answer, Congestion congestion) {}

    private final CopyChooser chooser;
    private final Peers peers;
    private final SearchBodies bodies;
    private final MemoryBudget budget;

    public Relay(CopyChooser chooser, Peers peers, SearchBodies bodies, MemoryBudget budget) {
        this.chooser = chooser;
        this.peers = peers;
        this.bodies = bodies;
        this.budget = budget;
    }

    public void offer(Transport transport) {
        transport.register(ACTION, (_, request) -> relay(new Decoder(request)));
    }

    static byte[] request(NodeQuery section, long nanosLeft) {
        return new Encoder().number(nanosLeft).bytes(section.encode()).toBytes();
    }

    /** It leaves out the shards for which no copy was ready. */
    static List<Passed> decode(byte[] reply) {
        Decoder message = Decoder.message(reply);
        List<Passed> all = message.list(in -> new Passed(in.string(), NodeAnswer.readFrom(in), Congestion.NONE));
        return all.stream()
                .map(passed -> new Passed(passed.node(), passed.answer(), Congestion.readFrom(message)))
                .toList();
    }

    private static byte[] encode(List<Passed> all) {
        Encoder message =
                Encoder.message().list(all, (passed, out) -> passed.answer().writeTo(out.string(passed.node())));
        all.forEach(passed -> passed.congestion().writeTo(message));
        return message.toBytes();
    }

    private CompletableFuture<byte[]> relay(Decoder request) {
        long arrivedNanos = peers.now();
        Duration timeLeft = Duration.ofNanos(request.number());
        NodeQuery asked = NodeQuery.decode(request.bytes(), bodies);
        MemoryClaim memory = budget.open();
        ResolvedSearch search = new ResolvedSearch(
                asked.task(), asked.shards(), Preference.DEFAULT, false, timeLeft, peers.moment(), memory);
        FanOut fanOut = new FanOut(
                search, chooser, peers, arrivedNanos + timeLeft.toNanos(), CallWording.relayed(search, asked));
        return memory.closeAfter(Cancellable.map(fanOut.run(), parts -> encode(pass(parts, search, arrivedNanos))));
    }

    /** The first answer carries the matches of all. */
    private List<Passed> pass(List<PartialResult> parts, ResolvedSearch search, long arrivedNanos) {
        List<PartialResult.Answered> answered = parts.stream()
                .filter(PartialResult.Answered.class::isInstance)
                .map(PartialResult.Answered.class::cast)
                .toList();
        Matches best = Matches.merge(
                answered.stream()
                        .map(part -> part.answer().nodeResult().matches())
                        .toList(),
                search.task().body().request());
        // Read before the ages, so that a pause between the two can only make a proof look older.
        long spentMillis = (peers.now() - arrivedNanos) / 1_000_000;
        List<Passed> passed = new ArrayList<>();
        for (PartialResult.Answered part : answered) {
            long laterMillis = part.sent().ageMillis() - spentMillis;
            List<Served> served = part.answer().served().stream()
                    .map(it -> it.withAgeOnArrival(it.ageOnArrivalMillis() + laterMillis))
                    .toList();
            NodeResult nodeResult = new NodeResult(
                    passed.isEmpty() ? best : Matches.NONE,
                    part.answer().nodeResult().aggregations());
            passed.add(new Passed(part.peer().name, new NodeAnswer(served, List.of(), nodeResult), part.congestion()));
        }
        return passed;
    }
}
