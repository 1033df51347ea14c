package io.sluice.search.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class TermCacheTest {
    private final ShardPlan plan = new ShardPlan(Techniques.NONE);
    private final TermCache kept = new TermCache(new MemoryLedger(128 << 20));

    @Test
    void aClosedCheckpointIsNotKeptInTheHeap() throws IOException {
        WeakReference<DirectoryReader> checkpoint = searchedAndClosed();
        for (int i = 0; i < 3 && !checkpoint.refersTo(null); i++) System.gc();
        assertThat(checkpoint.refersTo(null)).isTrue();
    }

    @Test
    void aSegmentThatGetsAClosedOnesSeatIsAskedForItself() throws IOException {
        try (DirectoryReader lasting = shardWithRed(5)) {
            for (int red : new int[] {3, 0, 2, 7}) {
                try (DirectoryReader passing = shardWithRed(red)) {
                    IndexTermStates search = kept.indexTerms("index");
                    assertThat(redIn(passing, search.termStates(passing, 0, plan)))
                            .isEqualTo(red);
                    assertThat(redIn(lasting, search.termStates(lasting, 1, plan)))
                            .isEqualTo(5);
                }
            }
        }
    }

    private static int redIn(DirectoryReader shard, ShardTermStates terms) throws IOException {
        return terms.find(new Term("colour", "red")).docFreq(shard.leaves().getFirst());
    }

    private static DirectoryReader shardWithRed(int count) throws IOException {
        ByteBuffersDirectory files = new ByteBuffersDirectory();
        try (IndexWriter writer = new IndexWriter(files, new IndexWriterConfig())) {
            for (int i = 0; i < 10; i++)
                writer.addDocument(List.of(new StringField("colour", i < count ? "red" : "blue", Field.Store.NO)));
        }
        return DirectoryReader.open(files);
    }

    private WeakReference<DirectoryReader> searchedAndClosed() throws IOException {
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            writer.addDocument(List.of(new StringField("colour", "red", Field.Store.NO)));
            try (DirectoryReader shard = DirectoryReader.open(writer)) {
                kept.indexTerms("index").termStates(shard, 0, plan).find(new Term("colour", "red"));
                return new WeakReference<>(shard);
            }
        }
    }
}
