package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.Bucket;
import io.sluice.format.Keys;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import io.sluice.sim.InstantStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No cluster is founded on a bucket that has lost its catalog, though the store's listings are out of date. */
final class BucketOpenerTest {
    private final InstantStore store = new InstantStore();

    @TempDir
    Path folder;

    @BeforeEach
    void empty() {
        store.keys().forEach(store::remove);
    }

    private void assertRefusedFor(String key) throws IOException {
        Fibers fibers = new ThreadFibers();
        var opener = new BucketOpener(
                fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES), "here", new ShardDisk(folder), null);
        assertThatThrownBy(() -> fibers.supply(opener::open).join())
                .hasMessageContaining("has no catalog, but it has " + key);
        assertThat(store.keys()).doesNotContain(Keys.CATALOG);
    }

    @Test
    void ifTheyShowNothing() throws IOException {
        store.freezeListings();
        store.set(Keys.ROLL.getLast(), new byte[1]);
        assertRefusedFor(Keys.ROLL.getLast());
    }

    @Test
    void ifTheyBeginWithAnObjectThatIsGone() throws IOException {
        List.of("a", "b").forEach(name -> store.set(Keys.snapshot(name), new byte[1]));
        store.freezeListings();
        store.remove(Keys.snapshot("a"));
        assertRefusedFor(Keys.snapshot("b"));
    }
}
