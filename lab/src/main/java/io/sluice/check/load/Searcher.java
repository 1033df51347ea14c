package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.check.history.CheckQuery;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Doc;
import io.sluice.check.history.Event.Query;
import io.sluice.check.history.Event.Ranking;
import io.sluice.check.history.Event.Row;
import io.sluice.check.history.Event.Selection;
import io.sluice.check.history.Event.View;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.Http.Answer;
import io.sluice.check.load.RecordingClient.Seen;
import io.sluice.id.CheckpointId;
import io.sluice.json.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Sends each kind of search of the checker's listings, and records it. Safe for any thread. */
final class Searcher {
    private static final int WHOLE = 10_000;
    private static final int PAGE = 70;
    private static final int TRIES_OF_A_PAGE = 4;

    /** The keep-alive that is asked for, and the 30 s for which the shards' nodes outwait a node that is lost. */
    private static final Duration LIFE_OF_A_LOST_VIEW = Duration.ofSeconds(20 + 30);

    private final HistoryFile history;
    private final Set<String> recordedContents = ConcurrentHashMap.newKeySet();
    private final Consumer<Seen> onSeen;
    private volatile Instant lostViewsEnd = Instant.EPOCH;

    Searcher(HistoryFile history, Consumer<Seen> onSeen) {
        this.history = history;
        this.onSeen = onSeen;
    }

    /** Reads every match on some shards of one index. {@code token} is the text of the query's. */
    Call search(Http node, List<Shard> asked, Query query, String token) {
        String path = path(asked) + (query.onlyNode() == null ? "" : "|_only_nodes:" + query.onlyNode())
                + "&token=" + token
                + (query.maxStalenessMillis() == 0 ? "" : "&max_staleness=" + query.maxStalenessMillis() + "ms");
        Answer answer = node.send("POST", path, body(query, WHOLE).toString());
        List<View> views = record(answer.call(), query, answer);
        if (answer.ok()) {
            Map<String, Long> seqNos = new TreeMap<>(query.token());
            views.forEach(view -> seqNos.merge(view.shard(), view.maxSeqNo(), Math::max));
            onSeen.accept(new Seen(answer.body().required("token").asText(), seqNos));
        }
        return answer.call();
    }

    void select(Http node, List<Shard> asked, CheckQuery question) {
        record(asked, question, node.send("POST", path(asked), question.toBody().toString()));
    }

    /** Several questions in one {@code _msearch}. */
    void selectAll(Http node, List<Shard> all, List<CheckQuery> questions) {
        String lines = questions.stream()
                .map(question -> "{}\n" + question.toBody() + "\n")
                .collect(Collectors.joining());
        Answer answer = node.send("POST", "/" + all.getFirst().index() + "/_msearch?checkpoints=true", lines);
        for (int i = 0; i < questions.size(); i++)
            record(
                    all,
                    questions.get(i),
                    answer.ok() ? answer.part(answer.body().path("responses").required(i)) : answer);
    }

    /** Asks for a page, which may skip matches, and for so many hits that none can be skipped. */
    void rank(Http node, List<Shard> all, CheckQuery question) {
        String lines = "{}\n" + question.toRankingBody(Ranking.PAGE) + "\n{}\n" + question.toRankingBody(WHOLE) + "\n";
        Answer answer = node.send("POST", "/" + all.getFirst().index() + "/_msearch?checkpoints=true", lines);
        JsonNode page = answer.body().at("/responses/0");
        JsonNode whole = answer.body().at("/responses/1");
        if (page.has("checkpoints") && checkpoints(page).equals(checkpoints(whole)))
            history.add(new Ranking(answer.call(), question, scored(page), scored(whole)));
    }

    private static List<CheckpointId> checkpoints(JsonNode answer) {
        return answer.path("checkpoints").valueStream().map(Searcher::idOf).toList();
    }

    private static CheckpointId idOf(JsonNode checkpoint) {
        return new CheckpointId(
                checkpoint.path("term").asLong(), checkpoint.path("number").asLong());
    }

