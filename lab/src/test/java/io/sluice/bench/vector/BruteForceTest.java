package io.sluice.bench.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.vector.BruteForce.Recall;
import io.sluice.bench.vector.BruteForce.Sample;
import io.sluice.bench.vector.BruteForce.Scored;
import io.sluice.bench.vector.BruteForce.UnitSpace;
import io.sluice.bench.vector.EmbeddingSource.Embedded;
import io.sluice.bench.vector.VectorCatalog.State;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.VectorUtil;
import org.junit.jupiter.api.Test;

final class BruteForceTest {
    private static final int ITEMS = 500;
    private static final int SEEN_UPDATES = 1_000;

    private final Embeddings source = new Embeddings(1, 16);
    private final VectorCatalog catalog = new VectorCatalog(source, 1, ITEMS);
    private final Embedded query = source.query(new SplittableRandom(1));

    BruteForceTest() {
        catalog.update(2 * SEEN_UPDATES);
    }

    private Scored hit(State item) {
        return new Scored(
                item.id(),
                (1
                                + VectorUtil.dotProduct(
                                        query.vector(), catalog.embedded(item).vector()))
                        / 2);
    }

    private List<State> seen(Predicate<State> wanted) {
        return IntStream.range(0, ITEMS)
                .mapToObj(id -> catalog.after(SEEN_UPDATES, id))
                .filter(wanted)
                .toList();
    }

    private Recall judge(List<Scored> hits) {
        var sample =
                new Sample(query, VectorFilter.HALF.draw(0, new SplittableRandom(1)), SEEN_UPDATES, SEEN_UPDATES, hits);
        return new BruteForce(catalog, UnitSpace.COSINESIMIL)
                .judge(List.of(sample))
                .getFirst();
    }

    @Test
    void recallCountsTheNearestOfTheSearchsOwnTime() {
        List<Scored> ranked = seen(item -> !item.deleted() && item.inStock()).stream()
                .map(this::hit)
                .sorted(Comparator.comparingDouble(Scored::score).reversed())
                .toList();
        assertThat(judge(ranked.subList(0, 10))).isEqualTo(new Recall(10, 10, List.of()));
        assertThat(judge(ranked.subList(3, 13))).isEqualTo(new Recall(7, 10, List.of()));
        assertThat(judge(List.of(ranked.getFirst(), ranked.getFirst())).mistakes())
                .hasSize(1);
    }

    @Test
    void aHitThatIsDeletedStaleOrFilteredOutIsAMistake() {
        List<Predicate<State>> faults = List.of(
                State::deleted,
                item -> item.inStock() && item.embedding() >= ITEMS,
                item -> !item.inStock() && item.embedding() == item.id());
        for (Predicate<State> fault : faults) {
            State asLoaded = catalog.after(0, seen(fault).getFirst().id());
            assertThat(judge(List.of(hit(asLoaded))).mistakes()).hasSize(1);
        }
    }
}
