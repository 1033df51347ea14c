package io.sluice.tool.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Head;
import io.sluice.format.KeptBucket;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.id.ShardId;
import io.sluice.sim.InstantStore;
import io.sluice.tool.Progress;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A check finds damage though the store's listing is so old that it shows nothing. */
final class StaleListingTest {
    private final InstantStore store = new InstantStore();
    private Head head;

    @BeforeEach
    void load() throws Exception {
        store.keys().forEach(store::remove);
        store.freezeListings();
        KeptBucket bucket = KeptBucket.load("0.4.0");
        bucket.objects().forEach(store::set);
        head = bucket.liveHead();
        assertThat(damage()).isEmpty();
    }

    private Set<String> damage() throws Exception {
        return new BucketCheck(new BucketReader(store, 100_000), true, new Progress())
                .run()
                .findings()
                .damage;
    }

    @Test
    void inAnySlotOfTheLog() throws Exception {
        long first = head.logStart();
        while (store.keys().contains(Keys.log(head.writer(), first))) first++;
        byte[] empty = new LogSlot(false, List.of()).encode();
        for (long slot = first; slot < first + 12; slot++) {
            String key = Keys.log(head.writer(), slot);
            store.set(key, new byte[9]);
            assertThat(damage()).anyMatch(line -> line.contains(key));
            store.set(key, empty);
        }
        assertThat(damage()).isEmpty();
    }

    @Test
    void inTheOwnerRecordOfAShardThatHasBegun() throws Exception {
        head.entries().forEach(entry -> store.remove(Keys.owner(entry.shard())));
        ShardId shard = head.entries().getFirst().shard();
        store.set(Keys.begun(shard), new byte[1]);
        assertThat(damage()).anyMatch(line -> line.contains(Keys.owner(shard) + " is missing"));
    }
}
