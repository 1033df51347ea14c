package io.sluice.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.codec.SluiceCodec;
import io.sluice.vector.format.SegmentVectors;
import io.sluice.vector.nearest.Eligible;
import io.sluice.vector.nearest.NearDoc;
import io.sluice.vector.nearest.NearestSearch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.document.KnnFloatVectorField;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** On one merged segment that is large enough to have many lists, and in which some documents have no vector. */
final class NearestSearchTest {
    private static final int DOCS = 24_000;
    private static final int DIMENSION = 72;
    private static final int TOPICS = 40;
    private static final List<Space> SPACES = List.of(Space.L2, Space.COSINESIMIL, Space.INNERPRODUCT);
    private static final Random RANDOM = new Random(1);
    private static final List<float[]> CENTRES = Stream.generate(() -> around(new float[DIMENSION], RANDOM))
            .limit(TOPICS)
            .toList();
    private static final Map<Integer, float[]> VECTORS = new HashMap<>();
    private static final Directory DIRECTORY = new ByteBuffersDirectory();

    private static float[] around(float[] centre, Random random) {
        float[] vector = new float[DIMENSION];
        float scale = random.nextFloat(0.8f, 1.2f);
        for (int i = 0; i < DIMENSION; i++)
            vector[i] = scale * (centre[i] + (float) random.nextGaussian() * 8 / (8 + i));
        return vector;
    }

    @BeforeAll
    static void write() throws IOException {
        AtomicLong heap = new AtomicLong();
        var config = new IndexWriterConfig()
                .setCodec(new SluiceCodec(() -> 0, heap::addAndGet))
                .setMaxBufferedDocs(DOCS / 3)
                .setMergePolicy(new LogDocMergePolicy());
        config.getMergePolicy().setNoCFSRatio(1);
        try (IndexWriter writer = new IndexWriter(DIRECTORY, config)) {
            for (int doc = 0; doc < DOCS; doc++) {
                float[] vector = around(CENTRES.get(doc % TOPICS), RANDOM);
                if (doc % 7 != 0) VECTORS.put(doc, vector);
                writer.addDocument(
                        doc % 7 == 0
                                ? List.of()
                                : SPACES.stream()
                                        .map(space -> new KnnFloatVectorField(space.name(), vector, space.similarity()))
                                        .toList());
            }
            writer.forceMerge(1);
        }
        assertThat(heap).hasValue(0);
    }

    private static List<Integer> nearest(DirectoryReader reader, NearestSearch search, @Nullable Bits docs)
            throws IOException {
        SegmentVectors vectors = SegmentVectors.of(
                reader.leaves().getFirst().reader(), search.space().name());
        return search.among(List.of(new Eligible(0, vectors, docs, null)), _ -> {}).stream()
                .map(NearDoc::doc)
                .toList();
    }

    @ParameterizedTest
    @EnumSource(names = {"L2", "COSINESIMIL", "INNERPRODUCT"})
    void recallHoldsUnderAnyFilter(Space space) throws IOException {
        Random random = new Random(2);
        // No query is about the topics that the last two leave.
        List<IntPredicate> filters = List.of(
                _ -> true,
                doc -> doc % 3 == 0,
                doc -> doc % 997 == 0,
                doc -> doc % TOPICS == 0,
                doc -> doc % TOPICS < TOPICS / 2);
        try (DirectoryReader reader = DirectoryReader.open(DIRECTORY)) {
            for (IntPredicate filter : filters) {
                FixedBitSet docs = new FixedBitSet(DOCS);
                IntStream.range(0, DOCS).filter(filter).forEach(docs::set);
                long amongTen = 0;
                long withinReach = 0;
                for (int i = 0; i < 20; i++) {
                    float[] query = around(CENTRES.get(random.nextInt(TOPICS / 2, TOPICS)), random);
                    float[] distances = new float[DOCS];
                    VECTORS.forEach(
                            (doc, vector) -> distances[doc] = filter.test(doc) ? space.distance(query, vector) : 0);
                    List<Integer> best = VECTORS.keySet().stream()
                            .filter(filter::test)
                            .sorted(Comparator.comparingDouble(doc -> distances[doc]))
                            .limit(10)
                            .toList();
                    List<Integer> found =
                            nearest(reader, new NearestSearch(space, query, 10, Float.POSITIVE_INFINITY, 1), docs);
                    assertThat(found).hasSize(10).allMatch(filter::test);
                    amongTen += found.stream().filter(best::contains).count();
                    found = nearest(reader, new NearestSearch(space, query, 1_000, distances[best.getLast()], 1), docs);
                    assertThat(found).isSubsetOf(best);
                    withinReach += found.size();
                }
                assertThat(List.of(amongTen, withinReach))
                        .as("filter %d", filters.indexOf(filter))
                        .allMatch(found -> found >= 190);
            }
        }
    }