    private static List<Row> scored(JsonNode answer) {
        return answer.at("/hits/hits")
                .valueStream()
                .map(hit -> new Row(
                        hit.at("/_source/stamp").asText(),
                        Float.floatToIntBits(hit.path("_score").floatValue())))
                .toList();
    }

    /**
     * Opens a point in time on a whole index, and later reads it page by page and asks it a question. It must answer as a
     * search would have at its opening.
     */
    void searchLater(Supplier<Http> nodes, List<Shard> all, Duration delay, CheckQuery question) {
        Answer opened =
                nodes.get().send("POST", "/" + all.getFirst().index() + "/_search/point_in_time?keep_alive=20s", "");
        if (!opened.ok()) {
            if (mayHaveOpened(opened)) noteLostView();
            return;
        }
        String id = opened.body().required("pit_id").asText();
        ObjectNode pit = Json.object().put("id", id);
        LockSupport.parkNanos(delay.toNanos());
        ObjectNode body = body(fixed(all), PAGE).set("pit", pit);
        body.putArray("sort").add("price").add("_shard_doc");
        Function<ObjectNode, Answer> ask =
                next -> nodes.get().send("POST", "/_search?checkpoints=true", next.toString());
        readPages(opened.call(), all, ask.apply(body), last -> ask.apply(body.set("search_after", last.get("sort"))));
        Answer selected = ask.apply(question.toBody().set("pit", pit));
        if (!isLost(selected)) record(all, question, selected);
        Answer cleared = nodes.get()
                .send(
                        "DELETE",
                        "/_search/point_in_time",
                        Json.object().put("pit_id", id).toString());
        if (!cleared.body().at("/pits/0/successful").asBoolean()) noteLostView();
    }

    /**
     * Scrolls through a whole index, with a pause and another node for each page.
     *
     * @param losesAnswer whether to ask for a page again, as if its answer had been lost
     */
    void scroll(Supplier<Http> nodes, List<Shard> all, Duration pause, boolean sorted, BooleanSupplier losesAnswer) {
        ObjectNode body = body(fixed(all), PAGE);
        body.putArray("sort").add(sorted ? "listed" : "_doc");
        Answer first = nodes.get().send("POST", path(all) + "&scroll=20s", body.toString());
        ObjectNode scroll = Json.object().set("scroll_id", first.body().path("_scroll_id"));
        readPages(first.call(), all, first, _ -> {
            LockSupport.parkNanos(pause.toNanos());
            Answer page = nextPage(nodes, scroll);
            if (page.ok() && losesAnswer.getAsBoolean()) {
                Answer lost = page;
                page = nextPage(nodes, scroll);
                if (page.ok()) history.add(new Event.PageAgain(page.call(), ids(lost), ids(page)));
            }
            if (page.ok()) scroll.set("scroll_id", page.body().required("_scroll_id"));
            return page;
        });
        boolean freed = first.ok()
                && nodes.get()
                                .send("DELETE", "/_search/scroll", scroll.toString())
                                .body()
                                .path("num_freed")
                                .asInt()
                        > 0;
        if (!freed && mayHaveOpened(first)) noteLostView();
    }

    private static boolean mayHaveOpened(Answer opening) {
        return opening.call().status() != Event.NOT_SENT && opening.call().status() / 100 != 4;
    }

    private void noteLostView() {
        lostViewsEnd = Instant.now().plus(LIFE_OF_A_LOST_VIEW);
    }

    /** Scrolls and points in time that could not be closed keep their files until then. */
    Instant lostViewsEnd() {
        return lostViewsEnd;
    }

    /** It tries again at another node after a 5xx or no answer, as the official clients do. */
    private static Answer nextPage(Supplier<Http> nodes, ObjectNode scroll) {
        for (int tries = 1; ; tries++) {
            Answer page = nodes.get().send("POST", "/_search/scroll?scroll=20s", scroll.toString());
            if (page.ok() || page.call().status() / 100 == 4 || tries == TRIES_OF_A_PAGE) return page;
        }
    }

    private static List<String> ids(Answer page) {
        return page.body()
                .at("/hits/hits")
                .valueStream()
                .map(hit -> hit.at("/_source/shard").asText() + "/"
                        + hit.path("_id").asText())
                .toList();
    }

