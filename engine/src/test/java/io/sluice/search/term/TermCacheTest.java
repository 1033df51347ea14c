package io.sluice.search.term;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class TermCacheTest {
    private static final int NUMBERS = 70;
    private static final int NUMBERED_DOCS = 280_000;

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

    @Test
    void thePostingsOfAClosedSegmentAreLetGoThoughNobodySearchesAgain() throws IOException {
        MemoryLedger memory = new MemoryLedger(128 << 20);
        TermCache cache = new TermCache(memory);
        try (DirectoryReader shard = shardOfNumbers()) {
            assertThat(holdEach(cache, shard)).doesNotContainNull();
            assertThat(memory.balance("off_heap.terms").usedBytes()).isGreaterThan(2 * NUMBERED_DOCS);
        }
        eventually(
                () -> assertThat(memory.balance("off_heap.terms").usedBytes()).isLessThan(NUMBERED_DOCS));
    }

    @Test
    void withNoRoomOutsideTheHeapTheCallerReadsTheFile() throws IOException {
        MemoryLedger memory = new MemoryLedger(128 << 20, 0, Runnable::run);
        try (DirectoryReader shard = shardOfNumbers()) {
            assertThat(holdEach(new TermCache(memory), shard)).containsOnlyNulls();
            assertThat(memory.balance("off_heap.slack").refusals()).isEqualTo(NUMBERS);
        }
    }

    private List<HeldDocs> holdEach(TermCache cache, DirectoryReader shard) throws IOException {
        ShardTermStates terms = cache.indexTerms("index").termStates(shard, 0, plan);
        LeafReaderContext segment = terms.largest();
        List<HeldDocs> held = new ArrayList<>();
        for (int i = 0; i < NUMBERS; i++)
            held.add(terms.find(new Term("number", "" + i)).docs(segment, NUMBERED_DOCS));
        return held;
    }

    private static DirectoryReader shardOfNumbers() throws IOException {
        ByteBuffersDirectory files = new ByteBuffersDirectory();
        try (IndexWriter writer = new IndexWriter(files, new IndexWriterConfig().setRAMBufferSizeMB(64))) {
            for (int i = 0; i < NUMBERED_DOCS; i++)
                writer.addDocument(List.of(new StringField("number", "" + i % NUMBERS, Field.Store.NO)));
        }
        return DirectoryReader.open(files);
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