    /** A small segment can fill the page with its few eligible documents before a large one has come to any of its own. */
    @Test
    void aSegmentGoesOnUntilItHasSeenEligibleDocuments() throws IOException {
        FixedBitSet far = new FixedBitSet(DOCS);
        FixedBitSet few = new FixedBitSet(DOCS);
        for (int doc = 0; doc < DOCS; doc++) {
            if (doc % TOPICS < 4) (doc < 200 ? few : far).set(doc);
        }
        Random random = new Random(3);
        try (DirectoryReader reader = DirectoryReader.open(DIRECTORY)) {
            SegmentVectors vectors =
                    SegmentVectors.of(reader.leaves().getFirst().reader(), Space.L2.name());
            // The second is how deletes come.
            for (Bits docs : List.of(far, far.asReadOnlyBits())) {
                List<Eligible> segments =
                        List.of(new Eligible(0, vectors, docs, null), new Eligible(0, vectors, few, null));
                long right = 0;
                for (int i = 0; i < 20; i++) {
                    float[] query = around(CENTRES.get(random.nextInt(4, TOPICS)), random);
                    double tenth = VECTORS.keySet().stream()
                            .filter(doc -> doc % TOPICS < 4)
                            .mapToDouble(doc -> Space.L2.distance(query, VECTORS.get(doc)))
                            .sorted()
                            .toArray()[9];
                    right += new NearestSearch(Space.L2, query, 10, Float.POSITIVE_INFINITY, 1)
                            .among(segments, _ -> {}).stream()
                                    .filter(near -> near.distance() <= tenth)
                                    .count();
                }
                assertThat(right).isGreaterThanOrEqualTo(190);
            }
        }
    }

    @Test
    void damageFailsASearchOrChangesNothing() throws IOException {
        var search = new NearestSearch(Space.L2, VECTORS.get(1), 2_000, Float.POSITIVE_INFINITY, 100);
        String name = Stream.of(DIRECTORY.listAll())
                .filter(file -> file.endsWith(".cfs"))
                .findFirst()
                .orElseThrow();
        byte[] file = new byte[(int) DIRECTORY.fileLength(name)];
        try (IndexInput in = DIRECTORY.openInput(name, IOContext.DEFAULT)) {
            in.readBytes(file, 0, file.length);
        }
        Directory rotting = new FilterDirectory(DIRECTORY) {
            @Override
            public IndexInput openInput(String wanted, IOContext context) throws IOException {
                return wanted.equals(name)
                        ? new ByteBuffersIndexInput(
                                new ByteBuffersDataInput(
                                        List.of(ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN))),
                                name)
                        : super.openInput(wanted, context);
            }
        };
        int noticed = 0;
        try (DirectoryReader reader = DirectoryReader.open(rotting)) {
            List<Integer> right = nearest(reader, search, null);
            int stretch = file.length / 100;
            for (int from = 0; from + stretch <= file.length; from += stretch) {
                for (int at = from; at < from + stretch; at += 101) file[at] ^= 0x40;
                try {
                    assertThat(nearest(reader, search, null)).isEqualTo(right);
                } catch (CorruptIndexException _) {
                    noticed++;
                }
                for (int at = from; at < from + stretch; at += 101) file[at] ^= 0x40;
            }
        }
        // A third of the file is this field's.
        assertThat(noticed).isBetween(30, 45);
    }
}
