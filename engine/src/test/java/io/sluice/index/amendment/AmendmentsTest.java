package io.sluice.index.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Fuzzer;
import io.sluice.index.document.Amendment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TotalHitCountCollectorManager;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A segment with many pages, leaves and levels of points, and no deletes. Each document's first price is its id. */
class AmendmentsTest {
    private static final int DOCS = 20_000;

    private final Random random = new Random(1);
    private DirectoryReader reader;
    private CodecReader segment;
    private long seqNo;

    private record Moment(Amendments amendments, Map<Integer, Long> prices) {}

    @BeforeEach
    void open() throws IOException {
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            for (int doc = 0; doc < DOCS; doc++)
                writer.addDocument(List.of(new LongField("price", doc, Field.Store.NO)));
            reader = DirectoryReader.open(writer);
        }
        segment = (CodecReader) reader.leaves().getFirst().reader();
    }

    @AfterEach
    void close() throws IOException {
        reader.close();
    }

    /** Values crowd into a range that moves, so that leaves split, empty and pass both ends of the segment's own. */
    private List<Moment> history() {
        List<Moment> moments = new ArrayList<>(List.of(new Moment(Amendments.none(segment), Map.of())));
        for (int step = 0; step < 40; step++) {
            Map<Integer, Long> prices = new TreeMap<>(moments.getLast().prices);
            SortedMap<Integer, Amendment> changes = new TreeMap<>();
            long least = random.nextInt(-DOCS / 2, DOCS * 3 / 2);
            int width = random.nextBoolean() ? 3 : DOCS;
            for (int left = random.nextBoolean() ? 5 : 6_000; left > 0; left--) {
                int doc = random.nextInt(DOCS);
                long price = least + random.nextInt(width);
                prices.put(doc, price);
                changes.put(
                        doc,
                        new Amendment(2, ++seqNo, 1, List.of(new Amendment.Edit("price", price, price + ".0", true))));
            }
            if (random.nextBoolean()) moments.getLast().amendments.values("price");
            moments.add(new Moment(moments.getLast().amendments.then(changes), prices));
        }
        return moments;
    }

    @Test
    void anOrderIsRightWhicheverItIsDerivedFrom() {
        List<Moment> moments = history();
        Collections.shuffle(moments, random);
        for (Moment moment : moments) {
            OrderedValues ordered = moment.amendments.values("price").ordered();
            assertThat(IntStream.range(0, ordered.size())
                            .mapToObj(i -> Map.entry(ordered.doc(i), ordered.value(i)))
                            .toList())
                    .isEqualTo(moment.prices.entrySet().stream()
                            .sorted(Comparator.comparing(Map.Entry::getValue))
                            .toList());
        }
    }

    @Test
    void luceneCountsAndFindsByTheAmendedPoints() throws IOException {
        for (Moment moment : history()) {
            IndexSearcher searcher = new IndexSearcher(new AmendedReader(segment, moment.amendments));
            long[] prices = IntStream.range(0, DOCS)
                    .mapToLong(doc -> moment.prices.getOrDefault(doc, (long) doc))
                    .toArray();
            for (int i = 0; i < 10; i++) {
                long from = prices[random.nextInt(DOCS)];
                long to = from + random.nextInt(random.nextBoolean() ? 50 : 2 * DOCS);
                long other = prices[random.nextInt(DOCS)];
                var counter = new TotalHitCountCollectorManager(searcher.getSlices());
                assertThat(searcher.count(LongPoint.newRangeQuery("price", from, to)))
                        .isEqualTo(Arrays.stream(prices)
                                .filter(price -> from <= price && price <= to)
                                .count());
                assertThat(searcher.search(LongPoint.newSetQuery("price", from, to, other), counter))
                        .isEqualTo(Arrays.stream(prices)
                                .filter(price -> price == from || price == to || price == other)
                                .count());
            }
        }
    }

    @Test
    void rowsHaveTheBytesThatTheDocsGiveAndDamageIsRefused() {
        Amendments amendments = Amendments.none(segment)
                .then(new TreeMap<>(Map.of(
                        3, new Amendment(2, 10, 1, List.of(new Amendment.Edit("price", 7, "7", true))),
                        5, new Amendment(4, 12, 1, List.of(new Amendment.Edit("price", 8, "8.0", false))))));
        byte[] rows = Row.encodeAll(amendments.rowsBetween(-1, Long.MAX_VALUE));
        assertThat(rows).asHexString().isEqualTo("010A" + "030004" + "02010107" + "010208" + "0401020803382E30");
        Fuzzer.run(List.of(rows), bytes -> amendments.none().with(Row.decodeAfter(-1, bytes, DOCS)));
    }
}
