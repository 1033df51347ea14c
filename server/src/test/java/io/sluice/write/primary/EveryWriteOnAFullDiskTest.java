package io.sluice.write.primary;

import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.index.Unaudited;
import io.sluice.memory.MemoryClaim;
import io.sluice.shard.IndexFile;
import io.sluice.shard.NoRoomException;
import io.sluice.write.Operation;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.WriteEnvelope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Whatever a primary writes to its disk has claimed its room. A new kind of file belongs in {@link Shop#trade}, which has the disk filled at
 * each of its writes in turn.
 */
final class EveryWriteOnAFullDiskTest {
    private static final long DISK_BYTES = 20_000_000;
    private static final int NEVER = Integer.MAX_VALUE;

    @TempDir
    Path root;

    @Test
    void noPrimaryFailsAndEveryAcceptedWriteIsPublished() throws IOException {
        int write = 0;
        for (boolean filled = true; filled; write++) {
            try (Shop shop = new Shop("disk-" + write, write)) {
                shop.trade();
                assertThat(shop.rig.link.failures)
                        .as("filled at write %d", write)
                        .isEmpty();
                assertThat(shop.published()).as("filled at write %d", write).isEqualTo(shop.live.size());
                filled = shop.disk.wasFilled();
                if (!filled) assertThat(shop.kinds).contains("cfs", "gone", "row", "del");
            }
        }
        assertThat(write).isGreaterThan(10);
    }

    /** Files of markers are joined into ever larger ones, while the served checkpoint keeps the old. */
    @Test
    void deletesGoOnUntilTheyAreRefused() throws IOException {
        for (int free = 700_000; free <= 1_900_000; free += 300_000) {
            try (Shop shop = new Shop("disk-" + free, NEVER)) {
                shop.leaveFree(free);
                int deleted = 0;
                while (shop.send(deleted, deleted + 50, id -> delete(longId(id), WriteCondition.NONE))) {
                    shop.publish();
                    deleted += 50;
                }
                assertThat(shop.rig.link.failures).isEmpty();
                assertThat(deleted).isGreaterThan(free / 1_000);
            }
        }
    }

    @Test
    void everyAcceptedDeleteOfADocumentIsPublished() throws IOException {
        try (Shop shop = new Shop("disk", NEVER)) {
            for (int first = 0; first < 4_000; first += 500) {
                assertThat(shop.send(first, first + 500, id -> index(longId(id), "{}")))
                        .isTrue();
                shop.publish();
            }
            shop.rig.primary.requests().writer().forceMerge(1);
            shop.publish();
            shop.leaveFree(1_500_000);
            for (int first = 0; first < 3_900; first += 50) {
                shop.send(first, first + 50, id -> delete(longId(id), WriteCondition.NONE));
                shop.publish();
            }
            assertThat(shop.rig.link.failures).isEmpty();
            assertThat(shop.published()).isEqualTo(shop.live.size()).isLessThan(3_000);
        }
    }

    @Test
    void deletesOfNothingLeaveTheRoomForRewriting() throws IOException {
        try (Shop shop = new Shop("disk", NEVER)) {
            shop.send(0, 1, shop::listing);
            shop.publish();
            shop.leaveFree(990_000);
            for (int first = 1;
                    shop.send(first, first + 50, id -> delete(longId(id), WriteCondition.NONE));
                    first += 50) {
                shop.publish();
                shop.resources.headroom().measure();
            }
            assertThat(shop.send(-1, 1, id -> delete("" + id, WriteCondition.NONE)))
                    .isTrue();
            assertThat(shop.live).isEmpty();
            shop.publish();
            assertThat(shop.rig.storage.storedBytes()).isLessThan(600_000);
        }
    }

    @Test
    void aRewindThatDoesNotFitLeavesTheReserveAndIsNotTriedAgainUntilThereIsRoom() throws IOException {
        List<byte[]> records;
        try (Shop past = new Shop("past", NEVER)) {
            for (int first = 0; first < 1_000; first += 50) {
                past.send(first, first + 50, past::listing);
                past.publish();
            }
            records = past.rig.link.records;
        }
        try (Shop shop = new Shop("disk", NEVER)) {
            shop.leaveFree(3_500_000);
            shop.rig.primary.beginRewind();
            assertThatThrownBy(() -> shop.rig.primary.replay(records)).isInstanceOf(NoRoomException.class);
            assertThat(shop.disk.measure(root).freeBytes()).isGreaterThan(DISK_BYTES / 20);
            assertThat(shop.resources.room().problem()).contains("no room for the rewind");
            shop.rig.failOver();
            assertThatThrownBy(shop.rig.primary::beginRewind).isInstanceOf(NoRoomException.class);
            shop.disk.clear();
            shop.rig.primary.beginRewind();
            shop.rig.primary.replay(records);
            shop.publish();
            assertThat(shop.published()).isEqualTo(1_000);
        }
    }

    private static String longId(int id) {
        return id + "-".repeat(400);
    }

    private final class Shop implements AutoCloseable {
        final FillingDisk disk;
        final IndexResources resources;
        final ShardRig rig;
        final Set<String> live = new HashSet<>();
        final Set<String> kinds = new HashSet<>();
        private final Random random = new Random(1);

        Shop(String name, int filledAtWrite) throws IOException {
            Path folder = Files.createDirectory(root.resolve(name));
            disk = new FillingDisk(folder, DISK_BYTES, filledAtWrite);
            resources = Unaudited.resources(disk);
            resources.headroom().keepBallastIn(folder.resolve("ballast"));
            rig = new ShardRig(
                    folder.resolve("shard"),
                    "{'properties':{'blob':{'type':'text','index':false},'price':{'type':'long'}}}",
                    1 << 30,
                    1,
                    resources);
        }

        /** Flushes, rows, bitmaps and markers, each joined with earlier ones, a replay, and a merge. */
        void trade() throws IOException {
            send(0, 150, this::listing);
            send(0, 1_000, id -> index("small-" + id, "{'price':1}"));
            publish();
            for (int round = 0; round < 2; round++) {
                int price = 2 + round;
                send(0, 1_000, id -> update("small-" + id, "{'price':" + price + "}"));
                send(0, 50, id -> delete(longId(price * 100 + id), WriteCondition.NONE));
                publish();
            }
            send(0, 300, id -> delete("small-" + 3 * id, WriteCondition.NONE));
            for (int refresh = 0; refresh < 70; refresh++) publish();
            send(150, 300, this::listing);
            rig.failOver();
            for (int first = 300; first < 330; first += 10) {
                send(first, first + 10, this::listing);
                publish();
            }
            publish();
        }

        /** Once the ballast has shrunk, which takes two rounds. */
        void leaveFree(long bytes) {
            resources.headroom().measure();
            resources.headroom().measure();
            disk.leaveFree(bytes);
        }

        Operation listing(int id) {
            byte[] noise = new byte[4_000];
            random.nextBytes(noise);
            return index("" + id, "{'price':1,'blob':'" + Base64.getEncoder().encodeToString(noise) + "'}");
        }

        /** False if the disk refuses them. */
        boolean send(int from, int to, IntFunction<Operation> operation) {
            Operation[] operations =
                    IntStream.range(from, to).mapToObj(operation).toArray(Operation[]::new);
            var envelope = new WriteEnvelope(rig.catalog.index().shard(0), false, 60_000, rig.batch(operations));
            var reply = rig.queue.handle(envelope, MemoryClaim.uncounted());
            if (reply.join() instanceof ShardReply.Refused refused) {
                assertThat(refused.reason()).contains("disk", "is full");
                return false;
            }
            List<String> outcomes = ShardRig.outcomes(reply);
            for (int i = 0; i < outcomes.size(); i++) {
                if (outcomes.get(i).startsWith("CREATED")) live.add(operations[i].id());
                if (outcomes.get(i).startsWith("DELETED")) live.remove(operations[i].id());
            }
            return true;
        }

        void publish() throws IOException {
            Set<String> names =
                    rig.publish().files().stream().map(IndexFile::name).collect(Collectors.toSet());
            rig.storage.keepOnly(names);
            names.forEach(name -> kinds.add(name.substring(name.lastIndexOf('.') + 1)));
        }

        int published() {
            try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
                return view.reader().numDocs();
            }
        }

        @Override
        public void close() throws IOException {
            rig.close();
        }
    }
}
