package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.ShardView;
import io.sluice.memory.MemoryLedger;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.column.Thresholds;
import io.sluice.search.count.IdleThreads;
import io.sluice.search.lucene.CancellationCheck;
import io.sluice.search.lucene.LuceneSearch;
import io.sluice.search.lucene.OpenShard;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    private static final int BYTES_OF_A_SET = 16_000;
    private static final String PATTERN = "{'regexp':{'title':'o.*|x%d'}}";
    private static final String PREFIX = "{'prefix':{'title':'o%03d'}}";
    private static final long BYTES_OF_OPEN_PATTERNS = 200 * 16 * 5_700L;

    /** A search's first 32 prefixes keep only their documents. */
    private static final long BYTES_OF_OPEN_PREFIXES = (200 - 32) * 16 * 5_700L;

    private static final String WORDS = "oak desk ".repeat(500);

    private IdleThreads idleThreads = IdleThreads.NONE;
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
            {'terms':{'brand':['a','b','c','d','e','f','g','h','x%d']}} | 8
            {'bool':{'must_not':{'terms':{'brand':['a','b','c','d','e','f','g','h','x%d']}}}} | 8
            "{'regexp':{'brand':'a.*|x%d'}}" | 16
            "{'regexp':{'title':'o.*k|x%d'}}" | 16
            {'range':{'body':{'gt':'common','lt':'d%d'}}} | 16
            {'fuzzy':{'title':'oak'}} | 16
            {'fuzzy':{'body':'common1'}} | 20
            {'match_phrase_prefix':{'body':{'query':'common1 comm','slop':%d}}} | 20
            """)
    void soAreThoseThatStandForSeveralTerms(String filter, int terms, @TempDir Path root) throws IOException {
        // One segment, large enough for Lucene's own postings.
        useOneShard(root);
        String document = "{'brand':['b','c','d','e','f','g','h','%s'],'title':'%s','body':'%s'}"
                .formatted("a" + words("','a%x", 15), words("o%xk ", 16), words("common%d ", 20));
        loadCopies(9_000, document);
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

    @ParameterizedTest
    @ValueSource(strings = {PREFIX, "{'prefix':{'brand':'o%03d'}}", "{'wildcard':{'title':'o%03d*k'}}"})
    void soArePrefixesAndWildcards(String filter, @TempDir Path root) throws IOException {
        useOneShard(root);
        loadAmongOthers(2, withTermsForEachFilter(), 9_000);
        assertThat(claimedByFilters(filter))
                .isGreaterThan(filter.contains("prefix") ? BYTES_OF_OPEN_PREFIXES : BYTES_OF_OPEN_PATTERNS);
    }

    /** Of more than 16 terms, Lucene keeps 16 open if over 512 documents have them. */
    @Test
    void soIsAPrefixOfMoreCommonTermsThanAreKeptOpen(@TempDir Path root) throws IOException {
        useOneShard(root);
        String filters = IntStream.rangeClosed(1, 200)
                .mapToObj(n -> "{'prefix':{'title':'" + "o".repeat(n) + "'}}")
                .collect(Collectors.joining(","));
        String search = "{'size':0,'aggs':{'a':{'filters':{'filters':[" + filters + "]}}}}";
        long withoutTerms = claimedBy(search);
        loadAmongOthers(600, "{'title':'" + words("o".repeat(200) + "%d ", 20) + "'}", 8_400);
        assertThat(claimedBy(search) - withoutTerms).isGreaterThan(200 * 16 * 3_000L);
    }

    @Test
    void aPatternTakesMoreInALargeSegment(@TempDir Path root) throws IOException {
        useOneShard(root);
        String document = "{'title':'" + words("o%x ", 15) + "'}";
        long withoutTerms = claimedByFilters(PATTERN);
        loadCopies(1, document);
        assertThat(claimedByFilters(PATTERN) - withoutTerms).isBetween(200 * 16 * 1_300L, 200 * 16 * 2_500L);
        loadCopies(9_000, document);
        assertThat(claimedByFilters(PATTERN)).isGreaterThan(BYTES_OF_OPEN_PATTERNS);
    }

    @Test
    void soDoesAPrefix(@TempDir Path root) throws IOException {
        useOneShard(root);
        long withoutTerms = claimedByFilters(PREFIX);
        loadAmongOthers(1, withTermsForEachFilter(), 1);
        assertThat(claimedByFilters(PREFIX) - withoutTerms).isBetween(200 * 16 * 1_300L, 200 * 16 * 2_500L);
        loadAmongOthers(2, withTermsForEachFilter(), 9_000);
        assertThat(claimedByFilters(PREFIX)).isGreaterThan(BYTES_OF_OPEN_PREFIXES);
    }

    /** Each thread would open them all for itself. What a pattern takes is known only after the first chore. */
    @Test
    void filtersThatTakeMuchAreLeftToOneThread(@TempDir Path root) throws IOException {
        useOneShard(root);
        loadCopies(9_000, "{'title':'" + words("o%xk ", 16) + "'}");
        assertThat(requestsForHelp("{'term':{'title':'x%d'}}")).isGreaterThan(1);
        assertThat(requestsForHelp(PATTERN)).isOne();
        assertThat(requestsForHelp("{'fuzzy':{'title':'oak'}}")).isZero();
    }

    @Test
    void aHelperThatCameBeforeTheyWereOpenClaimsItsOwnAndLeaves(@TempDir Path root) throws IOException {
        useOneShard(root);
        loadCopies(9_000, "{'title':'" + words("o%xk ", 16) + "'}");
        long alone = claimedWithEagerHelp(PATTERN, IdleThreads.NONE);
        LongAdder chores = new LongAdder();
        long helped = claimedWithEagerHelp(PATTERN, step -> {
            Runnable help = () -> {
                while (step.getAsBoolean()) chores.increment();
            };
            CompletableFuture.runAsync(help, Thread.ofPlatform()::start).join();
            return true;
        });
        assertThat(chores.sum()).as("of all helpers together").isOne();
        assertThat(alone).isBetween(BYTES_OF_OPEN_PATTERNS, 2 * BYTES_OF_OPEN_PATTERNS);
        assertThat(helped).isGreaterThan(2 * BYTES_OF_OPEN_PATTERNS);
    }

    private long requestsForHelp(String filter) throws IOException {
        LongAdder requests = new LongAdder();
        claimedWithEagerHelp(filter, _ -> {
            requests.increment();
            return false;
        });
        return requests.sum();
    }

    /** The count asks for help before each chore, whatever the clock says. */
    private long claimedWithEagerHelp(String filter, IdleThreads idle) throws IOException {
        idleThreads = idle;
        System.setProperty(Thresholds.EAGER, "true");
        try {
            return claimedByFilters(filter);
        } finally {
            System.clearProperty(Thresholds.EAGER);
        }
    }

    private void useOneShard(Path root) throws IOException {
        rig.close();
        rig = new SearchRig(root, 1);
    }

    private static String withTermsForEachFilter() {
        List<String> terms = IntStream.range(0, 200 * 16)
                .mapToObj(n -> "o%03d%xk".formatted(n / 16, n % 16))
                .toList();
        return "{'title':'%s','brand':['%s']}".formatted(String.join(" ", terms), String.join("','", terms));
    }

    private void loadAmongOthers(int copies, String document, int others) throws IOException {
        List<String> documents = new ArrayList<>(Collections.nCopies(others, "{'title':'z','brand':'z'}"));
        documents.addAll(Collections.nCopies(copies, document));
        rig.load(documents.toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'range':{'brand':{'gte':'%1$d','lt':'9'}}}",
                "{'regexp':{'brand':'[1-4].*|x%1$d'}}",
                "{'terms':{'sizes':[1,2,3,4,5,6,7,8,9,10,-%1$d]}}"
            })
    void theSetsOfWideClausesAreClaimedForOneSegmentAtATime(String clause, @TempDir Path root) throws IOException {
        loadLargeSegments(root);
        String clauses = numbered(clause, 200);
        for (String search : List.of(
                "{'size':0,'aggs':{'a':{'filters':{'filters':[%s]}}}}",
                "{'query':{'bool':{'minimum_should_match':2,'should':[%s]}}}"))
            assertThat(claimedBy(search.formatted(clauses)))
                    .isBetween(200L * BYTES_OF_A_SET, 200L * BYTES_OF_A_SET * 3);
    }

    @Test
    void soAreThoseThatItMakesForTheCache(@TempDir Path root) throws IOException {
        loadLargeSegments(root);
        String filters = numbered("{'match_phrase':{'title':{'query':'oak desk','slop':%d}}}", 200);
        String search = "{'size':0,'aggs':{'a%d':{'filters':{'filters':[" + filters + "]}}}}";
        LuceneSearch node = new LuceneSearch(new MemoryLedger(1 << 30));
        long most = 0;
        for (int n = 0; n < 5; n++) most = Math.max(most, claimedBy(search.formatted(n), node));
        assertThat(most).isGreaterThan(200L * BYTES_OF_A_SET);
    }

    private void loadLargeSegments(Path root) throws IOException {
        rig.close();
        rig = new SearchRig(root, 2);
        rig.load(IntStream.range(0, 2 * BYTES_OF_A_SET * Byte.SIZE)
                .mapToObj(n -> "{'title':'oak desk','brand':'%1$d','sizes':%1$d}".formatted(n / 2 % 1_000))
                .toArray(String[]::new));
    }

    @Test
    void aClauseThatIsNeverOpenedIsNotClaimedForItsTerms() throws IOException {
        loadCopies(
                SHARDS,
                "{'title':'%1$s','body':'%1$s','brand':[%2$s],'tags':[%2$s]}"
                        .formatted(words("w%d ", 15), numbered("'w%d'", 15)));
        String filters = numbered("{'query_string':{'query':'w*','fields':[FIELDS]}}", 200);
        String search =
                "{'size':0,'query':{'term':{'title':'w1'}},'aggs':{'a':{'filters':{'filters':[" + filters + "]}}}}";
        long oneField = claimedBy(search.replace("FIELDS", "'title'"));
        assertThat(claimedBy(search.replace("FIELDS", "'title','body','brand','tags'")))
                .isLessThan(oneField + 200 * 3 * 15 * 1_000L);
    }

    @Test
    void manyWidePhrasesAreCountedWithoutAllBeingOpen(@TempDir Path root) throws IOException {
        useOneShard(root);
        rig.load(IntStream.range(0, 1_500)
                .mapToObj(n -> (n < 1_000 ? "{'title':'all w%03d'}" : "{'title':'w%03d all'}").formatted(n % 1_000))
                .toArray(String[]::new));
        String filters = IntStream.range(600, 1_000)
                .mapToObj("{'match_phrase_prefix':{'title':{'query':'all w','max_expansions':%d}}}"::formatted)
                .collect(Collectors.joining(","));
        String search = "{'size':0,'aggs':{'a':{'filters':{'filters':[" + filters + "]}}}}";
        assertThat(claimedBy(search)).isBetween(100L << 20, 130L << 20);
        assertThat(rig.node("client").search("", search).at("/aggregations/a/buckets"))
                .map(bucket -> bucket.path("doc_count").asInt())
                .isEqualTo(IntStream.range(600, 1_000).boxed().toList());
    }

    /** Lucene opens only one of the terms that every document has, so others follow, with a term for each filter. */
    private void loadCopies(int copies, String document) throws IOException {
        List<String> documents = new ArrayList<>(Collections.nCopies(copies, document));
        String other = "{'title':'%s','body':'z','tags':'z','brand':[%s]}"
                .formatted(words("x%d ", 200), numbered("'x%d'", 200));
        documents.addAll(Collections.nCopies(rig.shards.size(), other));
        rig.load(documents.toArray(String[]::new));
    }

    private static String numbered(String format, int count) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(","));
    }

    private static String words(String format, int count) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining());
    }

    /** Equal filters would soon share one set in the cache. */
    private long claimedByFilters(String filter) throws IOException {
        String filters = numbered(filter, 200);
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
        return claimedBy(singleQuoted, new LuceneSearch(new MemoryLedger(1 << 30)));
    }

    private long claimedBy(String singleQuoted, LuceneSearch node) throws IOException {
        LongAdder claimed = new LongAdder();
        LongAccumulator brief = new LongAccumulator(Math::max, 0);
        CancellationCheck cancellation = new CancellationCheck() {
            @Override
            public void check() {}

            @Override
            public void hold(long bytes) {
                claimed.add(bytes);
            }

            @Override
            public void holdBriefly(long bytes) {
                brief.accumulate(bytes);
            }

            @Override
            public IdleThreads idleThreads() {
                return idleThreads;
            }
        };
        SearchBody body = new SearchBody(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        SearchContext task = new SearchContext(body, 0, SearchContext.ANY_AGE, false, null, null);
        IndexRef index = new IndexRef("items", rig.catalog.index().uuid(), 1, null);
        List<ShardView> views = rig.shards.stream().map(RigShard::acquire).toList();
        try {
            List<OpenShard> shards = new ArrayList<>();
            for (ShardView view : views) shards.add(new OpenShard(shards.size(), index, rig.schema, view.reader()));
            RequestWork.reportingTo(claimed::add, () -> node.search(task, shards, Share.WHOLE, 10, cancellation));
        } finally {
            views.forEach(ShardView::close);
        }
        return claimed.sum() + brief.get();
    }
}
