package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.OfferChange;
import io.sluice.check.history.Offers.Offer;
import io.sluice.check.history.Offers.Wish;
import io.sluice.check.load.Http.Answer;
import io.sluice.json.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A seller changes the nested offers of one shard's listings, mostly in place, while a shopper searches them. Each change
 * names the revision that it follows, so it can be sent until it is applied, and no state stays in doubt.
 */
final class OfferStory {
    private static final int LISTINGS = 24;
    private static final int CHANGES_PER_BULK = 4;
    private static final int MOST_OFFERS = 5;
    private static final int STOCKS = 10;
    private static final int PRICES = 1000;
    private static final long PAUSE_MILLIS = 150;
    private static final List<String> COLOURS = List.of("red", "green", "blue");
    private static final List<String> COPIES = List.of("_primary", "_replica");

    /** A bulk's item, and the offers that it leaves. */
    private record Edit(String id, String lines, List<Offer> offers) {}

    private record Saved(long seqNo, long term, List<Offer> offers) {}

    private final StoryContext context;
    private final RandomGenerator random;
    private final RandomGenerator ofShopper;
    private final String index;
    private final OfferShopper shopper;
    private final Map<String, Saved> listings = new HashMap<>();
    private final HastySeller seller;
    private long lastSeqNo = -1;

    OfferStory(StoryContext context, SplittableRandom random) {
        this.context = context;
        this.random = random;
        ofShopper = random.split();
        index = context.name("offers");
        shopper = new OfferShopper(context, index);
        seller = new HastySeller(context, index);
    }

    void sell() {
        // With an order, a merge moves each listing's offers past those of others.
        context.create(index, """
                'settings': {'number_of_shards': 1, 'number_of_replicas': 1, 'index.sort.field': 'shelf'},
                'mappings': {'properties': {'shelf': {'type': 'keyword'}, 'offers': {'type': 'nested', 'properties': {
                  'colour': {'type': 'keyword'}, 'price': {'type': 'long'}, 'stock': {'type': 'long'}}}}}
                """);
        change(LISTINGS);
        while (!context.ending()) {
            change(CHANGES_PER_BULK);
            if (random.nextInt(30) == 0)
                seller.insist("POST", "_forcemerge?max_num_segments=1&wait_for_completion=false", "", _ -> true);
            StoryContext.pause(PAUSE_MILLIS);
        }
        context.insist("POST", "/" + index + "/_refresh", "");
        for (String copy : COPIES) shopper.searchAfterRefresh(new Wish(COLOURS.getFirst(), 0, true), copy, lastSeqNo);
    }

    /** Runs beside {@link #sell}, on another thread. */
    void shop() {
        while (!context.ending()) {
            Wish wish = new Wish(Traffic.any(COLOURS, ofShopper), ofShopper.nextInt(STOCKS), ofShopper.nextBoolean());
            shopper.searchOnce(wish, Traffic.any(COPIES, ofShopper));
            StoryContext.pause(PAUSE_MILLIS);
        }
    }

    private void change(int count) {
        List<Edit> edits = random.ints(0, LISTINGS)
                .distinct()
                .limit(count)
                .mapToObj(number -> edit("listing-" + number))
                .toList();
        String lines = edits.stream().map(Edit::lines).collect(Collectors.joining());
        // Some answers are ignored, as if they were lost.
        if (random.nextInt(10) == 0) seller.insist("POST", "_bulk", lines, _ -> true);
        Answer answer = seller.insist(
                "POST",
                "_bulk",
                lines,
                bulk -> IntStream.range(0, count)
                        .map(position -> bulk.callOfItem(position).status())
                        .allMatch(status -> status / 100 == 2 || status == 409));
        for (int position = 0; position < count; position++) {
            Edit edit = edits.get(position);
            Call call = answer.callOfItem(position);
            // Nobody else writes, so a conflict is with an earlier try of this change.
            JsonNode revision = call.status() == 409
                    ? seller.insist("GET", "_doc/" + edit.id(), "", Answer::ok).body()
                    : answer.item(position);
            long seqNo = revision.required("_seq_no").asLong();
            listings.put(
                    edit.id(),
                    new Saved(seqNo, revision.required("_primary_term").asLong(), edit.offers()));
            lastSeqNo = Math.max(lastSeqNo, seqNo);
            context.history.add(new OfferChange(call, index, edit.id(), seqNo, edit.offers()));
        }
    }

    private Edit edit(String id) {
        Saved saved = listings.get(id);
        if (saved == null || random.nextInt(10) == 0) {
            List<Offer> offers = Stream.generate(() ->
                            new Offer(Traffic.any(COLOURS, random), random.nextInt(PRICES), random.nextInt(STOCKS)))
                    .limit(1 + random.nextInt(MOST_OFFERS))
                    .toList();
            return edit(id, saved == null ? "create" : "index", source(id, offers), offers);
        }
        List<Offer> offers = new ArrayList<>(saved.offers());
        int place = random.nextInt(offers.size());
        Offer old = offers.get(place);
        // The price always differs, since an update that changes nothing takes no sequence number.
        Offer next =
                new Offer(old.colour(), (old.price() + random.nextInt(1, PRICES)) % PRICES, random.nextInt(STOCKS));
        offers.set(place, next);
        return switch (random.nextInt(3)) {
            case 0 -> edit(id, "index", source(id, offers), offers);
            case 1 -> edit(id, "update", "{'doc':{'offers':" + Json.MAPPER.valueToTree(offers) + "}}", offers);
            default -> edit(id, "update", script(place, old, next), offers);
        };
    }

    private Edit edit(String id, String action, String body, List<Offer> offers) {
        Saved saved = listings.get(id);
        String condition =
                saved == null ? "" : ", 'if_seq_no': %d, 'if_primary_term': %d".formatted(saved.seqNo(), saved.term());
        return new Edit(id, "{'%s': {'_id': '%s'%s}}\n%s\n".formatted(action, id, condition, body), offers);
    }

    /** Has no white space, like what an update leaves. A document that is spelled differently is indexed whole. */
    private static String source(String id, List<Offer> offers) {
        return "{'shelf':'" + id + "','offers':" + Json.MAPPER.valueToTree(offers) + "}";
    }

    /** Adds differences, so that its result is right only if it read the latest values. */
    private static String script(int place, Offer old, Offer next) {
        return "{'script': {'source': '%s', 'params': {'at': %d, 'price': %d, 'stock': %d}}}"
                .formatted(
                        "def offer = ctx._source.offers[params.at]; offer.price += params.price; offer.stock += params.stock",
                        place,
                        next.price() - old.price(),
                        next.stock() - old.stock());
    }
}