    /** Records all the pages as one answer. {@code next} is given the last hit so far. */
    private void readPages(Call chosenIn, List<Shard> all, Answer first, Function<JsonNode, Answer> next) {
        Answer page = first;
        ArrayNode hits = Json.MAPPER.createArrayNode();
        while (page.ok() && !page.body().at("/hits/hits").isEmpty() && hits.size() < WHOLE) {
            page.body().at("/hits/hits").forEach(hits::add);
            page = next.apply(hits.get(hits.size() - 1));
        }
        if (page.ok()) {
            first.body().withObject("/hits").set("hits", hits);
            record(chosenIn, fixed(all), first);
        } else if (!isLost(page)) {
            record(page.call(), fixed(all), page);
        }
    }

    /** A fault may lose a view. */
    private static boolean isLost(Answer answer) {
        return answer.call().error().startsWith("search_context_missing");
    }

    private static Query fixed(List<Shard> all) {
        return new Query(all.stream().map(Shard::name).toList(), null, false, 0, Map.of(), true);
    }

    private static String path(List<Shard> asked) {
        return "/%s/_search?checkpoints=true&preference=_shards:%s"
                .formatted(
                        asked.getFirst().index(),
                        asked.stream().map(shard -> "" + shard.number()).collect(Collectors.joining(",")));
    }

    private static ObjectNode body(Query query, int size) {
        ObjectNode body = Json.object()
                .put("size", size)
                .put("version", true)
                .put("seq_no_primary_term", true)
                .put("track_total_hits", true);
        body.withObject("/aggs/weight/sum").put("field", "weight");
        if (!query.large()) body.withObject("/query/term").put("large", false);
        return body;
    }

    private void record(List<Shard> asked, CheckQuery question, Answer answer) {
        JsonNode body = answer.body();
        Map<String, Long> maxSeqNos = new TreeMap<>();
        for (JsonNode checkpoint : body.path("checkpoints"))
            maxSeqNos.put(
                    shardOf(asked.getFirst().name(), checkpoint),
                    checkpoint.required("max_seq_no").asLong());
        List<Row> rows = body.at("/hits/hits")
                .valueStream()
                .map(hit -> new Row(
                        hit.at("/_source/stamp").asText(), question.order().key(hit)))
                .toList();
        Map<String, Long> counts = new TreeMap<>();
        question.facets().forEach(facet -> facet.read(body.path("aggregations"), counts));
        history.add(new Selection(
                answer.call(),
                question,
                maxSeqNos,
                body.at("/hits/total/value").asLong(),
                body.at("/hits/total/relation").asText().equals("gte"),
                rows,
                counts));
    }

    private List<View> record(Call chosenIn, Query query, Answer answer) {
        JsonNode body = answer.body();
        List<View> views = body.path("checkpoints")
                .valueStream()
                .map(checkpoint ->
                        view(shardOf(query.shards().getFirst(), checkpoint), checkpoint, body.at("/hits/hits")))
                .toList();
        history.add(new Event.Search(
                chosenIn,
                answer.call().start(),
                query,
                views,
                body.at("/hits/total/value").asLong(),
                body.at("/aggregations/weight/value").asLong(),
                body.path("staleness_millis").asLong(-1)));
        return views;
    }

    private static String shardOf(String sibling, JsonNode checkpoint) {
        return sibling.split("\\.", -1)[0] + "." + checkpoint.path("shard").asInt();
    }

    private View view(String shard, JsonNode checkpoint, JsonNode hits) {
        List<Doc> docs = hits.valueStream()
                .filter(hit -> hit.at("/_source/shard").asText().equals(shard))
                .map(RecordingClient::doc)
                .sorted(Comparator.comparing(Doc::id))
                .toList();
        String digest = UUID.nameUUIDFromBytes(Json.toBytes(docs)).toString();
        if (recordedContents.add(digest)) history.add(new Event.Contents(digest, docs));
        return new View(
                shard,
                checkpoint.path("node").asText(),
                idOf(checkpoint),
                checkpoint.required("max_seq_no").asLong(),
                checkpoint.path("age_millis").asLong(-1),
                digest);
    }
}
