package io.sluice.write.primary;

import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.sluice.binary.CorruptDataException;
import io.sluice.catalog.Damaged;
import io.sluice.id.CheckpointId;
import io.sluice.index.ShardView;
import io.sluice.index.codec.SluiceCodec;
import io.sluice.index.codec.checked.CheckedInput;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.folder.Damage;
import io.sluice.memory.MemoryClaim;
import io.sluice.shard.Primary;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.PublishedMatches;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A byte that changes in a segment under a running primary gets into no read, no write and no merge. */
final class RotTest {
    private static final String MAPPING = "{'properties':{'tag':{'type':'keyword'}}}";

    private static final String NEEDLE = "needle";

    @TempDir
    Path folder;

    /** The two sizes have different formats. Writes, and Lucene's own deletes, look ids up in this way. */
    @ParameterizedTest
    @ValueSource(ints = {10, 9_000})
    void whicheverByteRotsAnIdIsFoundOrTheLookUpFails(int documents) throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPING, 1 << 30, 1)) {
            rig.write(IntStream.range(0, documents)
                    .mapToObj(n -> index("" + n, "{}"))
                    .toArray(Operation[]::new));
            rig.write(index("7", "{'tag':'again'}"));
            rig.publish();
            try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
                LeafReader segment = view.reader().leaves().getFirst().reader();
                assertThat(segment.maxDoc()).isEqualTo(documents + 1);
                List<Integer> right = find(segment, "7");
                ByteBuffer bytes = map(largestSegment());
                int refused = 0;
                for (int at = 0; at < bytes.limit(); at++) {
                    flip(bytes, at);
                    try {
                        assertThat(find(segment, "7")).isEqualTo(right);
                    } catch (CorruptIndexException _) {
                        refused++;
                    }
                    flip(bytes, at);
                }
                assertThat(refused).isPositive();
            }
        }
    }

    /** Searches lend a segment's terms on while they still read the postings that came from them. */
    @Test
    void checkedIdsServeSeveralSearchesAtOnce() throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPING, 1 << 30, 1)) {
            rig.write(
                    IntStream.range(0, 5_000).mapToObj(n -> index("" + n, "{}")).toArray(Operation[]::new));
            rig.publish();
            try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
                LeafReader segment = view.reader().leaves().getFirst().reader();
                int[] right = new int[5_000];
                for (int n = 0; n < right.length; n++)
                    right[n] = find(segment, "" + n).getFirst();
                TermsEnum lent = Terms.getTerms(segment, MetadataFields.ID).iterator();
                try (ExecutorService searches = Executors.newFixedThreadPool(4)) {
                    IntStream.range(0, 4)
                            .mapToObj(seed -> CompletableFuture.runAsync(
                                    () -> new Random(seed)
                                            .ints(100_000, 0, right.length)
                                            .forEach(n -> assertThat(firstDoc(lent, "" + n))
                                                    .isEqualTo(right[n])),
                                    searches))
                            .toList()
                            .forEach(CompletableFuture::join);
                }
            }
        }
    }

    private static int firstDoc(TermsEnum lent, String id) {
        try {
            PostingsEnum docs;
            synchronized (lent) {
                assertThat(lent.seekExact(new BytesRef(id))).isTrue();
                docs = lent.postings(null, PostingsEnum.NONE);
            }
            return docs.nextDoc();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Integer> find(LeafReader segment, String id) throws IOException {
        PostingsEnum docs = segment.postings(new Term(MetadataFields.ID, id), PostingsEnum.NONE);
        List<Integer> found = new ArrayList<>();
        while (docs != null && docs.nextDoc() != PostingsEnum.NO_MORE_DOCS) found.add(docs.docID());
        return found;
    }

    @Test
    void nothingIsChosenForDeletionFromADamagedSegment() throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPING, 1 << 30)) {
            rig.write(index("a", "{'tag':'" + NEEDLE + "'}"), index("b", "{}"));
            rig.publish();
            rot(largestSegment(), NEEDLE);
            ShardRequest.Find find =
                    new ShardRequest.Find(1, new PublishedMatches.OfQuery("{\"exists\":{\"field\":\"tag\"}}", null, 0));
            assertThatThrownBy(() -> rig.primary.requests().find(0, find, Long.MAX_VALUE, MemoryClaim.uncounted()))
                    .isInstanceOf(CorruptIndexException.class);
            assertThat(rig.link.failures).isNotEmpty();
        }
    }

    /** Rot that is there only for a moment passes any check that comes before or after the read. */
    @ParameterizedTest
    @ValueSource(ints = {10, 9_000})
    void whicheverByteRotsAReadIsRightOrFails(int documents) throws IOException {
        String mapping = "{'properties':{'tag':{'type':'keyword'},'text':{'type':'text'},'n':{'type':'long'}}}";
        try (ShardRig rig = new ShardRig(folder, mapping, 1 << 30, 1)) {
            rig.write(IntStream.range(0, documents)
                    .mapToObj(n -> index(
                            "" + n,
                            n > 5 && n % 200 > 0
                                    ? "{}"
                                    : "{'tag':'t%d','text':'a b%d %s','n':%d}".formatted(n, n, "a ".repeat(n % 3), n)))
                    .toArray(Operation[]::new));
            rig.publish();
            try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
                LeafReader segment = view.reader().leaves().getFirst().reader();
                List<Object> right = readEveryPart(segment);
                ByteBuffer bytes = map(largestSegment());
                int refused = 0;
                for (int at = 0; at < bytes.limit(); at += documents > 10 ? 61 : 1) {
                    flip(bytes, at);
                    try {
                        assertThat(readEveryPart(segment)).isEqualTo(right);
                    } catch (IOException | RuntimeException e) {
                        assertThat(Damage.behind(e)).as("%s", e).isNotNull();
                        refused++;
                    }
                    flip(bytes, at);
                }
                assertThat(refused).isPositive();
            }
        }
    }

    /** What bounds the memory of a search of many clauses. Lucene's own iterator over postings takes more than this. */
    @Test
    void anIteratorKeepsLittle() throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPING, 1 << 30, 1)) {
            rig.write(
                    IntStream.range(0, 9_000).mapToObj(n -> index("" + n, "{}")).toArray(Operation[]::new));
            rig.publish();
            try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
                LeafReader segment = view.reader().leaves().getFirst().reader();
                ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
                long before = threads.getCurrentThreadAllocatedBytes();
                for (int i = 0; i < 1_000; i++) {
                    NumericDocValues values = DocValues.getNumeric(segment, MetadataFields.SEQ_NO);
                    while (values.nextDoc() != PostingsEnum.NO_MORE_DOCS) values.longValue();
                }
                assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(1_000 * 2_048);
            }
        }
    }

    /** A query visits all its clauses for each document. One that had let go of its block would read it again, and find the rot. */
    @Test
    void eachOfManyIteratorsKeepsItsBlock() throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPING, 1 << 30)) {
            rig.write(index("a", "{}"), index("b", "{}"));
            rig.publish();
            try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
                LeafReader segment = view.reader().leaves().getFirst().reader();
                List<NumericDocValues> iterators = new ArrayList<>();
                for (int i = 0; i < 1_000; i++) iterators.add(DocValues.getNumeric(segment, MetadataFields.SEQ_NO));
                NumericDocValues unused = iterators.removeLast();
                for (NumericDocValues iterator : iterators) firstValue(iterator);
                long right = firstValue(iterators.getFirst());
                ByteBuffer bytes = map(largestSegment());
                for (int at = 0; at < bytes.limit(); at++) flip(bytes, at);
                for (NumericDocValues iterator : iterators)
                    assertThat(firstValue(iterator)).isEqualTo(right);
                assertThatThrownBy(() -> firstValue(unused)).hasCauseInstanceOf(CorruptIndexException.class);
            }
        }
    }

    private static long firstValue(NumericDocValues values) throws IOException {
        assertThat(values.advanceExact(0)).isTrue();
        return values.longValue();
    }

    /** An input keeps at most one block. They are counted each time that the merge begins a file. */
    @Test
    void aMergeKeepsFewBlocksHoweverManyItsFields() throws IOException {
        int segments = 4;
        String types = "'t%1$d':{'type':'text'},'k%1$d':{'type':'keyword'},'n%1$d':{'type':'long'}";
        try (ShardRig rig = new ShardRig(folder, "{'properties':" + manyFields(types) + "}", 1 << 30, 1)) {
            rig.write(
                    index("a", manyFields("'t%1$d':'one','k%1$d':'one','n%1$d':1")),
                    index("b", manyFields("'t%1$d':'one two','k%1$d':'two','n%1$d':2")));
            rig.publish();
            List<Long> inputs = new ArrayList<>();
            try (ShardView view = Objects.requireNonNull(rig.storage.acquire());
                    Directory target = new FilterDirectory(new ByteBuffersDirectory()) {
                        @Override
                        public IndexOutput createOutput(String name, IOContext context) throws IOException {
                            inputs.add(liveInputs());
                            return super.createOutput(name, context);
                        }
                    };
                    IndexWriter writer = new IndexWriter(
                            target,
                            new IndexWriterConfig()
                                    .setCodec(new SluiceCodec())
                                    .setParentField(MetadataFields.PARENT)
                                    .setMergeScheduler(new SerialMergeScheduler()))) {
                CodecReader segment =
                        (CodecReader) view.reader().leaves().getFirst().reader();
                long before = liveInputs();
                writer.addIndexes(Collections.nCopies(segments, segment).toArray(CodecReader[]::new));
                assertThat(inputs).hasSizeGreaterThan(3);
                assertThat(Collections.max(inputs) - before).isLessThan(64 + 12 * segments);
            }
        }
    }

    private static String manyFields(String format) {
        return IntStream.range(0, 200).mapToObj(format::formatted).collect(Collectors.joining(",", "{", "}"));
    }

    /** The JVM collects its garbage first. */
    private static long liveInputs() {
        try {
            String classes = (String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "gcClassHistogram",
                            new Object[] {new String[0]},
                            new String[] {String[].class.getName()});
            return Pattern.compile("(\\d+) +\\d+ +" + Pattern.quote(CheckedInput.class.getName()) + "\\s")
                    .matcher(classes)
                    .results()
                    .mapToLong(row -> Long.parseLong(row.group(1)))
                    .findFirst()
                    .orElseThrow();
        } catch (JMException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Lucene's own reader for a merge would hand out the same input again, and so keep a block for every field. */
    @Test
    void aMergeKeepsNoBlockOfTheNormsThatItHasRead() throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{'properties':{'text':{'type':'text'}}}", 1 << 30)) {
            rig.write(index("a", "{'text':'one'}"), index("b", "{'text':'one two'}"));
            rig.publish();
            try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
                CodecReader segment = (CodecReader) FilterLeafReader.unwrap(
                        view.reader().leaves().getFirst().reader());
                NormsProducer norms = segment.getNormsReader().getMergeInstance();
                IOSupplier<Long> firstNorm = () -> {
                    NumericDocValues values =
                            norms.getNorms(segment.getFieldInfos().fieldInfo("text"));
                    values.nextDoc();
                    return values.longValue();
                };
                assertThat(firstNorm.get()).isPositive();
                rot(largestSegment(), "Lucene90NormsData");
                assertThatThrownBy(firstNorm::get).isInstanceOf(CorruptIndexException.class);
            }
        }
    }

    private static List<Object> readEveryPart(LeafReader segment) throws IOException {
        List<Object> read = new ArrayList<>();
        TermsEnum terms = Terms.getTerms(segment, "text").iterator();
        for (BytesRef term = terms.next(); term != null; term = terms.next()) {
            read.add(BytesRef.deepCopyOf(term));
            read.add(Terms.getTerms(segment, "text").iterator().seekExact(term));
            PostingsEnum docs = terms.postings(null, PostingsEnum.POSITIONS);
            while (docs.nextDoc() != PostingsEnum.NO_MORE_DOCS)
                read.add(List.of(docs.docID(), docs.freq(), docs.nextPosition()));
        }
        NumericDocValues norms = segment.getNormValues("text");
        while (norms.nextDoc() != PostingsEnum.NO_MORE_DOCS) read.add(List.of(norms.docID(), norms.longValue()));
        SortedSetDocValues tags = DocValues.getSortedSet(segment, "tag");
        while (tags.nextDoc() != PostingsEnum.NO_MORE_DOCS)
            read.add(List.of(tags.docID(), BytesRef.deepCopyOf(tags.lookupOrd(tags.nextOrd()))));
        IndexSearcher searcher = new IndexSearcher(segment);
        searcher.setQueryCache(null);
        for (ScoreDoc hit : searcher.search(LongPoint.newRangeQuery("n", 2, 4_000), 100).scoreDocs) read.add(hit.doc);
        return read;
    }

    @Test
    void aMergeKeepsNoRotThatComesAndGoes() throws Exception {
        for (int round = 0; round < 60; round++) {
            Path shard = Files.createDirectory(folder.resolve("" + round));
            try (ShardRig rig = new ShardRig(shard, MAPPING, 1 << 30)) {
                rig.write(index("a", "{'tag':'" + NEEDLE + "'}"));
                rig.publish();
                ByteBuffer bytes = map(largestSegment(shard));
                rig.write(index("b", "{}"));
                rig.publish();
                if (!mergesWhileFlickering(rig, bytes, lastPlaceOf(NEEDLE, bytes))) continue;
                rig.publish();
                try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
                    LeafReader merged = view.reader().leaves().getFirst().reader();
                    assertThat(merged.maxDoc()).isEqualTo(2);
                    assertThat(DocValues.getSortedSet(merged, "tag")
                                    .lookupOrd(0)
                                    .utf8ToString())
                            .isEqualTo(NEEDLE);
                }
            }
        }
    }

    /** The byte is whole again before the merge is admitted. */
    private static boolean mergesWhileFlickering(ShardRig rig, ByteBuffer bytes, int at) throws Exception {
        AtomicBoolean merging = new AtomicBoolean(true);
        CompletableFuture<Void> calm = CompletableFuture.runAsync(
                () -> {
                    for (boolean rotten = false; merging.get() || rotten; rotten = !rotten) {
                        flip(bytes, at);
                        LockSupport.parkNanos(1_000);
                    }
                },
                task -> Thread.ofPlatform().start(task));
        rig.link.onMerge = _ -> {
            merging.set(false);
            return calm;
        };
        try {
            rig.primary.requests().merge(new ShardRequest.Merge(1, false));
            return true;
        } catch (IOException | RuntimeException e) {
            assertThat(e).hasStackTraceContaining(CorruptIndexException.class.getName());
            return false;
        } finally {
            merging.set(false);
            calm.get();
        }
    }

    @Test
    void aChangeInPlaceFollowsItsDocumentThroughAMergeThoughItsIdRots() throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{'properties':{'n':{'type':'long'}}}", 1 << 30)) {
            rig.write(index(NEEDLE, "{'n':1}"));
            rig.publish();
            Path first = largestSegment();
            rig.write(index("b", "{}"));
            rig.publish();
            CompletableFuture<Void> written = new CompletableFuture<>();
            CompletableFuture<Void> admitted = new CompletableFuture<>();
            rig.link.onMerge = _ -> {
                written.complete(null);
                return admitted;
            };
            CompletableFuture<ShardReply> merged = CompletableFuture.supplyAsync(
                            () -> rig.send(new ShardRequest.Merge(1, false), false),
                            task -> Thread.ofPlatform().start(task))
                    .thenCompose(reply -> reply);
            written.join();
            rig.write(Operations.update(NEEDLE, "{'n':2}"));
            rig.publish();
            admitted.complete(null);
            merged.join();
            rot(first, NEEDLE);
            rig.publish();
            assertThat(rig.get(NEEDLE)).contains("'n':2");
        }
    }

    @Test
    void aDeleteMarkerThatRotHidesRevivesNothing() throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPING, 1 << 30)) {
            rig.write(Stream.concat(Stream.of(NEEDLE), IntStream.range(0, 1_500).mapToObj(n -> "" + n))
                    .map(id -> Operations.delete(id, Operations.external(100)))
                    .toArray(Operation[]::new));
            try (Stream<Path> files = Files.list(folder)) {
                rot(
                        files.filter(file -> file.toString().endsWith(".gone"))
                                .findAny()
                                .orElseThrow(),
                        NEEDLE);
            }
            ShardRequest late = rig.batch(index(NEEDLE, "{}", Operations.external(50)));
            assertThat(rig.send(late, false).join()).isInstanceOf(ShardReply.Unknown.class);
            assertThat(rig.link.failures).isNotEmpty();
        }
    }

    @Test
    void changesInPlaceAreNotLoadedFromADamagedFile() throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{'properties':{'n':{'type':'long'}}}", 1 << 30)) {
            rig.write(IntStream.range(0, 20_000)
                    .mapToObj(n -> index("" + n, "{'n':0}"))
                    .toArray(Operation[]::new));
            rig.publish();
            rig.write(IntStream.range(0, 1_000)
                    .mapToObj(n -> Operations.update("" + n, "{'n':" + (n * 7_919L * n + 1) + "}"))
                    .toArray(Operation[]::new));
            Primary.Capture capture = rig.primary.capture();
            try (Stream<Path> files = Files.list(folder)) {
                ByteBuffer rows = map(files.filter(file -> file.toString().endsWith(".row"))
                        .findAny()
                        .orElseThrow());
                flip(rows, rows.limit() / 2);
            }
            assertThatThrownBy(() -> rig.storage.serve(new CheckpointId(1, 100), capture.commitPoint()))
                    .hasMessageContaining("fails its checksum");
        }
    }

    /** It would look started and take no write, while another node may still have the definition. */
    @Test
    void noPrimaryOpensWithoutItsDefinition() throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPING, 1 << 30)) {
            rig.catalog
                    .update(old -> old.with(Damaged.index(rig.catalog.index(), "the definition is damaged")))
                    .join();
            assertThatThrownBy(rig::failOver)
                    .isInstanceOf(CorruptDataException.class)
                    .hasMessage("the definition is damaged");
        }
    }

    /** Doc values are the last part of a segment's file that has the text. */
    private static void rot(Path segment, String text) throws IOException {
        ByteBuffer bytes = map(segment);
        flip(bytes, lastPlaceOf(text, bytes));
    }

    private static int lastPlaceOf(String text, ByteBuffer bytes) {
        return StandardCharsets.ISO_8859_1.decode(bytes.duplicate()).toString().lastIndexOf(text);
    }

    private static void flip(ByteBuffer bytes, int at) {
        bytes.put(at, (byte) (bytes.get(at) ^ 1));
    }

    private static ByteBuffer map(Path segment) throws IOException {
        try (FileChannel file = FileChannel.open(segment, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
        }
    }

    private Path largestSegment() throws IOException {
        return largestSegment(folder);
    }

    private static Path largestSegment(Path shard) throws IOException {
        try (Stream<Path> files = Files.list(shard)) {
            return files.filter(file -> file.toString().endsWith(".cfs"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }
}
