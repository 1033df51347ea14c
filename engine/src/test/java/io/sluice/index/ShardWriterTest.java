package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.id.CheckpointId;
import io.sluice.index.document.IndexedBy;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.reader.ReaderState;
import io.sluice.index.writer.Drafts;
import io.sluice.index.writer.Load;
import io.sluice.index.writer.ShardWriter;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.MultiDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermQuery;
import org.junit.jupiter.api.Test;

class ShardWriterTest extends ShardTestBase {
    private void writeSegments(int count) throws IOException {
        for (int i = 0; i < count; i++) {
            int first = (int) latest.number() * 5;
            putRange(first, first + 5, "red");
            refresh();
        }
    }

    private CompletableFuture<Void> forceMergeInBackground() {
        return CompletableFuture.runAsync(() -> {
            try {
                writer.forceMerge(1);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Test
    void aForcedMergeTakesInTheDraftsOfALoad() throws IOException {
        writer.setLoad(Load.FULL);
        writeSegments(2);
        putRange(100, 105, "drafted");
        writer.forceMerge(1);
        assertThat(ReaderState.decode(writer.capture(() -> {}).readerState()).segments())
                .hasSize(1);
    }

    @Test
    void whatIsDraftedAheadShowsOnlyIfItIsConfirmedBeforeTheNextFlush() throws IOException {
        writer.setLoad(Load.FULL);
        writer.put(Unmapped.document("old", null, 1, 1, 1, new byte[] {1}), List.of(), true);
        writer.flush();
        List<StoredDocument> unnumbered = Stream.of("dropped", "old", "late")
                .map(id -> Unmapped.document(id, null, 0, 0, 0, new byte[] {2}))
                .toList();
        List<Drafts.Pending> drafted = Arrays.stream(writer.draftAhead(unnumbered, Collections.nCopies(3, List.of())))
                .map(Objects::requireNonNull)
                .toList();
        assertThat(writer.docsInShard()).isOne();

        StoredDocument numbered = Unmapped.document("old", null, 2, 8, 9, new byte[] {2});
        assertThat(writer.confirm(drafted.get(1), numbered, false, null)).isTrue();
        writer.flush();
        assertThat(writer.confirm(drafted.get(2), unnumbered.get(2), true, null))
                .isFalse();
        writer.flush();

        assertThat(writer.liveDocs()).isOne();
        ShardWriter.Found found = Objects.requireNonNull(writer.find("old", true, List.of()));
        assertThat(found.document()).usingRecursiveComparison().isEqualTo(numbered);
        refresh();
        try (ShardView view = Shards.view(replica)) {
            NumericDocValues seqNos = MultiDocValues.getNumericValues(view.reader(), MetadataFields.SEQ_NO);
            assertThat(seqNos.advanceExact(view.reader().maxDoc() - 1)).isTrue();
            assertThat(seqNos.longValue()).isEqualTo(8);
        }
    }

    @Test
    void idsThatAreAskedForInTheirOrderFindOnlyLiveDocuments() throws IOException {
        for (int i = 0; i < 40; i++)
            writer.put(Unmapped.document("id" + i, null, 1, i, 1, new byte[] {1}), List.of(), true);
        writer.flush();
        for (int i = 5; i < 40; i += 5)
            writer.put(Unmapped.document("id" + i, null, 2, 40 + i, 1, new byte[] {2}), List.of(), false);
        for (int i = 7; i < 40; i += 10) writer.delete("id" + i);
        writer.flush();
        for (int i = 0; i < 42; i++) {
            StoredDocument found = Unmapped.lookup(writer, "id" + i, true);
            assertThat(found == null ? -1 : found.seqNo())
                    .isEqualTo(i % 10 == 7 || i >= 40 ? -1 : i > 0 && i % 5 == 0 ? 40 + i : i);
        }
    }

    @Test
    void lookupSeesTheLastFlush() throws IOException {
        writer.put(Unmapped.document("é/1", null, 7, 8, 9, new byte[] {1, 2}), List.of(), true);
        assertThat(Unmapped.lookup(writer, "é/1", true)).isNull();
        writer.flush();
        writer.delete("é/1");
        assertThat(Unmapped.lookup(writer, "é/1", true))
                .usingRecursiveComparison()
                .isEqualTo(new StoredDocument("é/1", null, 7, 8, 9, IndexedBy.UNKNOWN, new byte[] {1, 2}));
        assertThat(Unmapped.lookup(writer, "é/1", false))
                .usingRecursiveComparison()
                .isEqualTo(new StoredDocument("é/1", null, 7, 8, 9, IndexedBy.UNKNOWN, new byte[0]));
        writer.flush();
        assertThat(Unmapped.lookup(writer, "é/1", true)).isNull();
    }

    @Test
    void writesAndLookupsGoOnDuringACaptureAndStayOutOfIt() throws IOException {
        putRange(0, 2, "old");
        refresh();
        putRange(2, 4, "old");
        FutureTask<Void> meanwhile = new FutureTask<>(() -> {
            assertThat(Unmapped.lookup(writer, "item0", false)).isNotNull();
            assertThat(Unmapped.lookup(writer, "item2", false))
                    .as("not flushed yet")
                    .isNull();
            writer.delete("item0");
            writer.delete("item2");
            for (int item : new int[] {1, 3, 4}) putRange(item, item + 1, "new");
            return null;
        });

        CommitPoint commitPoint = bucket.publish(primary, writer.capture(() -> {
            Thread.ofPlatform().daemon().start(meanwhile);
            assertThat(meanwhile).succeedsWithin(Duration.ofSeconds(30));
        }));

        latest = new CheckpointId(1, 2);
        bucket.follow(replica, latest, commitPoint);
        assertThat(Shards.documents(replica))
                .isEqualTo(Map.of("item0", "old", "item1", "old", "item2", "old", "item3", "old"));
        refresh();
        assertThat(Shards.documents(replica)).isEqualTo(Map.of("item1", "new", "item3", "new", "item4", "new"));
    }

    @Test
    void aLargeSourceSurvivesMergesAndTheWayToAReplica() throws IOException {
        byte[] source = new byte[5_000_000];
        new Random(1).nextBytes(source);
        writer.put(Unmapped.document("large", "seller", 1, 1, 1, source), List.of(), true);
        writeSegments(2);
        writer.forceMerge(1);
        refresh();
        try (ShardView view = Shards.view(replica)) {
            int doc = new IndexSearcher(view.reader())
                    .search(new TermQuery(new Term(MetadataFields.ID, "large")), 1)
                    .scoreDocs[0]
                    .doc;
            assertThat(Arrays.equals(
                            new StoredDocuments(view.reader()).read(doc, true).source(), source))
                    .isTrue();
        }
    }

    @Test
    void sourcesOnBothSidesOfTheCompressedSizeComeBackWhole() throws IOException {
        Map<String, String> written = new HashMap<>();
        for (int length = 4050; length < 4110; length++) {
            String source = "ab ".repeat(length).substring(0, length);
            written.put("item" + length, source);
            Shards.put(writer, "item" + length, length, source);
            if (length % 20 == 0) writer.flush();
        }
        writer.forceMerge(1);
        refresh();
        assertThat(Shards.documents(replica)).isEqualTo(written);
    }

    @Test
    void aRefusedDocumentLeavesTheOldOne() throws IOException {
        Shards.put(writer, "item", 1, "old");
        var immense = new StringField("keyword", "x".repeat(40_000), Field.Store.NO);
        assertThatThrownBy(() ->
                        writer.put(Unmapped.document("item", null, 2, 2, 1, new byte[0]), List.of(immense), false))
                .isInstanceOf(IllegalArgumentException.class);
        refresh();
        assertThat(Shards.documents(replica)).isEqualTo(Map.of("item", "old"));
        assertThat(link.failures).isEmpty();
    }

    @Test
    void refreshesGoOnWhileMergesAreHeldAndShowNoneOfThem() throws IOException {
        CompletableFuture<Void> admitted = new CompletableFuture<>();
        List<List<IndexFile>> held = new CopyOnWriteArrayList<>();
        link.onMerge = segment -> {
            held.add(segment);
            return admitted;
        };
        writeSegments(150);
        Shards.eventually(() -> assertThat(held)
                .hasSizeGreaterThan(10)
                .hasSize(writer.mergeStats().current()));
        for (List<IndexFile> segment : held) {
            for (IndexFile file : segment) bucket.upload(primary, file);
        }
        writer.delete("item3");
        assertThat(refresh().files()).hasSize(150);
        assertThat(writer.changedByMerges()).isFalse();

        List<IndexFile> fetchedAhead = held.stream().flatMap(List::stream).toList();
        bucket.fetch(replica, fetchedAhead);
        for (List<IndexFile> segment : held) replica.warm(segment);
        link.onMerge = _ -> new CompletableFuture<>();
        int merges = held.size();
        admitted.complete(null);
        Shards.eventually(() -> assertThat(writer.mergeStats().total()).isEqualTo(merges));
        assertThat(writer.changedByMerges()).isTrue();

        long fetched = bucket.bytesFetched();
        assertThat(refresh().files()).containsAll(fetchedAhead);
        assertThat(bucket.bytesFetched()).isEqualTo(fetched);
        assertThat(Shards.documents(replica)).hasSize(749).doesNotContainKey("item3");
    }

    @Test
    void aMergeThatIsNotAdmittedIsDroppedAndTheWriterLivesOn() throws IOException {
        writeSegments(3);
        link.onMerge = _ -> CompletableFuture.failedFuture(new IOException("the store is down"));
        assertThatThrownBy(() -> writer.forceMerge(1)).hasMessageContaining("dropped");
        assertThat(Shards.filesIn(root.resolve("primary")))
                .isEqualTo(Bucket.namesOf(refresh().files()))
                .hasSize(3);

        link.onMerge = _ -> CompletableFuture.allOf();
        writer.forceMerge(1);
        assertThat(writer.changedByMerges()).isTrue();
        assertThat(refresh().files()).hasSize(1);
        assertThat(Shards.documents(replica)).hasSize(15);
        assertThat(link.failures).isEmpty();
    }

    @Test
    void aForcedMergeDoesNotCountOnOneThatIsBeingDropped() throws IOException {
        writeSegments(1);
        // A dropped merge takes only a moment to end, so not every round meets one.
        for (int round = 0; round < 50; round++) {
            writeSegments(1);
            CompletableFuture<Void> held = new CompletableFuture<>();
            CompletableFuture<Void> admitted = new CompletableFuture<>();
            link.onMerge = _ -> held.complete(null) ? admitted : CompletableFuture.completedFuture(null);
            CompletableFuture<Void> dropped = forceMergeInBackground();
            held.join();

            admitted.completeExceptionally(new IOException("not stored"));
            while (writer.mergeStats().dropped() == round) Thread.onSpinWait();
            writer.forceMerge(1);

            assertThat(refresh().files())
                    .filteredOn(file -> file.name().endsWith(SegmentFiles.DATA))
                    .hasSize(1);
            assertThatThrownBy(dropped::join).hasMessageContaining("could not be stored");
        }
    }

    @Test
    void closingDoesNotWaitForAHeldMerge() throws IOException {
        writeSegments(3);
        link.onMerge = _ -> new CompletableFuture<>();
        CompletableFuture<Void> forced = forceMergeInBackground();
        Shards.eventually(() -> assertThat(writer.mergeStats().held()).isOne());
        writer.close();
        assertThatThrownBy(forced::join).isInstanceOf(CompletionException.class);
        assertThat(root.resolve("primary")).isEmptyDirectory();
        assertThat(link.failures).isEmpty();
    }

    @Test
    void smallMergesPassLargeOnesAndClosingPassesThemAll() throws IOException {
        CompletableFuture<Void> done = new CompletableFuture<>();
        try {
            for (int i = 0; i < 20; i++) resources.mergeLanes().submit(6L << 30, done::join);
            writeSegments(3);
            writer.forceMerge(1);
            writeSegments(2);
            for (int i = 0; i < 20; i++) resources.mergeLanes().submit(1, done::join);
            CompletableFuture<Void> forced = forceMergeInBackground();
            Shards.eventually(() -> assertThat(writer.mergeStats().current()).isOne());
            writer.close();
            assertThatThrownBy(forced::join).isInstanceOf(CompletionException.class);
        } finally {
            done.complete(null);
        }
    }

    @Test
    void aCaptureKeepsItsFilesThroughMergesCleanupAndClose() throws IOException {
        writeSegments(3);
        ShardWriter.Capture capture = writer.capture();
        writer.forceMerge(1);
        refresh();
        primary.keepOnly(Set.of());
        writer.close();
        assertThat(Shards.filesIn(root.resolve("primary"))).isEqualTo(Bucket.namesOf(capture.files()));
        capture.release().run();
        assertThat(root.resolve("primary")).isEmptyDirectory();
    }

    @Test
    void aPromotedWriterLetsGoOfItsBase() throws IOException {
        writeSegments(3);
        CommitPoint base = refresh();
        writer = replica.openWriter(2, base, Shards.ANALYZER, link);
        writer.forceMerge(1);
        CommitPoint merged = bucket.publish(replica, writer);
        bucket.follow(replica, new CheckpointId(2, 1), merged);
        Shards.eventually(
                () -> assertThat(Shards.filesIn(root.resolve("replica"))).isEqualTo(Bucket.namesOf(merged.files())));
        assertThatThrownBy(() -> replica.openWriter(2, merged, Shards.ANALYZER, link))
                .hasMessageContaining("term 2");
    }

    @Test
    @org.junit.jupiter.api.condition.EnabledOnOs(org.junit.jupiter.api.condition.OS.LINUX)
    void aFullDiskFailsThePrimaryOnceEvenWithAMergeHeld() throws IOException {
        writeSegments(3);
        link.onMerge = _ -> new CompletableFuture<>();
        forceMergeInBackground();
        Shards.eventually(() -> assertThat(writer.mergeStats().held()).isOne());
        String next = "_" + Long.toString(SegmentFiles.firstNumber(1) + 4, Character.MAX_RADIX) + SegmentFiles.DATA;
        Files.createSymbolicLink(root.resolve("primary").resolve(next), Path.of("/dev/full"));
        putRange(100, 105, "lost");
        assertThatThrownBy(writer::capture).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> writer.delete("item1")).isInstanceOf(IOException.class);
        assertThat(link.failures).hasSize(1);
    }
}
