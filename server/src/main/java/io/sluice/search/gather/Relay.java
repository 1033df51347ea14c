package io.sluice.search.gather;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.capacity.Cancellable;
import io.sluice.load.Congestion;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.hit.Matches;
import io.sluice.search.lucene.SearchLimits;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.message.NodeAnswer.Served;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.SearchBodies;
import io.sluice.search.message.SearchBody;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The second level of a search in a large cluster. It calls one section's nodes as a gatherer would, and passes their answers on
 * with only the best of their hits and the sum of their facets. A gatherer that called every group itself would hold its network thread for tens of
 * milliseconds.
 */
public final class Relay {
    static final Transport.Action ACTION = new Transport.Action("search/relay", Transport.Lane.SEARCH);

    /** Adding up more would hold a network thread for milliseconds. */
    private static final int MOST_SUMMED_BYTES = 128 << 10;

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

    /** The first answer carries the matches of all, and any sum of their aggregations. */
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
        byte[] sum = sumOfAggregations(answered, search);
        // Read before the ages, so that a pause between the two can only make a proof look older.
        long spentMillis = (peers.now() - arrivedNanos) / 1_000_000;
        List<Passed> passed = new ArrayList<>();
        for (PartialResult.Answered part : answered) {
            long laterMillis = part.sent().ageMillis() - spentMillis;
            List<Served> served = part.answer().served().stream()
                    .map(it -> it.withAgeOnArrival(it.ageOnArrivalMillis() + laterMillis))
                    .toList();
            byte[] aggregations = sum == null
                    ? part.answer().nodeResult().aggregations()
                    : passed.isEmpty() ? sum : NodeResult.NONE.aggregations();
            NodeResult nodeResult = new NodeResult(passed.isEmpty() ? best : Matches.NONE, aggregations);
            passed.add(new Passed(part.peer().name, new NodeAnswer(served, List.of(), nodeResult), part.congestion()));
        }
        return passed;
    }

    /** Nodes mostly report the same terms, so a sum is far shorter than its parts. Null if they go on as they are. */
    private static byte @Nullable [] sumOfAggregations(List<PartialResult.Answered> answered, ResolvedSearch search) {
        SearchBody body = search.task().body();
        List<byte[]> parts = new ArrayList<>(answered.size());
        long bytes = 0;
        for (PartialResult.Answered part : answered) {
            parts.add(part.answer().nodeResult().aggregations());
            bytes += parts.getLast().length;
        }
        if (parts.size() < 2
                || bytes > MOST_SUMMED_BYTES
                || parts.stream().anyMatch(part -> part.length == 0)
                || !body.request().refinements().suggesters().isEmpty()) return null;
        return body.aggregations()
                .sumOf(parts, new Workspace(SearchLimits.ofThisProcess().oneSearch(), search.memory()::add));
    }
}
