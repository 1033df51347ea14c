package io.sluice.check.load;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Call;
import io.sluice.check.load.Http.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Several buyers at once lower one item's stock by a script, alone and in bulks. Then they turn to a new item. */
final class CounterStory {
    private static final int BUYERS = 3;
    private static final int SALES_PER_BUYER = 8;

    private record Item(String id, List<Call> sales) {}

    private final Errands errands;
    private final RandomGenerator random;
    private final String index;
    private final List<Item> items = new ArrayList<>();

    CounterStory(Errands errands, RandomGenerator random) {
        this.errands = errands;
        this.random = random;
        index = errands.name("counters");
    }

    void run() {
        errands.create(
                index, "'settings': {'number_of_shards': 2}, 'mappings': {'properties': {'stock': {'type': 'long'}}}");
        errands.insist(
                "PUT",
                "/_scripts/" + index,
                "{'script': {'lang': 'painless', 'source': 'ctx._source.stock = ctx._source.stock - params.n'}}");
        while (!errands.ending()) {
            String id = errands.name("item");
            errands.insist(
                    node -> Errands.send(node, "PUT", "/" + index + "/_create/" + id, "{'stock': 0}"),
                    answer -> answer.ok() || answer.call().status() == 409);
            List<CompletableFuture<List<Call>>> buyers = new ArrayList<>();
            for (int buyer = 0; buyer < BUYERS; buyer++) {
                int first = buyer * SALES_PER_BUYER;
                int perBulk = 1 << random.nextInt(3);
                buyers.add(CompletableFuture.supplyAsync(() -> buy(id, first, perBulk), Thread::startVirtualThread));
            }
            items.add(new Item(
                    id, buyers.stream().flatMap(buyer -> buyer.join().stream()).toList()));
            read(items.getLast());
            // An earlier one has been through more failovers.
            read(Traffic.any(items, random));
        }
    }

    private List<Call> buy(String id, int first, int perBulk) {
        List<Call> sales = new ArrayList<>();
        while (sales.size() < SALES_PER_BUYER) {
            int next = first + sales.size();
            if (perBulk == 1) {
                sales.add(Errands.send(errands.anyNode(), "POST", "/" + index + "/_update/" + id, sale(next))
                        .call());
                continue;
            }
            String lines = IntStream.range(next, next + perBulk)
                    .mapToObj(position -> "{'update': {'_id': '" + id + "'}}\n" + sale(position) + "\n")
                    .collect(Collectors.joining());
            Answer answer = Errands.send(errands.anyNode(), "POST", "/" + index + "/_bulk", lines);
            for (int i = 0; i < perBulk; i++) sales.add(answer.callOfItem(i));
        }
        return sales;
    }

    private String sale(int position) {
        String script = position % 2 == 0
                ? "'id': '" + index + "'"
                : "'source': 'long left = ctx._source.stock; left -= params.n; ctx._source.stock = left'";
        return "{'script': {" + script + ", 'params': {'n': " + (1L << (2 * position)) + "}}}";
    }

    private void read(Item item) {
        Answer answer = errands.insist("GET", "/" + index + "/_doc/" + item.id(), "");
        errands.history.add(new Event.Counter(
                answer.call(),
                item.id(),
                item.sales(),
                -answer.body().at("/_source/stock").asLong(),
                answer.body().path("_version").asLong()));
    }
}
