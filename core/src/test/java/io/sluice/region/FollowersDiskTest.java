package io.sluice.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.format.LogSlot;
import io.sluice.id.ShardId;
import io.sluice.runtime.ThreadFibers;
import io.sluice.shard.FakeLink;
import io.sluice.shard.NoRoomException;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FollowersDiskTest {
    private static final List<LogSlot.Item> RECORDS = List.of(new LogSlot.Item(new ShardId("a", 0), 1, new byte[500]));

    /** Its floor is 100 bytes, and it refuses every download. */
    private static ShardStorage withSpare(long bytes) {
        return (ShardStorage) Proxy.newProxyInstance(
                ShardStorage.class.getClassLoader(),
                new Class<?>[] {ShardStorage.class},
                (_, method, _) -> switch (method.getName()) {
                    case "spareDiskBytes" -> bytes;
                    case "diskFloorBytes" -> 100L;
                    default -> throw new NoRoomException("no room");
                });
    }

    /** A failure would cost the follower its primary. */
    @Test
    void aTailThatHasNoRoomIsLeftForLater() throws IOException {
        assertThat(Tail.write("1-0.tail", RECORDS, withSpare(10_000))).isEmpty();
    }

    @Test
    void itStopsGrowingAtTheReserveAndStillFollowsALeaderThatShrinks() throws IOException {
        var roomy = new ImportFolder(new ThreadFibers(), withSpare(200), new FakeLink(), (_, _) -> {}, () -> 1_000);
        roomy.requireRoomToGrowTo(1_250);
        assertThatThrownBy(() -> roomy.requireRoomToGrowTo(1_251)).isInstanceOf(NoRoomException.class);
        new ImportFolder(new ThreadFibers(), withSpare(-200), new FakeLink(), (_, _) -> {}, () -> 1_000)
                .requireRoomToGrowTo(999);
    }
}
