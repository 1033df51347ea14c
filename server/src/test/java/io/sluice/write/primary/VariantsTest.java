package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Decoder;
import io.sluice.compare.Dice;
import io.sluice.compare.RandomVariants;
import io.sluice.index.ShardView;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.aggregation.Output;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.column.Thresholds;
import io.sluice.search.hit.Hit;
import io.sluice.search.lucene.LuceneSearch;
import io.sluice.search.lucene.OpenShard;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import io.sluice.search.plan.Technique;
import io.sluice.search.syntax.JsonOutput;
import io.sluice.shard.CommitPoint;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Listings with nested offers on a real primary. {@code -Dvariants.seeds=N} runs more histories. */
class VariantsTest {
    private static final String LISTING =
            "{'price': 9, 'offers': [ {'price': 1.0, 'live': true, 'colour': 'red'}, {'price': 2, 'depots': [{'days': 3}]} ]}";

    @TempDir
    Path folder;

    private final Map<Integer, ObjectNode> listings = new TreeMap<>();
    private final LuceneSearch lucene = new LuceneSearch(new MemoryLedger(1 << 30));

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("variants.seeds", 3));
    }

    @AfterEach
    void raiseThresholds() {
        System.clearProperty(Thresholds.EAGER);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void fastPathsFindWhatTheSourcesSay(long seed) throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        run(seed, 500, 12, 16);
        assertThat(lucene.used().of(Technique.Cache.COUNTS)).isPositive();
    }

    @Test
    void soDoTheyAtTheirOwnSizes() throws IOException {
        run(-1, 8_000, 7, 6);
    }

    private void run(long seed, int count, int rounds, int searchCount) throws IOException {
        Dice dice = new Dice(seed);
        RandomVariants random = new RandomVariants(dice);
        List<ObjectNode> searches =
                Stream.generate(random::search).limit(searchCount).toList();
        try (ShardRig rig = new ShardRig(folder, RandomVariants.MAPPINGS, 1 << 30)) {
            for (int from = 0; from < count; from += count / 2) {
                rig.write(IntStream.range(from, from + count / 2)
                        .mapToObj(id -> put(id, random.listing(id)))
                        .toArray(Operation[]::new));
                rig.publish();
            }
            for (int round = 0; round < rounds; round++) {
                for (ObjectNode search : searches) check(rig, search);
                int kinds = round % 3 == 2 ? 6 : 4;
                for (int left = dice.between(1, 40); left > 0; left--) {
                    change(rig, dice.between(0, dice.oneIn(2) ? 12 : count - 1), dice.between(0, kinds), random, dice);
                    if (round % 4 == 3 && left == 5) merge(rig);
                }
                if (round % 5 == 4) rig.failOver();
                else rig.publish();
            }
        }
    }

    private static void merge(ShardRig rig) {
        assertThat(rig.send(new ShardRequest.Merge(1, false), false)).isNotCompletedExceptionally();
    }

    private Operation put(int id, ObjectNode listing) {
        listings.put(id, listing);
        return Operations.index("" + id, listing.toString());
    }

    private void change(ShardRig rig, int id, int kind, RandomVariants random, Dice dice) {
        ObjectNode listing = listings.get(id);
        if (listing == null || kind > 4) {
            rig.write(put(id, random.listing(id)));
        } else if (kind == 4) {
            listings.remove(id);
            rig.write(Operations.delete("" + id, WriteCondition.NONE));
        } else if (kind == 3 || listing.path("offers").isEmpty()) {
            listing.put("price", random.price());
            rig.write(update("" + id, "{'price':" + listing.get("price") + "}"));
        } else {
            int place = dice.between(0, listing.get("offers").size() - 1);
            ObjectNode offer = (ObjectNode) listing.get("offers").get(place);
            String field = dice.pick("price", "live");
            if (field.equals("price")) offer.put(field, random.price());
            else offer.put(field, !offer.get(field).asBoolean());
            rig.write(
                    switch (kind) {
                        case 0 -> put(id, listing);
                        case 1 -> update("" + id, "{'offers':" + listing.get("offers") + "}");
                        default ->
                            Operations.script(
                                    "" + id,
                                    "ctx._source.offers[params.at][params.field] = params.value",
                                    "{'at':%d,'field':'%s','value':%s}".formatted(place, field, offer.get(field)));
                    });
        }
    }

    private static Operation update(String id, String changes) {
        return new Operation(
                id, null, WriteCondition.NONE, new Operation.Update(Operations.json(changes), null, true, false));
    }

    private void check(ShardRig rig, ObjectNode search) throws IOException {
        Schema schema =
                Schema.of(rig.catalog.index().settings(), rig.catalog.index().mappings());
        SearchBody body = new SearchBody(Json.toBytes(search));
        try (ShardView view = rig.storage.acquire()) {
            assertThat(view.reader().numDocs()).isEqualTo(listings.size());
            NodeResult found = find(rig, body);
            ObjectNode answer = Json.object().put("total", (int) found.matches().total());
            ArrayNode hits = answer.putArray("hits");
            for (Hit hit : found.matches().hits())
                hits.add(inShort(Json.parse(hit.json()), search.at("/sort/0").has("_score")));
            answer.set("aggregations", aggregations(body, found, schema));
            ObjectNode expected = PlainVariants.answer(search, listings.values());
            for (String part : List.of("total", "hits", "aggregations"))
                assertThat(answer.get(part)).as("%s of %s", part, search).isEqualTo(expected.get(part));
        }
    }

    private static ObjectNode inShort(JsonNode hit, boolean scored) {
        ObjectNode brief = Json.object().set("source", hit.get("_source"));
        if (scored) brief.put("score", Math.round(100 * hit.get("_score").floatValue()));
        JsonNode inner = hit.at("/inner_hits/offers/hits");
        if (inner.isMissingNode()) return brief;
        brief.put("matching", inner.at("/total/value").asInt());
        inner.get("hits").valueStream().map(offer -> offer.get("_source")).forEach(brief.putArray("offers")::add);
        return brief;
    }

    private static JsonNode aggregations(SearchBody body, NodeResult found, Schema schema) throws IOException {
        if (body.aggregations().isEmpty()) return Json.object();
        TallyBucket bucket = body.aggregations().newBucket(new Workspace(0));
        bucket.add(new Decoder(found.aggregations()));
        JsonOutput out = new JsonOutput(1 << 10);
        out.json().writeStartObject();
        bucket.renderChildren(new Output(out.json(), List.of(schema), false, false, 0));
        out.json().writeEndObject();
        return Json.parse(out.finish());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ctx._source.offers[1].price--                                    | true
            ctx._source.price++; for (o in ctx._source.offers) o.price += 1  | true
            ctx._source.offers[0].live = false                               | true
            ctx._source.offers[1].live = false                               | false
            ctx._source.offers[0].colour = 'blue'                            | false
            ctx._source.offers[1].depots[0].days++                           | false
            ctx._source.offers.remove(0)                                     | false
            """)
    void anOffersOwnNumbersChangeInPlace(String script, boolean inPlace) throws IOException {
        try (ShardRig rig = new ShardRig(folder, RandomVariants.MAPPINGS, 1 << 30)) {
            rig.write(Operations.index("a", LISTING));
            rig.publish();
            assertThat(rig.write(Operations.script("a", script, "{}")).getFirst())
                    .startsWith("UPDATED");
            assertThat(LogRecord.parse(rig.link.records.getLast())
                                    .written()
                                    .getFirst()
                                    .edits()
                            != null)
                    .isEqualTo(inPlace);
            String saved = rig.get("a");
            rig.failOver();
            assertThat(rig.get("a")).isEqualTo(saved);
            merge(rig);
            assertThat(rig.get("a")).isEqualTo(saved);
        }
    }

    /** The scripts fail on a document without a price, so they must be asked about no other level and nothing deleted or unmatched. */
    @Test
    void aScriptIsAskedAboutTheLiveObjectsOfItsLevelThatTheSearchFinds() throws IOException {
        try (ShardRig rig = new ShardRig(folder, RandomVariants.MAPPINGS, 1 << 30)) {
            rig.write(
                    Operations.index(
                            "cheap", "{'brand': 'a', 'price': 1, 'offers': [{'price': 1, 'depots': [{'days': 3}]}]}"),
                    Operations.index("bare", "{'brand': 'b'}"),
                    Operations.index("gone", "{'offers': [{'colour': 'red'}]}"),
                    Operations.index("dear", "{'brand': 'a', 'price': 9, 'offers': [{'price': 1}, {'price': 9}]}"));
            rig.publish();
            rig.write(Operations.delete("gone", WriteCondition.NONE));
            rig.publish();

            String dearOffer =
                    "{'nested': {'path': 'offers', 'query': {'script': {'script': 'doc[`offers.price`].value > 5'}}}}";
            assertThat(ids(rig, dearOffer)).containsExactly("dear");
            assertThat(ids(rig, "{'bool': {'must_not': " + dearOffer + "}}"))
                    .containsExactlyInAnyOrder("cheap", "bare");
            assertThat(ids(rig, """
                    {'function_score': {'query': {'term': {'brand': 'a'}},
                      'functions': [{'filter': {'script': {'script': 'doc.price.value > 5'}}, 'weight': 3}]}}""")).containsExactly("dear", "cheap");
        }
    }

    @Test
    void aScriptsEmptyBucketsAreRefusedAmongNestedObjects() {
        byte[] search = """
                {"aggs": {"o": {"nested": {"path": "offers"}, "aggs": {"t": {"terms": {"script": "1", "min_doc_count": 0}}}}}}""".getBytes(StandardCharsets.UTF_8);
        assertThatThrownBy(() -> new SearchBody(search)).hasMessageContaining("[min_doc_count] of 0");
    }

    private List<String> ids(ShardRig rig, String query) throws IOException {
        String json = ("{'query': " + query + "}").replace('\'', '"').replace('`', '\'');
        return find(rig, new SearchBody(json.getBytes(StandardCharsets.UTF_8))).matches().hits().stream()
                .map(hit -> Json.parse(hit.json()).path("_id").asText())
                .toList();
    }

    private NodeResult find(ShardRig rig, SearchBody body) throws IOException {
        Schema schema =
                Schema.of(rig.catalog.index().settings(), rig.catalog.index().mappings());
        try (ShardView view = rig.storage.acquire()) {
            return lucene.search(
                            new SearchContext(body, 0, SearchContext.ANY_AGE, false, null, null),
                            List.of(new OpenShard(0, new IndexRef("items", "uuid", 1, null), schema, view.reader())),
                            Share.WHOLE,
                            body.request().countLimit(),
                            () -> {})
                    .nodeResult();
        }
    }

    @Test
    void aListingSentWholeForOneOffersPriceKeepsEveryByteAndShipsFew() throws IOException {
        try (ShardRig rig = new ShardRig(folder, RandomVariants.MAPPINGS, 1 << 30)) {
            rig.write(Operations.index("a", LISTING));
            CommitPoint before = rig.publish();
            String resent = LISTING.replace("'price': 2,", "'price': 25,");
            rig.write(Operations.index("a", resent));
            CommitPoint after = rig.publish();
            assertThat(rig.link.records.getLast()).hasSizeLessThan(100);
            assertThat(after.files()).isEqualTo(before.files());
            assertThat(after.readerState().length - before.readerState().length).isLessThan(40);
            rig.failOver();
            assertThat(rig.get("a")).isEqualTo("v2 s1 t1 " + resent);
        }
    }
}
