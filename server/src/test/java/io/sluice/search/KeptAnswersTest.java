package io.sluice.search;

import static io.sluice.search.SearchRig.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A kept answer serves while its margin lasts, and no longer. Random changes seldom spend one, so these aim at it. */
class KeptAnswersTest {
    private static final int ITEMS = 6_000;

    private SearchRig rig;
    private RigNode node;
    private RigShard shard;
    private int added;

    /** The first 1,000 are red and the next 1,100 blue. Brand {@code b0} has 3,000, {@code b1} 1,500, and so on. */
    @BeforeEach
    void load(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1);
        node = new RigNode("p", rig, new MemoryLedger(1L << 30, Runnable::run));
        rig.replace(node);
        shard = rig.shards.getFirst();
        for (int id = 0; id < ITEMS; id++) {
            shard.put(
                    "" + id,
                    "{\"title\":\"%s\",\"brand\":\"b%d\",\"price\":%d,\"tags\":\"all\"}"
                            .formatted(
                                    id < 1_000 ? "red" : id < 2_100 ? "blue" : "plain",
                                    Integer.numberOfTrailingZeros(id + 1),
                                    id));
        }
        shard.merge();
        rig.publish();
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    @Test
    void aTermThatWasLeftOutCanOvertakeThoseShown() throws IOException, InterruptedException {
        String search = "{'size':0,'query':{'term':{'tags':'all'}},'aggs':{'a':{'terms':{'field':'brand','size':5}}}}";
        // Only a count from rows leaves terms out, and those are packed in the background.
        while (!techniques(search.replace("'size':5", "'size':5,'shard_size':" + (100 + added++)))
                .contains("cache.rows")) Thread.sleep(10);
        assertThat(techniques(search)).doesNotContain("cache.counts");
        add(20, "{'brand':'b6','tags':'all'}");
        shard.delete("15");
        assertThat(techniques(search)).contains("cache.counts");
        add(200, "{'brand':'b6','tags':'all'}");
        assertThat(techniques(search)).doesNotContain("cache.counts");
    }

    @Test
    void finalistsServeTheNextPageUntilTooFewAreLeft() throws IOException {
        String search = "{'query':{'match':{'title':'red blue'}},'sort':['price','brand'],'size':10%s}";
        assertThat(techniques(search.formatted(""))).doesNotContain("cache.pages");
        shard.amend("2000", "{\"price\":12.5}");
        shard.amend("3", "{\"price\":9000}");
        add(1, "{'title':'red','price':4.5,'brand':'new'}");
        for (String page : List.of("", ",'from':10", ",'search_after':[9,'b1']"))
            assertThat(techniques(search.formatted(page))).contains("cache.pages");
        for (int id = 0; id < 24; id++) shard.delete("" + id);
        assertThat(techniques(search.formatted(""))).doesNotContain("cache.pages");
    }

    /** The red ones' scores rise, but the blue ones' rise past them. */
    @Test
    void aMatchThatWasLeftOutCanOvertakeByItsWordsStatistics() throws IOException {
        String search = "{'query':{'match':{'title':'red blue'}}}";
        assertThat(techniques(search)).doesNotContain("cache.pages");
        add(1, "{'title':'plain'}");
        assertThat(techniques(search)).contains("cache.pages");
        add(200, "{'title':'red plain plain'}");
        add(3_000, "{'title':'plain'}");
        assertThat(techniques(search)).doesNotContain("cache.pages");
    }

    @Test
    void finalistsFollowTheFieldsOfTheirFunctions() throws IOException {
        String search =
                "{'query':{'function_score':{'query':{'match':{'title':'red blue'}},'field_value_factor':{'field':'price','factor':%d},'boost_mode':'sum'}}}";
        assertThat(techniques(search.formatted(1))).doesNotContain("cache.pages");
        shard.amend("7", "{\"price\":9000}");
        shard.amend("2099", "{\"price\":0}");
        assertThat(techniques(search.formatted(1))).contains("cache.pages");
        assertThat(techniques(search.formatted(0))).doesNotContain("cache.pages");
    }

    @Test
    void theOrderOfClausesAndOfSpellingsMeansNothing() throws IOException {
        for (char last = 'a'; last <= 'z'; last++) add(1, "{'title':'plai" + last + "'}");
        String search = "{'query':{'bool':{'must':[%s,%s]}},'sort':['price']}";
        String fuzzy = "{'match':{'title':{'query':'plain','fuzziness':1}}}";
        String term = "{'term':{'tags':'all'}}";
        assertThat(techniques(search.formatted(fuzzy, term))).doesNotContain("cache.pages");
        for (int checkpoint = 0; checkpoint < 3; checkpoint++) {
            add(1, "{'title':'plain'}");
            assertThat(techniques(search.formatted(term, fuzzy))).contains("cache.pages");
        }
    }

    @Test
    void aShortListServesAnyOrderAndFacets() throws IOException {
        String query =
                "'query':{'bool':{'filter':[{'term':{'tags':'all'}},{'term':{'brand':'b0'}},{'range':{'price':{'lt':100}}}]}}";
        assertThat(techniques("{" + query + ",'sort':['price']}")).doesNotContain("cache.listings");
        shard.amend("4000", "{\"price\":1}");
        shard.amend("2", "{\"price\":100}");
        assertThat(techniques("{" + query + ",'aggs':{'a':{'stats':{'field':'price'}}},'sort':[{'price':'desc'}]}"))
                .contains("cache.listings");
    }

    private void add(int count, String item) throws IOException {
        for (int i = 0; i < count; i++) shard.put("new" + added++, json(item).toString());
    }

    /** Publishes, checks the answer against plain Lucene's, and returns what it used. */
    private List<String> techniques(String search) throws IOException {
        rig.publish();
        JsonNode answer = ask(((ObjectNode) json(search)).put("profile", true));
        JsonNode plain = ask(((ObjectNode) json(search)).put(Techniques.OPTION, "*"));
        assertThat(answer.required("hits")).isEqualTo(plain.required("hits"));
        assertThat(answer.path("aggregations")).isEqualTo(plain.path("aggregations"));
        List<String> used = new ArrayList<>();
        answer.findValue("used").forEach(label -> used.add(label.asText()));
        return used;
    }

    private JsonNode ask(ObjectNode search) {
        return node.request("search", "preference=_only_local", search.toString());
    }
}
