package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.index.ShardView;
import io.sluice.json.Json;
import io.sluice.memory.MemoryLedger;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.PlainSearch.Match;
import io.sluice.search.aggregation.Output;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.column.Thresholds;
import io.sluice.search.count.IdleThreads;
import io.sluice.search.lucene.CancellationCheck;
import io.sluice.search.lucene.LuceneSearch;
import io.sluice.search.lucene.OpenShard;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import io.sluice.search.plan.Technique;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random facets and totals, asked again and again while items are replaced, amended, deleted and merged, and time passes: of the newest view, of
 * older ones, and by several threads at once. {@code -Dcounting.seeds=N} runs more.
 */
class CountingTest {
    private static final int SHARDS = 2;
    private static final IndexRef INDEX = new IndexRef("items", "uuid", 1, null);

    @TempDir
    Path root;

    private Random random;
    private RandomFacets facets;
    private SearchRig rig;
    private LuceneSearch lucene;
    private long nowMillis;
    private boolean hasHelpers = true;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("counting.seeds", 4));
    }

    @AfterEach
    void raiseThresholds() {
        System.clearProperty(Thresholds.EAGER);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void fastPathsCountWhatPlainLuceneFinds(long seed) throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        // Every fourth seed has caches so small that columns, dictionaries, logs and counts push each other out.
        boolean cramped = seed % 4 == 3;
        run(seed, 1_500, 16, 16, cramped ? 2 << 20 : 1 << 30);
        if (!cramped) assertThat(lucene.used().of(Technique.Cache.COUNTS)).isGreaterThan(50);
    }

    /** No column fits, so each segment's files are read for many batches. */
    @Test
    void soDoTheFiles() throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        run(-2, 1_500, 3, 24, 4 << 10);
    }

    @Test
    void soDoTheyAtTheirOwnSizes() throws IOException {
        run(-1, 24_000, 5, 6, 1 << 30);
        assertThat(lucene.used().of(Technique.Cache.COUNTS)).isPositive();
    }

    /** The first count is from the files, which leave unwanted terms out. Corrections come from the rows, which do not. */
    @Test
    void deletingWhatATermsFilterLeftOutChangesNoCount() throws IOException {
        lucene = new LuceneSearch(new MemoryLedger(1 << 30));
        try (SearchRig opened = new SearchRig(root, SHARDS)) {
            rig = opened;
            for (int id = 0; id < 10_000; id++) shardOf(id).put("" + id, "{\"brand\":\"b" + id + "\"}");
            SearchBody body = new SearchBody(
                    Json.toBytes(
                            SearchRig.json(
                                    "{'size':0,'query':{'match_all':{}},'aggs':{'a':{'terms':{'field':'brand','size':1,'include':'b9.'}}}}")));
            for (int id = 0; id < 6; id++) {
                rig.publish();
                List<ShardView> views =
                        rig.shards.stream().map(RigShard::acquire).toList();
                check(body, views);
                views.forEach(ShardView::close);
                shardOf(id).delete("" + id);
            }
        }
        assertThat(lucene.used().of(Technique.Cache.COUNTS)).isPositive();
    }

    /** Each shard's buckets would fit the limit, and so would the answer, but not all of them side by side. */
    @Test
    void countingInPartsNeedsNoMoreRoomThanCountingWhole() throws IOException {
        lucene = new LuceneSearch(new MemoryLedger(64 << 20));
        try (SearchRig opened = new SearchRig(root, SHARDS)) {
            rig = opened;
            for (int id = 0; id < 10_000; id++) {
                List<Integer> sizes = IntStream.range(id / SHARDS * 12, id / SHARDS * 12 + 12)
                        .boxed()
                        .toList();
                shardOf(id).put("" + id, "{\"sizes\":" + sizes + "}");
            }
            rig.publish();
            List<ShardView> views = rig.shards.stream().map(RigShard::acquire).toList();
            SearchBody body =
                    new SearchBody(Json.toBytes(SearchRig.json("{'size':0,'aggs':{'a':{'terms':{'field':'sizes'}}}}")));
            JsonNode shown = render(body, search(body, views, Integer.MAX_VALUE));
            views.forEach(ShardView::close);
            assertThat(shown.at("/a/sum_other_doc_count").asInt()).isEqualTo(2 * (60_000 - 10));
        }
    }

    /** The two segments' terms fit a dictionary apart, and at some of these sizes not together. */
    @ParameterizedTest
    @CsvSource({"3000, true", "4500, true", "6000, true", "3000, false", "4500, false", "6000, false"})
    void noKeptCountOutlastsItsDictionary(int termsPerSegment, boolean helped) throws IOException {
        hasHelpers = helped;
        System.setProperty(Thresholds.EAGER, "true");
        lucene = new LuceneSearch(new MemoryLedger(16 << 20));
        try (SearchRig opened = new SearchRig(root, SHARDS)) {
            rig = opened;
            for (int id = 0; id < 2 * termsPerSegment; id++) {
                if (id == termsPerSegment) rig.publish();
                shardOf(0).put("wide" + id, "{\"brand\":\"%0120d\"}".formatted(id));
                shardOf(0).put("" + id, "{\"brand\":\"b%d\",\"sold\":true}".formatted(id % 7));
            }
            SearchBody body = new SearchBody(Json.toBytes(SearchRig.json(
                    "{'size':0,'query':{'term':{'sold':true}},'aggs':{'a':{'terms':{'field':'brand','size':5}}}}")));
            for (int round = 0; round < 6; round++) {
                rig.publish();
                List<ShardView> views =
                        rig.shards.stream().map(RigShard::acquire).toList();
                check(body, views);
                views.forEach(ShardView::close);
                shardOf(0).delete("" + round);
            }
        }
        // Two threads may both find the dictionary full, and rightly keep a count from the files alone.
        if (helped && termsPerSegment > 3_000) return;
        // A count that is kept would keep its dropped dictionary, which no account of the heap has.
        assertThat(lucene.used().of(Technique.Cache.COUNTS) > 0).isEqualTo(termsPerSegment == 3_000);
    }

    private void run(long seed, int items, int rounds, int searches, long heapBytes) throws IOException {
        random = new Random(seed);
        facets = new RandomFacets(random);
        lucene = new LuceneSearch(new MemoryLedger(heapBytes));
        List<SearchBody> bodies =
                IntStream.range(0, searches).mapToObj(i -> body(i % 3 / 2)).toList();
        List<List<ShardView>> open = new ArrayList<>();
        try (SearchRig opened = new SearchRig(root, SHARDS)) {
            rig = opened;
            for (int id = 0; id < items; id++) {
                shardOf(id).put("" + id, facets.item());
                if (id == items / 2) rig.publish();
            }
            try {
                for (int round = 0; round < rounds; round++) {
                    rig.publish();
                    open.add(rig.shards.stream().map(RigShard::acquire).toList());
                    if (open.size() > 4) open.remove(random.nextInt(3)).forEach(ShardView::close);
                    nowMillis += Duration.ofHours(random.nextInt(72)).toMillis();
                    ask(bodies, open);
                    for (int skipped = random.nextInt(3); skipped >= 0; skipped--) change(items, skipped > 0);
                }
            } finally {
                open.forEach(views -> views.forEach(ShardView::close));
            }
        }
    }

    private RigShard shardOf(int id) {
        return rig.shards.get(id % SHARDS);
    }

    /** With hits, more searches list their matches first. */
    private SearchBody body(int hits) {
        String aggregations = facets.aggregations(random.nextInt(4), 2, true);
        return new SearchBody(Json.toBytes(SearchRig.json("{'size':%d,'track_total_hits':true,'query':%s,'aggs':%s}"
                .formatted(hits, facets.query(2), aggregations))));
    }

    private void change(int items, boolean publish) throws IOException {
        // Some rounds only amend or delete, and so leave the segments as they are.
        int kinds = random.nextBoolean() ? 4 : 6;
        for (int left = random.nextInt(30); left > 0; left--) {
            int id = random.nextInt(random.nextBoolean() ? 40 : items);
            switch (random.nextInt(kinds)) {
                case 0 -> shardOf(id).delete("" + id);
                case 1, 2, 3 -> shardOf(id).amend("" + id, facets.change());
                default -> shardOf(id).put("" + id, facets.item());
            }
        }
        if (random.nextInt(20) == 0) shardOf(random.nextInt(SHARDS)).merge();
        if (publish) rig.publish();
    }

    private void ask(List<SearchBody> bodies, List<List<ShardView>> open) {
        List<Runnable> searches = new ArrayList<>();
        for (SearchBody body : bodies) {
            int beats = random.nextInt(40);
            List<ShardView> older = open.get(random.nextInt(open.size()));
            if (random.nextInt(6) == 0) searches.add(() -> cancel(body, open.getLast(), beats));
            if (random.nextInt(4) > 0) searches.add(() -> check(body, open.getLast()));
            if (random.nextInt(5) == 0) searches.add(() -> check(body, older));
        }
        searches.parallelStream().forEach(Runnable::run);
    }

    /** A search that stops halfway must leave nothing wrong behind. */
    private void cancel(SearchBody body, List<ShardView> views, int beats) {
        try {
            search(body, views, beats);
        } catch (CancellationException expected) {
            // Unless it needed fewer beats.
        }
    }

    private void check(SearchBody body, List<ShardView> views) {
        Map<JsonNode, List<Match>> known = new HashMap<>();
        PlainFacets plain = new PlainFacets(query -> known.computeIfAbsent(query, _ -> plainMatches(query, views)));
        JsonNode json = Json.parse(body.bytes());
        List<Match> matches = plain.search().apply(json.get("query"));
        NodeResult found = search(body, views, Integer.MAX_VALUE);
        assertThat(found.matches().total()).as("%s", json).isEqualTo(matches.size());
        if (!body.aggregations().isEmpty())
            assertContains(render(body, found), plain.of(json.get("aggs"), matches), json + " at ");
    }

    private List<Match> plainMatches(JsonNode query, List<ShardView> views) {
        try {
            List<Match> matches = new ArrayList<>();
            for (ShardView view : views) matches.addAll(PlainSearch.matches(rig.schema, view, 0, query, nowMillis));
            return matches;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private NodeResult search(SearchBody body, List<ShardView> views, int beats) {
        AtomicInteger left = new AtomicInteger(beats);
        CancellationCheck cancellation = new CancellationCheck() {
            @Override
            public void check() {
                if (left.decrementAndGet() < 0) throw new CancellationException();
            }

            @Override
            public IdleThreads idleThreads() {
                if (!hasHelpers) return IdleThreads.NONE;
                return step -> {
                    ForkJoinPool.commonPool().submit(step::getAsBoolean);
                    return true;
                };
            }
        };
        List<OpenShard> shards = IntStream.range(0, SHARDS)
                .mapToObj(rank ->
                        new OpenShard(rank, INDEX, rig.schema, views.get(rank).reader()))
                .toList();
        try {
            SearchContext task = new SearchContext(body, nowMillis, SearchContext.ANY_AGE, true, null, null);
            return RequestWork.reportingTo(
                            cancellation::checkAndHold,
                            () -> lucene.search(
                                    task, shards, Share.WHOLE, body.request().countLimit(), cancellation))
                    .nodeResult();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private JsonNode render(SearchBody body, NodeResult found) {
        TallyBucket bucket = body.aggregations().newBucket(new Workspace(0));
        bucket.add(new Decoder(found.aggregations()));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (var json = Json.MAPPER.createGenerator(bytes)) {
            json.writeStartObject();
            bucket.renderChildren(new Output(json, List.of(rig.schema), false, false, 0));
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Json.parse(bytes.toByteArray());
    }

    /** A sum must be the exact one, rounded once, but for what twice a double's precision loses where values cancel. */
    private static void assertContains(JsonNode actual, JsonNode expected, String path) {
        if (expected.isObject()) {
            for (Map.Entry<String, JsonNode> member : expected.properties())
                assertContains(actual.path(member.getKey()), member.getValue(), path + "/" + member.getKey());
        } else if (expected.isArray()) {
            assertThat(actual.size()).as(path).isEqualTo(expected.size());
            for (int i = 0; i < expected.size(); i++) assertContains(actual.get(i), expected.get(i), path + "/" + i);
        } else if (expected.isNumber()) {
            assertThat(actual.asDouble(Double.NaN)).as(path).isCloseTo(expected.asDouble(), within(1e-22));
        } else {
            assertThat(actual).as(path).isEqualTo(expected);
        }
    }
}
