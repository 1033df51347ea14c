package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Pin;
import io.sluice.format.PinnedObjects;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pin in the catalog holds every cleaner until it expires. A grace period is three seconds, so a clock's trial is thirty. */
final class StoredPinsTest {
    private static final long DAY = 86_400_000;
    private static final long LIFETIME_MILLIS = 200_000;

    private BackupRig rig;

    @BeforeEach
    void start(@TempDir Path directory) {
        rig = new BackupRig(1, directory);
    }

    @AfterEach
    void stop() throws IOException {
        rig.close();
    }

    /** The running writer, the janitor and the cleanup of definitions each get their chance. */
    @ParameterizedTest
    @ValueSource(strings = {"/log/", "/packs/", "/segments/", "definitions/"})
    void objectsOutlastTheirWriterAndTheirIndexUntilThePinExpires(String kind) {
        store(Pin.of("region", new PinnedObjects.Under("")).expiring(wallMillis(), LIFETIME_MILLIS));
        rig.change(catalog -> catalog.with(CatalogClients.index("source", 1, 500, RewindModel.MAPPING)));
        rig.world.runFor(5_000);
        RewindModel model = new RewindModel(rig.world, List.of());
        LuceneNode.Run run = rig.node.run();
        for (int step = 0; step < 12; step++) {
            run.fibers.deliver(0, () -> model.write(run, run.catalog.current().byUuid("source")));
            rig.world.runFor(250);
        }
        rig.await("such an object", () -> !keys(kind).isEmpty());
        List<String> pinned = keys(kind);
        rig.world.runFor(30_000);
        rig.restartAfter(() -> {});
        rig.world.runFor(30_000);
        rig.change(catalog -> catalog.without(catalog.byUuid("source")));
        rig.world.runFor(60_000);
        assertThat(keys(kind)).containsAll(pinned);

        rig.await("the pin's expiry", () -> holders().isEmpty());
        rig.world.runFor(20_000);
        assertThat(keys(kind)).doesNotContainAnyElementsOf(pinned);
    }

    @Test
    void wrongClocksEndNoPinEarlyAndARenewalStartsItAgain() {
        rig.world.runFor(40_000);
        store(Pin.of("lasting"));
        store(Pin.of("behind").expiring(wallMillis() - DAY, LIFETIME_MILLIS));
        store(Pin.of("ahead").expiring(wallMillis() + DAY, LIFETIME_MILLIS));
        store(Pin.of("renewed").expiring(wallMillis(), LIFETIME_MILLIS));
        rig.node.fibers().jumpWallClock(2 * DAY);
        rig.world.runFor(LIFETIME_MILLIS - 10_000);
        assertThat(holders()).hasSize(4);
        store(Pin.of("renewed").expiring(wallMillis(), LIFETIME_MILLIS));
        rig.world.runFor(30_000);
        assertThat(holders()).containsExactly("lasting", "renewed");
        rig.world.runFor(LIFETIME_MILLIS);
        assertThat(holders()).containsExactly("lasting");
    }

    @Test
    void aRestartDoesNotStartALifetimeAgain() {
        store(Pin.of("over").expiring(wallMillis() - 2 * DAY, DAY));
        store(Pin.of("current").expiring(wallMillis(), DAY));
        rig.restartAfter(() -> {});
        rig.world.runFor(60_000);
        assertThat(holders()).containsExactly("current");
    }

    private void store(Pin pin) {
        rig.change(catalog -> catalog.with(catalog.extensions().with(pin)));
    }

    private long wallMillis() {
        return rig.node.fibers().wallMillis();
    }

    private List<String> holders() {
        return rig.catalog().extensions().pins().stream().map(Pin::holder).toList();
    }

    private List<String> keys(String kind) {
        return rig.bucket.objects().keySet().stream()
                .filter(key -> key.contains(kind))
                .toList();
    }
}
