package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Call;
import io.sluice.check.load.Http.Answer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Several buyers at once lower the stock of one item, and that of its nested offer, by a script, alone and in bulks. Then
 * they turn to a new item.
 */
final class CounterStory {
    private static final int BUYERS = 3;
    private static final int ITEMS_PER_SEARCH = 1000;
    private static final int SALES_PER_BUYER = 8;
    private static final String LOWER_OFFER =
            "if (ctx._source.offers != null) { def offer = ctx._source.offers[0]; offer.stock = offer.stock - params.n; }";

    private record Item(String id, boolean hasOffer, List<Call> sales) {}

    private final StoryContext context;
    private final RandomGenerator random;
    private final String index;
    private final List<Item> items = new ArrayList<>();

    CounterStory(StoryContext context, RandomGenerator random) {
        this.context = context;
        this.random = random;
        index = context.name("counters");
    }

    void run() {
        context.create(index, """
                'settings': {'number_of_shards': 2},
                'mappings': {'properties': {'stock': {'type': 'long'},
                  'offers': {'type': 'nested', 'properties': {'stock': {'type': 'long'}}}}}
                """);
        context.insist(
                "PUT",
                "/_scripts/" + index,
                "{'script': {'lang': 'painless', 'source': 'ctx._source.stock = ctx._source.stock - params.n; "
                        + LOWER_OFFER + "'}}");
        while (!context.ending()) {
            String id = context.name("item");
            boolean hasOffer = items.size() % 2 == 0;
            String source = hasOffer ? "{'stock': 0, 'offers': [{'stock': 0}]}" : "{'stock': 0}";
            context.insist(
                    node -> StoryContext.send(node, "PUT", "/" + index + "/_create/" + id, source),
                    answer -> answer.ok() || answer.call().status() == 409);
            List<CompletableFuture<List<Call>>> buyers = new ArrayList<>();
            for (int buyer = 0; buyer < BUYERS; buyer++) {
                int first = buyer * SALES_PER_BUYER;
                int perBulk = 1 << random.nextInt(3);
                buyers.add(CompletableFuture.supplyAsync(() -> buy(id, first, perBulk), Thread::startVirtualThread));
            }
            items.add(new Item(
                    id,
                    hasOffer,
                    buyers.stream().flatMap(buyer -> buyer.join().stream()).toList()));
            read(items.getLast());
            // An earlier one has been through more failovers.
            read(Traffic.any(items, random));
        }
        context.insist("POST", "/" + index + "/_refresh", "");
        items.stream()
                .filter(Item::hasOffer)
                .gather(Gatherers.windowFixed(ITEMS_PER_SEARCH))
                .forEach(this::searchOffers);
    }

    private List<Call> buy(String id, int first, int perBulk) {
        List<Call> sales = new ArrayList<>();
        while (sales.size() < SALES_PER_BUYER) {
            int next = first + sales.size();
            if (perBulk == 1) {
                sales.add(sendOnce("_update/" + id, sale(next)).call());
                continue;
            }
            String lines = IntStream.range(next, next + perBulk)
                    .mapToObj(position -> "{'update': {'_id': '" + id + "'}}\n" + sale(position) + "\n")
                    .collect(Collectors.joining());
            Answer answer = sendOnce("_bulk", lines);
            for (int i = 0; i < perBulk; i++) sales.add(answer.callOfItem(i));
        }
        return sales;
    }

    /** A refused connection sent nothing, and would waste the sale. */
    private Answer sendOnce(String path, String body) {
        return context.insist(
                node -> StoryContext.send(node, "POST", "/" + index + "/" + path, body),
                answer -> answer.call().status() != Event.NOT_SENT);
    }

    private String sale(int position) {
        String script = position % 2 == 0
                ? "'id': '" + index + "'"
                : "'source': 'long left = ctx._source.stock; left -= params.n; ctx._source.stock = left; " + LOWER_OFFER
                        + "'";
        return "{'script': {" + script + ", 'params': {'n': " + (1L << (2 * position)) + "}}}";
    }

    /** A sort shows the offers' doc values, where a get shows the source. An item that is not found is at version 0. */
    private void searchOffers(List<Item> wanted) {
        String ids = wanted.stream().map(item -> "'" + item.id() + "'").collect(Collectors.joining(","));
        Answer answer = context.insist("POST", "/" + index + "/_search", """
                {'size': %d, 'version': true, 'query': {'ids': {'values': [%s]}},
                 'sort': {'offers.stock': {'nested': {'path': 'offers'}}}}
                """.formatted(wanted.size(), ids));
        Map<String, JsonNode> hits = new HashMap<>();
        answer.body().at("/hits/hits").forEach(hit -> hits.put(hit.path("_id").asText(), hit));
        for (Item item : wanted)
            note(item, answer.call(), hits.getOrDefault(item.id(), MissingNode.getInstance()), "/sort/0");
    }

    private void read(Item item) {
        Answer answer = context.insist("GET", "/" + index + "/_doc/" + item.id(), "");
        note(item, answer.call(), answer.body(), "/_source/stock");
    }

    private void note(Item item, Call call, JsonNode document, String stockPointer) {
        context.history.add(new Event.Counter(
                call,
                item.id(),
                item.sales(),
                -document.at(stockPointer).asLong(),
                document.path("_version").asLong()));
    }
}
