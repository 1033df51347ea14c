package io.sluice.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.error.SluiceException;
import io.sluice.query.limit.OpenClauses;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.Weight;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoppableSearcherTest {
    private static final String FIELD = "text";

    private static DirectoryReader index(List<String> texts) throws IOException {
        var directory = new ByteBuffersDirectory();
        var config = new IndexWriterConfig(new WhitespaceAnalyzer())
                .setMergePolicy(NoMergePolicy.INSTANCE)
                .setMaxBufferedDocs(100);
        try (var writer = new IndexWriter(directory, config)) {
            for (String text : texts) writer.addDocument(List.of(new TextField(FIELD, text, Field.Store.NO)));
        }
        return DirectoryReader.open(directory);
    }

    private static Query withSynonym(List<String> words, String synonym, int slop) {
        var phrase = new MultiPhraseQuery.Builder().setSlop(slop);
        for (String word : words) phrase.add(new Term[] {new Term(FIELD, word), new Term(FIELD, synonym)});
        return phrase.build();
    }

    @Test
    void aListOfNumbersIsOneClause() throws IOException {
        IndexSearcher searcher = new StoppableSearcher(index(List.of("ha")), _ -> {});
        var most = new BooleanQuery.Builder();
        for (int n = 0; n < IndexSearcher.getMaxClauseCount(); n++)
            most.add(LongField.newSetQuery("price", n, n + 7_000), Occur.SHOULD);
        assertThat(searcher.rewrite(most.build())).isEqualTo(most.build());
        Query more = new DisjunctionMaxQuery(
                List.of(most.build(), LongField.newSetQuery("size", 1, 2), LongField.newSetQuery("size", 3, 4)), 0);
        assertThatThrownBy(() -> searcher.rewrite(more)).isInstanceOf(IndexSearcher.TooManyClauses.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aPhraseIsStoppedWithinOneDocument(int slop) throws IOException {
        IndexSearcher searcher = new StoppableSearcher(index(List.of("ha ho ho ".repeat(2_000) + "ha ha ha")), _ -> {
            throw new CancellationException();
        });
        Query phrase = new PhraseQuery(slop, FIELD, "ha", "ha", "ha");
        Query boosted = new BoostQuery(phrase, 2);
        Query other = new TermQuery(new Term(FIELD, "ho"));
        for (Query query : List.of(
                phrase,
                boosted,
                new BoostQuery(new ConstantScoreQuery(phrase), 2),
                new DisjunctionMaxQuery(List.of(boosted, other), 0),
                new BooleanQuery.Builder()
                        .add(boosted, Occur.SHOULD)
                        .add(other, Occur.SHOULD)
                        .build()))
            assertThatThrownBy(() -> searcher.search(query, 1), "%s", query).isInstanceOf(CancellationException.class);
    }

    @Test
    void theCopiesOfPositionsAreClaimed() throws IOException {
        AtomicLong claimed = new AtomicLong();
        OpenClauses open = new OpenClauses(claimed::addAndGet, Long.MAX_VALUE);
        new StoppableSearcher(index(Collections.nCopies(300, "ha ho ".repeat(500))), open)
                .search(withSynonym(Collections.nCopies(10, "ha"), "ho", 0), 300);
        long forOpenTerms = open.bytesForAnotherThread(0);
        long oneDocument = 10 * 1_000 * Integer.BYTES;
        assertThat(claimed.get() - forOpenTerms).isBetween(oneDocument, 3 * oneDocument);
    }

    @Test
    void eachThreadThatSharesAPhraseClaimsItsOwnCopies() throws IOException {
        AtomicLong claimed = new AtomicLong();
        DirectoryReader reader = index(List.of("ha ho ".repeat(5_000)));
        Weight weight = new StoppableSearcher(reader, claimed::addAndGet)
                .createWeight(withSynonym(Collections.nCopies(10, "ha"), "ho", 0), ScoreMode.COMPLETE, 1);
        Callable<Integer> scan =
                () -> weight.scorer(reader.leaves().getFirst()).iterator().nextDoc();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 4; i++) assertThat(threads.submit(scan)).succeedsWithin(Duration.ofMinutes(1));
        }
        assertThat(claimed.get()).isGreaterThan(4 * 10 * 10_000 * Integer.BYTES);
    }

    @Test
    void workThatCouldNotBeStoppedIsRefusedBeforeItBegins() throws IOException {
        IndexSearcher searcher = new StoppableSearcher(index(List.of("ha ho ".repeat(5_000))), _ -> {});
        assertThatThrownBy(() -> searcher.search(withSynonym(Collections.nCopies(500, "ha"), "ho", 1), 1))
                .isInstanceOf(SluiceException.class)
                .hasMessageContaining("repeats a word");
    }

    @Test
    void hitsAndScoresAreThoseOfAPlainSearcher() throws IOException {
        Random random = new Random(1);
        List<String> texts = new ArrayList<>();
        for (int i = 0; i < 450; i++) texts.add(String.join(" ", words(random, 1 + random.nextInt(40))));
        DirectoryReader reader = index(texts);
        IndexSearcher plain = new IndexSearcher(reader);
        IndexSearcher stoppable = new StoppableSearcher(reader, _ -> {});
        for (int i = 0; i < 200; i++) {
            List<String> words = words(random, 2 + random.nextInt(3));
            int slop = random.nextInt(3);
            Query phrase = i % 2 == 0
                    ? new PhraseQuery(slop, FIELD, words.toArray(String[]::new))
                    : withSynonym(words, "w0", slop);
            assertThat(stoppable.search(phrase, 20).scoreDocs)
                    .usingRecursiveComparison()
                    .isEqualTo(plain.search(phrase, 20).scoreDocs);
            assertThat(stoppable.count(phrase)).isEqualTo(plain.count(phrase));
        }
    }

    private static List<String> words(Random random, int count) {
        return random.ints(count, 0, 6).mapToObj(n -> "w" + n).collect(Collectors.toList());
    }
}
