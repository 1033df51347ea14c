package io.sluice.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.format.Keys;
import io.sluice.format.Pin;
import io.sluice.format.PinnedObjects;
import io.sluice.id.ShardId;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What each holder keeps when none of its lists can be read, and how pins are stored. */
final class CatalogPinsTest {
    private static final Catalog EMPTY = new Catalog("cluster", 0, new TreeMap<>(), List.of());
    private static final ShardId SHARD = new ShardId("a", 0);
    private static final String SEGMENT = Keys.segment(SHARD, 9, 1);
    private static final String LATER_SEGMENT = Keys.segment(SHARD, 10, 1);
    private static final String CHAPTER = Keys.chapter(SHARD, 10, 2);
    private static final String OF_OTHER_INDEX = Keys.segment(new ShardId("ab", 0), 10, 1);
    private static final String DEFINITION = Keys.definition("new", 1, 1);
    private static final String SLOT = Keys.log("w", 10);
    private static final List<String> GARBAGE = List.of(
            SEGMENT, LATER_SEGMENT, CHAPTER, OF_OTHER_INDEX, DEFINITION, Keys.log("w", 9), SLOT, Keys.log("w", 100));

    @Test
    void aJobKeepsItsScopeAndTheDefinitionsOfWhatItPrepares() {
        var job = new RetentionHolds.Job("job", "node", List.of(new ShardId("new", 0)), List.of("a"));
        assertThat(keptBy(RetentionHolds.NONE.with(job))).containsExactly(SEGMENT, LATER_SEGMENT, CHAPTER, DEFINITION);
    }

    @Test
    void aHolderWhoseObjectsCannotBeToldKeepsThoseOfEveryShard() {
        RetentionHolds unscoped = RetentionHolds.NONE.with(new RetentionHolds.Job("id", "node", List.of(), List.of()));
        assertThat(List.of(
                        unscoped,
                        unscoped.with(snapshot(SnapshotEntry.State.IN_PROGRESS)),
                        RetentionHolds.NONE.with(snapshot(SnapshotEntry.State.SUCCESS))))
                .allSatisfy(holds ->
                        assertThat(keptBy(holds)).containsExactly(SEGMENT, LATER_SEGMENT, CHAPTER, OF_OTHER_INDEX));
        assertThat(keptBy(RetentionHolds.NONE.with(snapshot(SnapshotEntry.State.FAILED))))
                .isEmpty();
    }

    @Test
    void anUnreadLoanKeepsOnlyItsLendersObjects() {
        assertThat(keptBy(RetentionHolds.NONE.with(new RetentionHolds.Loan("new", List.of("a")))))
                .containsExactly(SEGMENT, LATER_SEGMENT, CHAPTER);
    }

    @Test
    void aRangeComparesNumbersAndNotText() {
        assertThat(keptBy(storing(Pin.of("region", new PinnedObjects.Range(Keys.logOf("w"), 10, 100)))))
                .containsExactly(SLOT);
        Pin lostStart = Pin.of(
                "history", new PinnedObjects.AllBut(new PinnedObjects.Range(Keys.segments(SHARD), 10, Long.MAX_VALUE)));
        assertThat(Pin.unpinned(GARBAGE, List.of(lostStart))).containsExactly(LATER_SEGMENT);
    }

    @Test
    void aPinIsStoredWholeAndRemovingItSparesItsRenewal() {
        Pin pin = Pin.of(
                "region",
                new PinnedObjects.Exact(Set.of(SEGMENT, SLOT)),
                new PinnedObjects.Under(""),
                new PinnedObjects.Range("p", 0, Long.MAX_VALUE),
                new PinnedObjects.AllBut(new PinnedObjects.Range("p", 1, 2)),
                new PinnedObjects.OfIndices(Set.of("a")),
                new PinnedObjects.OfSnapshot("id"),
                new PinnedObjects.OnLoan("new", List.of("a")));
        Pin first = pin.expiring(1, 5);
        Pin renewed = pin.expiring(2, 5);
        CatalogExtensions read = CatalogObject.decode(
                        CatalogObject.first(storing(first)).encode())
                .catalog()
                .extensions();
        assertThat(read.pins()).containsExactly(first);
        assertThat(read.with(renewed).pins()).containsExactly(renewed);
        assertThat(read.with(renewed).withoutPins(List.of(first)).pins()).containsExactly(renewed);
    }

    @Test
    @AtFeatureLevel(2)
    void levelTwoRefusesAPinInsteadOfDroppingIt() {
        assertThat(CatalogObject.decode(CatalogObject.first(EMPTY).encode()).format())
                .isEqualTo(5);
        assertThatThrownBy(() -> CatalogObject.first(storing(Pin.of("region"))).encode())
                .hasMessageContaining("level");
    }

    private static SnapshotEntry snapshot(SnapshotEntry.State state) {
        return new SnapshotEntry("name", "id", List.of("unknown"), 1, "{}", 0, 0, state, "", false);
    }

    private static Catalog storing(Pin pin) {
        return EMPTY.with(CatalogExtensions.NONE.with(pin));
    }

    private static List<String> keptBy(RetentionHolds holds) {
        return keptBy(EMPTY.with(holds));
    }

    private static List<String> keptBy(Catalog catalog) {
        List<String> free = Pin.unpinned(GARBAGE, CatalogPins.of(catalog));
        return GARBAGE.stream().filter(key -> !free.contains(key)).toList();
    }
}
