package io.sluice.search.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import io.sluice.query.clause.KnownTerms;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TopTermsRewrite;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class FuzzyTermsTest {
    /** Few, so that most words have many neighbours, and of every length in UTF-8. With the digit, some words are codes. */
    private static final int[] LETTERS = "a1c{é語😀".codePoints().toArray();

    private final Random random = new Random(1);

    @Test
    void aFuzzyWordStandsForTheTermsThatLuceneWouldChoose() throws IOException {
        try (var directory = new ByteBuffersDirectory();
                var writer =
                        new IndexWriter(directory, new IndexWriterConfig().setMergePolicy(NoMergePolicy.INSTANCE))) {
            for (int doc = 1; doc <= 3_000; doc++) {
                writer.addDocument(List.of(new StringField(doc <= 500 ? "other" : "word", word(0), Field.Store.NO)));
                if (doc % 500 == 0) writer.flush();
            }
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                TermCache kept = new TermCache(new MemoryLedger(1L << 30));
                for (int i = 0; i < 1_000; i++)
                    check(reader, kept.indexTerms("index").termStates(reader, 0, new ShardPlan(Techniques.NONE)));
            }
        }
    }

    private void check(DirectoryReader reader, ShardTermStates termStates) throws IOException {
        int most = List.of(1, 5, 50).get(random.nextInt(3));
        FuzzyQuery query = new FuzzyQuery(
                new Term("word", word(1)), random.nextInt(3), random.nextInt(3), most, random.nextBoolean());
        Map<Term, String> found = new TreeMap<>();
        for (KnownTerms.Neighbour near : Objects.requireNonNull(termStates.neighbours(query, most)))
            found.put(near.term(), near.boost() + " " + near.states().docFreq());
        Choice lucenes = new Choice(most);
        lucenes.rewrite(new IndexSearcher(reader), query);
        assertThat(found).as("%s, prefix %d", query, query.getPrefixLength()).isEqualTo(lucenes.chosen);
    }

    private String word(int shortest) {
        int[] word = random.ints(random.nextInt(shortest, 8), 0, LETTERS.length)
                .map(letter -> LETTERS[random.nextInt(letter + 1)])
                .toArray();
        return new String(word, 0, word.length);
    }

    private static final class Choice extends TopTermsRewrite<Map<Term, String>> {
        final Map<Term, String> chosen = new TreeMap<>();

        Choice(int most) {
            super(most);
        }

        @Override
        protected int getMaxSize() {
            return Integer.MAX_VALUE;
        }

        @Override
        protected Map<Term, String> getTopLevelBuilder() {
            return chosen;
        }

        @Override
        protected void addClause(Map<Term, String> all, Term term, int docFreq, float boost, TermStates states) {
            all.put(term, Math.max(0, boost) + " " + docFreq);
        }

        @Override
        protected Query build(Map<Term, String> all) {
            return MatchNoDocsQuery.INSTANCE;
        }
    }
}
