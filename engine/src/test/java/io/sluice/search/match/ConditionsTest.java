package io.sluice.search.match;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import io.sluice.query.StoppableSearcher;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.term.ShardTermStates;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConditionsTest {
    /** A dropped stop word leaves a gap, before the first term too. */
    @ParameterizedTest
    @CsvSource({"0,1,0,1", "1,2,0,1", "1,3,0,2", "2,3,1,3"})
    void aPhraseMatchesWhereverItsPositionsBegin(int first, int second, int slop, int matches) throws IOException {
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            for (String title : List.of("oak desk", "oak side desk", "an oak wall desk", "desk of old oak", "oak"))
                writer.addDocument(List.of(new TextField("title", title, Field.Store.NO)));
            try (DirectoryReader shard = DirectoryReader.open(writer)) {
                Conditions conditions = new Conditions(
                        new StoppableSearcher(shard, _ -> {}),
                        new ShardTermStates(shard),
                        new SegmentColumns(new MemoryLedger(1 << 30), _ -> {}));
                Condition phrase = conditions.of(new PhraseQuery.Builder()
                        .add(new Term("title", "oak"), first)
                        .add(new Term("title", "desk"), second)
                        .setSlop(slop)
                        .build());
                Scan scan = new Scan(phrase, shard.leaves().getFirst(), 0, shard.maxDoc());
                assertThat(scan.count(Long.MAX_VALUE, new MatchBatch())).isEqualTo(matches);
            }
        }
    }
}
