package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultSimilarityTest {
    @ParameterizedTest
    @CsvSource({"title, 0.5", "in_stock, 0.5", "_routing, 0.5", "usual, 1.2"})
    void scoresEveryFieldThatNamesNoOther(String field, float saturation) {
        Schema schema = Schema.of(json("{'similarity': {'default': {'type': 'BM25', 'k1': 0.5}}}"), json("""
                {'properties': {'title': {'type': 'text'}, 'in_stock': {'type': 'boolean'},
                 'usual': {'type': 'text', 'similarity': 'BM25'}}}"""));
        assertThat(score(schema.similarity(), field)).isEqualTo(score(new BM25Similarity(saturation, 0.75f), field));
    }

    private static float score(Similarity similarity, String field) {
        return similarity
                .scorer(1, new CollectionStatistics(field, 10, 10, 10, 10), new TermStatistics(new BytesRef("T"), 3, 3))
                .score(1, 1);
    }
}
