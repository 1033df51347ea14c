package io.sluice.search.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The seeded searches have segments of one chunk. These have many, with some empty and some full. */
class PostingListTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({
        "1,1,1",
        "65536,40,1",
        "65537,3,900",
        "400000,5,1",
        "400000,9000,1",
        "393216,60,200",
        "900000,3,70000",
        "200000,0,150000"
    })
    void itAnswersAsAnArrayDoes(int maxDoc, int runs, int longestRun) throws IOException {
        FixedBitSet bits = new FixedBitSet(maxDoc);
        for (int start : random.ints(runs, 0, maxDoc).toArray())
            bits.set(start, Math.min(maxDoc, start + 1 + random.nextInt(longestRun)));
        bits.set(runs == 0 ? maxDoc - longestRun : maxDoc - 1, maxDoc);
        int[] docs = IntStream.range(0, maxDoc).filter(bits::get).toArray();
        PostingList list = new PostingList(
                new MemoryLedger(1 << 30).offHeap(), new BitSetIterator(bits, docs.length), docs.length, maxDoc);
        int[] places = new int[maxDoc];
        list.find(IntStream.range(0, maxDoc).toArray(), 0, maxDoc, places);
        int[] expected = new int[maxDoc];
        Arrays.setAll(expected, doc -> Math.max(-1, Arrays.binarySearch(docs, doc)));
        assertThat(Arrays.mismatch(places, expected)).isEqualTo(-1);
        for (int i = 0; i < 100; i++) {
            int place = random.nextInt(docs.length + 1);
            assertThat(list.docAt(place)).isEqualTo(place == docs.length ? maxDoc : docs[place]);
            int from = random.nextInt(maxDoc);
            checkRange(list, docs, from, Math.min(maxDoc, from + 1 + random.nextInt(1 << 16)));
            checkMask(list, docs, 1 << random.nextInt(9));
            checkAscending(list, expected, from, Math.min(maxDoc, from + (1 << random.nextInt(20))));
        }
    }

    @ParameterizedTest
    @CsvSource({"1", "5", "31", "32", "96"})
    void soDoesAShortOne(int size) {
        int[] own = random.ints(0, 600).distinct().limit(size).sorted().toArray();
        PostingsBuffer found = PostingsBuffer.ofThisThread();
        for (int i = 0; i < 300; i++) {
            int from = random.nextInt(600);
            int to = random.nextInt(from, 600) + 1;
            int[] some = random.ints(1 << random.nextInt(9), from, to)
                    .sorted()
                    .distinct()
                    .toArray();
            int[] both = IntStream.of(some)
                    .filter(doc -> Arrays.binarySearch(own, doc) >= 0)
                    .toArray();
            int count = ShortList.intersect(own, some, 0, some.length, found);
            assertThat(Arrays.stream(found.owners, 0, count).map(at -> some[at]).toArray())
                    .isEqualTo(both);
            assertThat(Arrays.stream(found.places, 0, count).map(at -> own[at]).toArray())
                    .isEqualTo(both);
            IntsRefBuilder out = new IntsRefBuilder();
            ShortList.list(own, from, to, out);
            assertThat(out.toIntsRef().ints)
                    .isEqualTo(IntStream.of(own)
                            .filter(doc -> doc >= from && doc < to)
                            .toArray());
        }
    }

    private void checkAscending(PostingList list, int[] expected, int from, int to) {
        int[] some = random.ints(1 + random.nextInt(300), from, to)
                .sorted()
                .distinct()
                .toArray();
        PostingsBuffer found = PostingsBuffer.ofThisThread();
        int first = random.nextInt(Math.min(3, some.length));
        int count = list.intersect(some, first, some.length, found);
        int[] owners = IntStream.range(first, some.length)
                .filter(i -> expected[some[i]] >= 0)
                .toArray();
        assertThat(Arrays.copyOf(found.owners, count)).isEqualTo(owners);
        assertThat(Arrays.copyOf(found.places, count))
                .isEqualTo(IntStream.of(owners).map(i -> expected[some[i]]).toArray());
    }

    private static void checkRange(PostingList list, int[] docs, int from, int to) {
        int[] within = IntStream.of(docs).filter(doc -> doc >= from && doc < to).toArray();
        IntsRefBuilder out = new IntsRefBuilder();
        list.list(list.placeOf(from), list.placeOf(to), out);
        assertThat(out.toIntsRef().ints).isEqualTo(within);
        FixedBitSet window = new FixedBitSet(to - from);
        list.addTo(window, from, to);
        assertThat(window.cardinality()).isEqualTo(within.length);
        assertThat(IntStream.of(within).allMatch(doc -> window.get(doc - from))).isTrue();
    }

    private void checkMask(PostingList list, int[] docs, int placesABit) {
        int firstWord = random.nextInt(docs.length) / Long.SIZE;
        int first = firstWord * Long.SIZE;
        int[] places = IntStream.range(first, Math.min(docs.length, first + 4_096))
                .filter(_ -> random.nextInt(placesABit) == 0)
                .toArray();
        FixedBitSet mask = new FixedBitSet(Math.min(4_096, docs.length - first));
        for (int place : places) mask.set(place - first);
        IntsRefBuilder out = new IntsRefBuilder();
        out.append(-1);
        list.list(firstWord, mask.getBits().length, mask.getBits(), out);
        assertThat(out.toIntsRef().ints)
                .isEqualTo(
                        IntStream.concat(IntStream.of(-1), IntStream.of(places).map(place -> docs[place]))
                                .toArray());
    }
}
