package io.sluice.index.codec.postings;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.codec.SluiceCodec;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.Test;

final class HeapNormsTest {
    /** Wrong norms would give wrong impacts, and a search that skips by them would miss its best hits. */
    @Test
    void skippingFindsTheSameBestHitsAsScoringEverything() throws IOException {
        Random random = new Random(1);
        try (Directory directory = new ByteBuffersDirectory()) {
            try (IndexWriter writer = new IndexWriter(
                    directory,
                    new IndexWriterConfig().setCodec(new SluiceCodec()).setMaxBufferedDocs(3_000))) {
                for (int i = 0; i < 10_000; i++) {
                    writer.addDocument(Stream.of("short", "long")
                            .filter(_ -> random.nextInt(4) > 0)
                            .map(name -> new TextField(
                                    name,
                                    "oak ".repeat(1 + random.nextInt(3))
                                            + "x ".repeat(random.nextInt(name.equals("long") ? 900 : 40)),
                                    Field.Store.NO))
                            .toList());
                }
                writer.forceMerge(1);
            }
            try (CheckIndex check = new CheckIndex(directory)) {
                assertThat(check.checkIndex().clean).isTrue();
            }
            try (DirectoryReader reader = DirectoryReader.open(directory)) {
                for (String field : List.of("short", "long")) {
                    assertThat(best(reader, field, 1)).hasSize(40).isEqualTo(best(reader, field, Integer.MAX_VALUE));
                }
            }
        }
    }

    private static List<String> best(DirectoryReader reader, String field, int countUpTo) throws IOException {
        ScoreDoc[] hits = new IndexSearcher(reader)
                .search(new TermQuery(new Term(field, "oak")), new TopScoreDocCollectorManager(40, countUpTo))
                .scoreDocs;
        return Stream.of(hits).map(hit -> hit.doc + ":" + hit.score).toList();
    }
}
