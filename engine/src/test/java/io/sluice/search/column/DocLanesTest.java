package io.sluice.search.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The arrays are just as long as their documents, from dense to sparse. */
class DocLanesTest {
    private final Random random = new Random(1);

    private int[] someOf(int maxDoc) {
        return random.ints(random.nextInt(1 << random.nextInt(11)), 0, maxDoc)
                .sorted()
                .distinct()
                .toArray();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 70, 1_100, 20_000, 300_000})
    void itKeepsThoseWhoseBitsAreSetOrClear(int maxDoc) {
        FixedBitSet bits = new FixedBitSet(maxDoc);
        random.ints(maxDoc / 2, 0, maxDoc).forEach(bits::set);
        for (int round = 0; round < 200; round++) {
            int[] docs = someOf(maxDoc);
            boolean wanted = random.nextBoolean();
            int[] expected =
                    IntStream.of(docs).filter(doc -> bits.get(doc) == wanted).toArray();
            long[] marks = new long[FixedBitSet.bits2words(docs.length)];
            DocLanes.markSet(bits.getBits(), docs, docs.length, marks);
            assertThat(Arrays.copyOf(docs, DocLanes.keep(docs, 0, docs.length, marks, wanted)))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 1_100, 20_000})
    void itFindsOneListInAnother(int maxDoc) {
        for (int round = 0; round < 1_000; round++) {
            int[] wanted = someOf(maxDoc);
            int[] docs = someOf(maxDoc);
            if (wanted.length == 0 || docs.length <= 2 * DocLanes.LANES) continue;
            int[] places = new int[wanted.length - 1];
            DocLanes.find(wanted, 1, places.length, docs, 1, docs.length, places);
            int[] expected = IntStream.of(wanted)
                    .skip(1)
                    .map(doc -> Math.max(-1, Arrays.binarySearch(docs, 1, docs.length, doc)))
                    .toArray();
            assertThat(places).isEqualTo(expected);
            int[] owners = new int[places.length];
            int count = DocLanes.keepFound(places, places.length, 0, owners);
            assertThat(Arrays.copyOf(owners, count))
                    .isEqualTo(IntStream.range(0, places.length)
                            .filter(i -> expected[i] >= 0)
                            .toArray());
            assertThat(Arrays.copyOf(places, count))
                    .isEqualTo(
                            IntStream.of(expected).filter(place -> place >= 0).toArray());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 70, 1_100, 300_000})
    void itUnitesTwoLists(int maxDoc) {
        for (int round = 0; round < 300; round++) {
            int[] first = someOf(maxDoc);
            int[] both = IntStream.concat(IntStream.of(first), IntStream.of(someOf(maxDoc)))
                    .toArray();
            int[] union = new int[both.length];
            int size = DocLanes.unite(both, 0, first.length, first.length, both.length, union);
            assertThat(Arrays.copyOf(union, size))
                    .isEqualTo(IntStream.of(both).sorted().distinct().toArray());
        }
    }
}
