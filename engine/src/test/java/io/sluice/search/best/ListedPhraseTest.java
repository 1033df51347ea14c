package io.sluice.search.best;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import io.sluice.query.StoppableSearcher;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.match.Conditions;
import io.sluice.search.term.ShardTermStates;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.custom.CustomAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class ListedPhraseTest {
    private static final List<String> WORDS = List.of("red", "lamp", "lamps", "shades");

    private final Random random = new Random(1);

    /** A word that is its own stem is indexed twice at one position, and Lucene may then count the phrase twice. */
    @Test
    void scoresEqualLucenesWhereAPositionHasAWordTwice() throws IOException {
        try (Analyzer analyzer = CustomAnalyzer.builder()
                        .withTokenizer("whitespace")
                        .addTokenFilter("keywordRepeat")
                        .addTokenFilter("porterStem")
                        .build();
                IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig(analyzer))) {
            for (int doc = 0; doc < 200; doc++) {
                String text = String.join(
                        " ",
                        Stream.generate(this::word).limit(2 + random.nextInt(6)).toList());
                writer.addDocument(List.of(new TextField("title", text, Field.Store.NO)));
            }
            try (DirectoryReader shard = DirectoryReader.open(writer)) {
                var searcher = new StoppableSearcher(shard, _ -> {});
                var conditions = new Conditions(
                        searcher, new ShardTermStates(shard), new SegmentColumns(new MemoryLedger(1 << 30), _ -> {}));
                for (int i = 0; i < 100; i++) {
                    Query phrase = phrase();
                    ListScorer scorer = ListScorer.of(phrase, conditions);
                    for (ScoreDoc hit : searcher.search(phrase, 200).scoreDocs)
                        assertThat(scorer.open(shard.leaves().getFirst()).score(new int[] {hit.doc}, 1)[0])
                                .as("%s in %d", phrase, hit.doc)
                                .isEqualTo(hit.score);
                    checkAsABonus(phrase, conditions);
                }
            }
        }
    }

    /** No bound may drop a document that just reaches the minimum competitive score. */
    private static void checkAsABonus(Query phrase, Conditions shard) throws IOException {
        Query query = new BooleanQuery.Builder()
                .add(new TermQuery(new Term("title", "lamp")), Occur.MUST)
                .add(phrase, Occur.SHOULD)
                .build();
        for (ScoreDoc hit : shard.searcher().search(query, 200).scoreDocs) {
            ListScorer scorer = ListScorer.of(query, shard);
            scorer.raiseBar(hit.score);
            assertThat(scorer.open(shard.searcher().getLeafContexts().getFirst())
                            .score(new int[] {hit.doc}, 1)[0])
                    .as("%s in %d", query, hit.doc)
                    .isEqualTo(hit.score);
        }
    }

    private Query phrase() {
        var phrase = new PhraseQuery.Builder();
        for (int left = 2 + random.nextInt(2), position = 0; left > 0; left--, position += random.nextInt(3))
            phrase.add(new Term("title", word()), position);
        return new BoostQuery(phrase.build(), 1 + random.nextFloat());
    }

    private String word() {
        return WORDS.get(random.nextInt(WORDS.size()));
    }
}
