package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event.VectorChange;
import io.sluice.check.history.Event.VectorSearch;
import io.sluice.check.history.Photo;
import io.sluice.check.load.Http.Answer;
import io.sluice.json.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A seller reprices, replaces and deletes a few of one shard's many vectors, while a shopper searches where they are or were. Changes go
 * one at a time, each with a higher external version. So each can be sent until it is applied, and takes the next sequence number.
 */
final class VectorStory {
    /** Enough for a merged segment to be searched approximately. */
    private static final int PHOTOS = 9_000;

    private static final int PHOTOS_PER_BULK = 4_500;
    private static final int CHANGING = 24;
    private static final int NEIGHBOURS = 30;
    private static final long PAUSE_MILLIS = 150;
    private static final List<String> COPIES = List.of("_primary", "_replica");

    private final StoryContext context;
    private final RandomGenerator random;
    private final RandomGenerator ofShopper;
    private final String index;
    private final HastySeller seller;
    private final Map<Integer, Photo> live = new HashMap<>();
    private long lastSeqNo = PHOTOS - 1;

    /** Where the last changed photo was before. Null until the index is filled. */
    private volatile @Nullable List<Integer> wanted;

    VectorStory(StoryContext context, SplittableRandom random) {
        this.context = context;
        this.random = random;
        ofShopper = random.split();
        index = context.name("vectors");
        seller = new HastySeller(context, index);
    }

    void sell() {
        fill();
        do {
            change();
            if (random.nextInt(50) == 0) merge();
            StoryContext.pause(PAUSE_MILLIS);
        } while (!context.ending());
        context.insist("POST", "/" + index + "/_refresh", "");
        var wish = new VectorSearch.Wish(Photo.original(0).vector(), NEIGHBOURS, CHANGING, Photo.PRICES, false);
        for (String copy : COPIES) note(context.insist(node -> ask(node, wish, copy), Answer::ok), wish, lastSeqNo);
    }

    private void fill() {
        context.create(index, """
                'settings': {'number_of_shards': 1, 'number_of_replicas': 1, 'index.knn': true, 'gc_deletes': '24h'},
                'mappings': {'properties': {'number': {'type': 'long'}, 'price': {'type': 'long'},
                  'vector': {'type': 'knn_vector', 'dimension': %d}}}
                """.formatted(Photo.DIMENSION));
        for (int from = 0; from < PHOTOS; from += PHOTOS_PER_BULK) {
            String lines = IntStream.range(from, from + PHOTOS_PER_BULK)
                    .mapToObj(number -> lines(number, Photo.original(number), 1))
                    .collect(Collectors.joining());
            context.insist(
                    node -> StoryContext.send(node, "POST", "/" + index + "/_bulk", lines),
                    bulk -> isApplied(bulk, PHOTOS_PER_BULK));
        }
        for (int number = 0; number < CHANGING; number++) live.put(number, Photo.original(number));
        merge();
    }

    private void merge() {
        seller.insist("POST", "_forcemerge?max_num_segments=1&wait_for_completion=false", "", _ -> true);
    }

    private void change() {
        int number = random.nextInt(CHANGING);
        Photo old = live.remove(number);
        int kind = random.nextInt(4);
        if (old == null || kind == 0) live.put(number, Photo.drawn(number, random));
        else if (kind > 1) live.put(number, new Photo(number, old.vector(), random.nextInt(Photo.PRICES)));
        if (old != null) wanted = old.vector();
        Photo next = live.get(number);
        Answer answer = seller.insist("POST", "_bulk", lines(number, next, ++lastSeqNo), bulk -> isApplied(bulk, 1));
        // Nobody else writes, so a conflict is with an earlier try, and does not say its sequence number.
        long seqNo = answer.item(0).path("_seq_no").asLong(lastSeqNo);
        context.history.add(new VectorChange(answer.callOfItem(0), index, lastSeqNo, seqNo, number, next));
    }

    private static String lines(int number, @Nullable Photo photo, long version) {
        String action = "{'%s': {'_id': '%d', 'version_type': 'external', 'version': %d}}\n"
                .formatted(photo == null ? "delete" : "index", number, version);
        return photo == null ? action : action + Json.MAPPER.valueToTree(photo) + "\n";
    }

    private static boolean isApplied(Answer bulk, int items) {
        return IntStream.range(0, items)
                .map(position -> bulk.callOfItem(position).status())
                .allMatch(status -> status / 100 == 2 || status == 409);
    }

    /** Runs beside {@link #sell}, on another thread. */
    void shop() {
        for (; !context.ending(); StoryContext.pause(PAUSE_MILLIS)) {
            List<Integer> vector = wanted;
            if (vector == null) continue;
            var wish = new VectorSearch.Wish(
                    vector,
                    NEIGHBOURS,
                    ofShopper.nextBoolean() ? CHANGING : PHOTOS,
                    1 + ofShopper.nextInt(Photo.PRICES),
                    ofShopper.nextInt(3) == 0);
            Answer answer =
                    ask(context.anyNode().withPatience(OfferShopper.PATIENCE), wish, Traffic.any(COPIES, ofShopper));
            if (answer.ok()) note(answer, wish, -1);
        }
    }

    private Answer ask(Http node, VectorSearch.Wish wish, String preference) {
        String filter =
                "'filter': {'bool': {'filter': [{'range': {'number': {'lt': %d}}}, {'range': {'price': {'lt': %d}}}]}}"
                        .formatted(wish.numberBelow(), wish.priceBelow());
        String near = "'vector': %s, 'k': %d".formatted(wish.vector(), wish.k());
        String query = wish.hybrid()
                ? "{'hybrid': {%s, 'queries': [{'knn': {'vector': {%s}}}, {'match_all': {}}]}}".formatted(filter, near)
                : "{'knn': {'vector': {%s, %s}}}".formatted(near, filter);
        return StoryContext.send(
                node,
                "POST",
                "/" + index + "/_search?checkpoints=true&preference=" + preference,
                "{'size': %d, 'query': %s}".formatted(wish.k(), query));
    }

    private void note(Answer answer, VectorSearch.Wish wish, long refreshedSeqNo) {
        JsonNode body = answer.body();
        context.history.add(new VectorSearch(
                answer.call(),
                index,
                PHOTOS,
                wish,
                refreshedSeqNo,
                body.requiredAt("/checkpoints/0/max_seq_no").asLong(),
                body.at("/hits/hits")
                        .valueStream()
                        .map(hit -> new VectorSearch.Near(
                                hit.path("_id").asInt(),
                                Json.MAPPER.convertValue(hit.path("_source"), Photo.class),
                                hit.path("_score").asDouble()))
                        .toList()));
    }
}
