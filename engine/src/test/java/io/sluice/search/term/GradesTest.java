package io.sluice.search.term;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryLedger;
import io.sluice.memory.OffHeapMemory;
import io.sluice.search.RigShard;
import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Random;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GradesTest {
    @AfterEach
    void raiseThresholds() {
        System.clearProperty(Thresholds.EAGER);
    }

    /** The greatest long also fills up the tree of floors. */
    @ParameterizedTest
    @CsvSource({"10, 5", "100, 3", "400, 40", "1500, 1000", "6000, 100000"})
    void eachDocumentHasTheGradeOfItsValue(int docs, int distinct, @TempDir Path root) throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        long[] values = new Random(docs)
                .longs(docs, 0, distinct)
                .map(less -> Long.MAX_VALUE - less)
                .toArray();
        values[1] = Long.MAX_VALUE;
        Schema schema = Schema.of(json("{}"), json("{'properties': {'n': {'type': 'long'}}}"));
        try (IndexResources resources = new IndexResources();
                RigShard shard = new RigShard(root, resources, schema)) {
            for (int id = 0; id < docs; id++) shard.put("" + id, "{\"n\": " + values[id] + "}");
            shard.merge();
            shard.publish();
            try (ShardView view = shard.acquire()) {
                PackedNumbers column = Objects.requireNonNull(new SegmentColumns(new MemoryLedger(1 << 30), _ -> {})
                        .numbers(view.reader().leaves().getFirst().reader(), "n", 1));
                OffHeapMemory memory = new MemoryLedger(1 << 30).offHeap();
                Grades grades =
                        new Grades(memory, new PostingList(memory, DocIdSetIterator.all(docs), docs, docs), column);
                FixedBitSet marked = new FixedBitSet(Long.SIZE);
                for (int doc = 0; doc < docs; doc++) {
                    long value = column.docValue(column.codeOf(doc));
                    int grade = grades.cut(value, value).first();
                    grades.mark(grade, grade, doc / Long.SIZE, 1, marked.getBits());
                    assertThat(marked.get(doc % Long.SIZE))
                            .as("document %d", doc)
                            .isTrue();
                }
            }
        }
    }
}
