package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.ShardView;
import io.sluice.query.RequestWork;
import io.sluice.search.count.Helpers;
import io.sluice.search.lucene.LuceneSearch;
import io.sluice.search.lucene.MemoryShares;
import io.sluice.search.lucene.OpenShard;
import io.sluice.search.lucene.Pulse;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.Task;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node claims for the things that a search makes anew for each shard and field. */
class SearchMemoryTest {
    private static final int SHARDS = 8;
    private static final String WORDS = "oak desk ".repeat(500);

    private final LongAdder askedForHelp = new LongAdder();
    private SearchRig rig;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, SHARDS);
        rig.load(IntStream.range(0, SHARDS)
                .mapToObj(_ -> "{'title':'oak desk','body':'oak','brand':'a'}")
                .toArray(String[]::new));
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    @Test
    void aLongListOfTermsIsClaimedForOneShardAtATime() throws IOException {
        String terms = IntStream.range(0, 100_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
        assertThat(claimedBy("{'size':0,'aggs':{'a':{'terms':{'field':'brand','include':[" + terms + "]}}}}"))
                .isBetween(100_000 * 80L, 100_000 * 80L * SHARDS / 2);
    }

    @Test
    void oneUnderOtherTermsIsKeptAndClaimedForOnlySomeShards() throws IOException {
        String terms = IntStream.range(0, 100_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
        String inner = "{'b':{'terms':{'field':'tags','include':[" + terms + "]}}}";
        assertThat(claimedBy("{'size':0,'aggs':{'a':{'terms':{'field':'brand'},'aggs':" + inner + "}}}"))
                .isBetween(2 * 100_000 * 160L, 100_000 * 80L * SHARDS);
    }

    @Test
    void termsThatAreDroppedGetNoBucketsBesideALongFilter() throws IOException {
        String sizes = IntStream.range(0, 60).mapToObj(Integer::toString).collect(Collectors.joining(","));
        rig.load(IntStream.range(0, 8_000)
                .mapToObj(n -> "{'brand':'b" + n + "','sizes':[" + sizes + "]}")
                .toArray(String[]::new));
        String ids =
                IntStream.range(0, 30_000).mapToObj(n -> "'%036d'".formatted(n)).collect(Collectors.joining(","));
        String inner = "{'f':{'filter':{'terms':{'tags':[" + ids + "]}}},'s':{'terms':{'field':'sizes'}}}";
        JsonNode answer = rig.node("client")
                .search("", "{'size':0,'aggs':{'a':{'terms':{'field':'brand','size':2},'aggs':" + inner + "}}}");
        assertThat(answer.at("/aggregations/a/buckets/1/s/sum_other_doc_count").asInt())
                .isEqualTo(50);
        assertThat(claimedBy("{'size':0,'aggs':{'a':{'terms':{'field':'brand'},'aggs':" + inner + "}}}"))
                .isLessThan(96L << 20);
    }

    @Test
    void filtersAreClaimedByTheTermsThatTheyOpen() throws IOException {
        String filters =
                String.join(",", Collections.nCopies(1_000, "{'match_phrase':{'title':'oak desk oak desk oak desk'}}"));
        assertThat(claimedBy("{'size':0,'aggs':{'a':{'filters':{'filters':[" + filters + "]}}}}"))
                .isBetween(6_000 * 3_000L, 6_000 * 6_000L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'terms':{'brand':['a','b','c','d','e','f','g','h']}} | 8
            {'bool':{'must_not':{'terms':{'brand':['a','b','c','d','e','f','g','h']}}}} | 8
            {'prefix':{'brand':'a'}} | 16
            {'wildcard':{'title':'o*k'}} | 16
            {'prefix':{'body':'common'}} | 16
            {'fuzzy':{'title':'oak'}} | 16
            {'fuzzy':{'body':'common1'}} | 20
            {'match_phrase_prefix':{'body':'common1 comm'}} | 20
            """)
    void soAreThoseThatStandForSeveralTerms(String filter, int terms, @TempDir Path root) throws IOException {
        // One segment, large enough for Lucene's own postings.
        rig.close();
        rig = new SearchRig(root, 1);
        String document = "{'brand':['b','c','d','e','f','g','h','%s'],'title':'%s','body':'%s'}"
                .formatted("a" + words("','a%x", 15), words("o%xk ", 16), words("common%d ", 20));
        rig.load(Collections.nCopies(9_000, document).toArray(String[]::new));
        assertThat(claimedByFilters(filter)).isGreaterThan(200 * 3_000L * terms);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'prefix':{'title':'o'}}",
                "{'wildcard':{'title':'*x*'}}",
                "{'fuzzy':{'title':'oak'}}",
                "{'prefix':{'body':'rare'}}",
                "{'terms':{'brand':['a','b','c','d','e','f','g','h']}}"
            })
    void butNotForTermsThatTheyDoNotKeepOpen(String filter) throws IOException {
        rig.load(Collections.nCopies(SHARDS * 4, "{'body':'" + words("rare%d ", 20) + "'}")
                .toArray(String[]::new));
        assertThat(claimedByFilters(filter)).isLessThan(200 * 3_000L * 8);
    }

    @Test
    void aPatternTakesMoreInALargeSegment(@TempDir Path root) throws IOException {
        rig.close();
        rig = new SearchRig(root, 1);
        String document = "{'title':'" + words("o%x ", 16) + "'}";
        rig.load(document);
        assertThat(claimedByFilters("{'prefix':{'title':'o'}}")).isBetween(200 * 16 * 1_300L, 200 * 16 * 2_500L);
        rig.load(Collections.nCopies(9_000, document).toArray(String[]::new));
        assertThat(claimedByFilters("{'prefix':{'title':'o'}}")).isGreaterThan(200 * 16 * 5_700L);
    }

    /** Each thread would open them all for itself. */
    @Test
    void filtersThatTakeMuchAreLeftToOneThread() throws IOException {
        rig.load(Collections.nCopies(SHARDS * 4_500, "{'title':'" + words("o%x ", 16) + "'}")
                .toArray(String[]::new));
        claimedByFilters("{'prefix':{'title':'o'}}");
        assertThat(askedForHelp.sum()).isZero();
    }

    private static String words(String format, int count) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining());
    }

    private long claimedByFilters(String filter) throws IOException {
        String filters = String.join(",", Collections.nCopies(200, filter));
        return claimedBy("{'size':0,'aggs':{'a':{'filters':{'filters':[" + filters + "]}}}}");
    }

    @Test
    void theFieldsOfEachTopHitsAreClaimed() throws IOException {
        String hits = "{'top_hits':{'docvalue_fields':[" + "'*',".repeat(99) + "'*']}}";
        String nothing = "{'size':0,'query':{'match_none':{}},'aggs':{'a':" + hits + ",'b':" + hits + "}}";
        assertThat(claimedBy(nothing)).isGreaterThan(2 * 100 * 8 * SHARDS * 100);
    }

    @Test
    void aLongPhraseIsClaimedOnlyInFieldsThatHaveItsTerms() throws IOException {
        String phrase = "{'query':{'multi_match':{'type':'phrase','query':'" + WORDS + "','fields':[%s]}}}";
        assertThat(claimedBy(phrase.formatted("'body'"))).isLessThan(1 << 20);
        assertThat(claimedBy(phrase.formatted("'body','title'"))).isBetween(5L << 20, 8L << 20);
        assertThat(claimedBy(phrase.replace(WORDS, WORDS + "unknown").formatted("'title'")))
                .isBetween(5L << 20, 8L << 20);
    }

    private long claimedBy(String singleQuoted) throws IOException {
        LongAdder claimed = new LongAdder();
        LongAccumulator brief = new LongAccumulator(Math::max, 0);
        Pulse pulse = new Pulse() {
            @Override
            public void beat() {}

            @Override
            public void hold(long bytes) {
                claimed.add(bytes);
            }

            @Override
            public void holdBriefly(long bytes) {
                brief.accumulate(bytes);
            }

            @Override
            public Helpers helpers() {
                return _ -> {
                    askedForHelp.increment();
                    return false;
                };
            }
        };
        SearchBody body = new SearchBody(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        Task task = new Task(body, 0, Task.ANY_AGE, false, null, null);
        IndexRef index = new IndexRef("items", rig.catalog.index().uuid(), 1, null);
        List<ShardView> views = rig.shards.stream().map(RigShard::acquire).toList();
        try {
            List<OpenShard> shards = new ArrayList<>();
            for (ShardView view : views) shards.add(new OpenShard(shards.size(), index, rig.schema, view.reader()));
            RequestWork.reportingTo(
                    claimed::add,
                    () -> new LuceneSearch(new MemoryShares(1 << 30)).search(task, shards, Share.WHOLE, 10, pulse));
        } finally {
            views.forEach(ShardView::close);
        }
        return claimed.sum() + brief.get();
    }
}
