package io.sluice.search.best;

import static io.sluice.search.best.Draws.RANDOM;
import static io.sluice.search.best.Draws.document;
import static io.sluice.search.best.Draws.filter;
import static io.sluice.search.best.Draws.pick;
import static io.sluice.search.best.Draws.some;
import static io.sluice.search.best.Draws.sortField;
import static io.sluice.search.best.Draws.word;
import static io.sluice.search.best.Draws.words;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import io.sluice.query.StoppableSearcher;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.column.Thresholds;
import io.sluice.search.match.Conditions;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.StrategyAbandoned;
import io.sluice.search.plan.Techniques;
import io.sluice.search.term.ShardTermStates;
import io.sluice.search.term.TermCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MultiBits;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.SortedSetSortField;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Random queries must find the very documents and scores that Lucene's own collectors do, ties included. */
class BestHitsTest {
    private static final int ROUNDS = 1_500;
    private static final TermCache TERMS = new TermCache(new MemoryLedger(128 << 20));
    private static final SegmentColumns COLUMNS = new SegmentColumns(new MemoryLedger(4 << 20), _ -> {});
    private static DirectoryReader reader;
    private static IndexSearcher searcher;

    /** The first segment is longer than a window of an intersection. */
    @BeforeAll
    static void index() throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        var config = new IndexWriterConfig(new WhitespaceAnalyzer())
                .setMergePolicy(NoMergePolicy.INSTANCE)
                .setRAMBufferSizeMB(256);
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
            for (int docs : new int[] {70_000, 3, 9_000, 700}) {
                for (int i = 0; i < docs; i++) writer.addDocument(document(docs > 3));
                writer.flush();
            }
            writer.deleteDocuments(new Term("kind", "k7"), new Term("title", "w31"));
            reader = DirectoryReader.open(writer);
        }
        searcher = new IndexSearcher(reader);
        searcher.setQueryCache(null);
    }

    @AfterAll
    static void close() throws IOException {
        System.clearProperty(Thresholds.EAGER);
        reader.close();
    }

    @Test
    void wordsScoreAsInLucene() throws IOException {
        TopHitsCache kept = new TopHitsCache(new MemoryLedger(340 << 20));
        int taken = 0;
        for (int round = 0; round < ROUNDS; round++) taken += check(searcher, words(2), kept) ? 1 : 0;
        assertThat(taken).isGreaterThan(ROUNDS / 2);
    }

    /** The new documents move every statistic, some steps by far more than a real shard's ever do. */
    @Test
    void keptFinalistsFollowShiftingScoresInEitherDirection() throws IOException {
        TopHitsCache kept = new TopHitsCache(new MemoryLedger(6L << 30));
        List<Query> queries = Stream.generate(() -> words(2)).limit(60).toList();
        List<DirectoryReader> views = new ArrayList<>();
        var config = new IndexWriterConfig(new WhitespaceAnalyzer()).setMergeScheduler(new SerialMergeScheduler());
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
            for (int i = 0; i < 10_000; i++) writer.addDocument(document(true));
            for (int step = 0; step < 40; step++) {
                String often = pick(word(), "w1", "w2", "w3", "w5") + " ";
                for (int i = pick(1, 5, 50, 400); i > 0; i--) {
                    writer.addDocument(document(true));
                    writer.addDocument(List.of(
                            new TextField(pick("title", "body"), often.repeat(pick(1, 1, 200)), Field.Store.NO)));
                }
                writer.deleteDocuments(new Term("title", "w" + (5 + RANDOM.nextInt(300))));
                views.add(DirectoryReader.open(writer));
                for (Query query : queries)
                    check(
                            new IndexSearcher(pick(views.getLast(), views.get(RANDOM.nextInt(views.size())))),
                            query,
                            kept);
            }
        } finally {
            IOUtils.close(views);
        }
    }

    /** More documents make every word rarer, which lifts a boosted common word most. */
    @Test
    void aDocumentThatWasFarBehindCanOvertakeTheFinalists() throws IOException {
        TopHitsCache kept = new TopHitsCache(new MemoryLedger(340 << 20));
        Query words = new BooleanQuery.Builder()
                .add(new TermQuery(new Term("word", "rare")), Occur.SHOULD)
                .add(new BoostQuery(new TermQuery(new Term("word", "common")), 3), Occur.SHOULD)
                .build();
        List<Integer> winners = new ArrayList<>();
        var config = new IndexWriterConfig().setMergePolicy(NoMergePolicy.INSTANCE);
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
            for (int step = 0; step < 30; step++) {
                for (int i = 0; i < 200; i++) {
                    String word = step > 0 ? "other" : i == 0 ? "rare" : "common";
                    writer.addDocument(List.of(new StringField("word", word, Field.Store.NO)));
                }
                try (DirectoryReader view = DirectoryReader.open(writer)) {
                    List<CompetingShard> shard = shard(new IndexSearcher(view), List.of(), List.of());
                    winners.add(BestScores.find(words, shard, 1, kept)[0].doc);
                }
            }
        }
        assertThat(winners).startsWith(0, 0).endsWith(1);
    }

    /** Returns whether the query was one for it. */
    private static boolean check(IndexSearcher searcher, Query words, TopHitsCache kept) throws IOException {
        List<Query> filters = some(Draws::filter);
        List<Query> exclusions = RANDOM.nextInt(5) == 0 ? List.of(filter()) : List.of();
        int wanted = pick(1, 10, 10, 150);
        ScoreDoc[] found =
                unlessAbandoned(() -> BestScores.find(words, shard(searcher, filters, exclusions), wanted, kept));
        if (found == null) return false;
        Query whole = whole(words, filters, exclusions);
        var everyMatch = new TopScoreDocCollectorManager(wanted, Integer.MAX_VALUE);
        assertThat(Arrays.toString(found))
                .as("%d of %s", wanted, whole)
                .isEqualTo(Arrays.toString(searcher.search(whole, everyMatch).scoreDocs));
        return true;
    }

    @Test
    void contendersHoldThePageOfASort() throws IOException {

        int taken = 0;
        for (int round = 0; round < ROUNDS; round++) {
            Sort sort = RANDOM.nextBoolean() ? new Sort(sortField()) : new Sort(sortField(), sortField());
            List<Query> filters = some(() -> RANDOM.nextInt(4) == 0 ? rewritten(words(1)) : filter());
            Query whole = whole(MatchAllDocsQuery.INSTANCE, filters, List.of());
            int wanted = pick(1, 10, 40);
            FieldDoc after = null;
            for (int page = 0; page < 2; page++) {
                ScoreDoc[] expected = searcher.search(
                                whole, new TopFieldCollectorManager(sort, wanted, after, Integer.MAX_VALUE))
                        .scoreDocs;
                ValueOrder order = ValueOrder.of(sort, after == null ? null : after.fields[0], filters);
                int[] contenders =
                        unlessAbandoned(() -> BestValues.find(order, shard(searcher, filters, List.of()), wanted));
                if (contenders != null) {
                    taken++;
                    List<Integer> docs = Arrays.stream(contenders).boxed().toList();
                    assertThat(docs)
                            .as("%s by %s after %s", whole, sort, after)
                            .containsAll(Stream.of(expected).map(hit -> hit.doc).toList());
                    assertThat(Arrays.stream(contenders).distinct().count()).isEqualTo(contenders.length);
                    for (int doc : docs.subList(0, Math.min(20, docs.size()))) {
                        assertThat(searcher.explain(whole, doc).isMatch()).isTrue();
                        assertThat(MultiBits.getLiveDocs(reader).get(doc)).isTrue();
                    }
                }
                if (expected.length == 0) break;
                after = (FieldDoc) expected[expected.length - 1];
            }
        }
        assertThat(taken).isGreaterThan(ROUNDS / 2);
    }

    @Test
    void contendersHoldThePageOfASortByAKeyword() throws IOException {
        int taken = 0;
        for (int round = 0; round < ROUNDS / 3; round++) {
            SortField first = new SortedSetSortField(
                    pick("kind", "name", "name", "labels"),
                    RANDOM.nextBoolean(),
                    pick(SortedSetSelector.Type.MIN, SortedSetSelector.Type.MAX),
                    pick(SortField.STRING_FIRST, SortField.STRING_LAST));
            Sort sort = RANDOM.nextBoolean() ? new Sort(first) : new Sort(first, sortField());
            List<Query> filters = some(Draws::filter);
            Query whole = whole(MatchAllDocsQuery.INSTANCE, filters, List.of());
            int wanted = pick(1, 10, 40);
            int[] contenders =
                    unlessAbandoned(() -> BestKeywords.find(sort, shard(searcher, filters, List.of()), wanted));
            if (contenders == null) continue;
            taken++;
            ScoreDoc[] expected =
                    searcher.search(whole, new TopFieldCollectorManager(sort, wanted, Integer.MAX_VALUE)).scoreDocs;
            assertThat(Arrays.stream(contenders).boxed().toList())
                    .as("%s by %s", whole, sort)
                    .doesNotHaveDuplicates()
                    .containsAll(Stream.of(expected).map(hit -> hit.doc).toList());
        }
        assertThat(taken).isGreaterThan(ROUNDS / 20);
    }

    private static List<CompetingShard> shard(IndexSearcher searcher, List<Query> filters, List<Query> exclusions)
            throws IOException {
        ShardTermStates termStates =
                TERMS.indexTerms("index").termStates(searcher.getIndexReader(), 0, new ShardPlan(Techniques.NONE));
        RandomAccessFilter accessFilter = new RandomAccessFilter(
                new Conditions(new StoppableSearcher(searcher.getIndexReader(), _ -> {}), termStates, COLUMNS),
                filters,
                exclusions);
        return List.of(new CompetingShard(searcher, termStates, 0, accessFilter));
    }

    private static <T> T unlessAbandoned(IOSupplier<T> strategy) throws IOException {
        try {
            return strategy.get();
        } catch (StrategyAbandoned _) {
            return null;
        }
    }

    private static Query whole(Query scored, List<Query> filters, List<Query> exclusions) {
        BooleanQuery.Builder all = new BooleanQuery.Builder().add(scored, Occur.MUST);
        filters.forEach(filter -> all.add(filter, Occur.FILTER));
        exclusions.forEach(exclusion -> all.add(exclusion, Occur.MUST_NOT));
        return all.build();
    }

    private static Query rewritten(Query query) {
        try {
            return searcher.rewrite(query);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
