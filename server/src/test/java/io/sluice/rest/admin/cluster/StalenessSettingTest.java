package io.sluice.rest.admin.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.sim.SimFibers;
import io.sluice.sim.World;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StalenessSettingTest {
    /** A node that is reached adopts the choice, and so answers with it. */
    private record Agreeing(boolean reachesAbsent) implements Transport {
        @Override
        public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
            return reachesAbsent || node.equals("live")
                    ? CompletableFuture.completedFuture(request)
                    : CompletableFuture.failedFuture(new UnreachableException("cut off", true));
        }

        @Override
        public void register(Action action, Handler handler) {}
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void clearingIsAcknowledgedOnlyIfAnAbsentNodeHasItToo(boolean reached) {
        Layout layout = new Layout(1, 1, "live", new TreeMap<>(), new TreeMap<>());
        layout.nodes().put("live", new Layout.Member("live", "", "", "", true, false));
        layout.nodes().put("absent", new Layout.Member("absent", "", "", "", false, false));
        FakeView cluster = new FakeView("live");
        cluster.accept(layout);
        World world = new World(1);
        SimFibers fibers = new SimFibers(world);
        var setting = new StalenessSetting(fibers, new Agreeing(reached), cluster, new byte[0], _ -> {});

        CompletableFuture<Boolean> acknowledged =
                setting.set(null, Deadline.after(Moment.now(fibers), Duration.ofSeconds(30)));
        world.runFor(10_000);
        assertThat(acknowledged).isCompletedWithValue(reached);
    }

    @Test
    void aNodeThatKnowsAChoiceStillAnswersOnlyOnceItsDiskHasIt() {
        FakeView cluster = new FakeView("live");
        Layout layout = new Layout(1, 1, "live", new TreeMap<>(), new TreeMap<>());
        layout.nodes().put("live", new Layout.Member("live", "", "", "", true, false));
        cluster.accept(layout);
        World world = new World(1);
        SimFibers fibers = new SimFibers(world);
        List<byte[]> saves = new ArrayList<>();
        var setting = new StalenessSetting(fibers, new Agreeing(true), cluster, new byte[0], bytes -> {
            saves.add(bytes);
            if (saves.size() == 1) throw new IllegalStateException("cut short");
        });
        var first = setting.set(Duration.ofMinutes(30), Deadline.after(Moment.now(fibers), Duration.ofSeconds(30)));
        world.runFor(1_000);
        assertThat(first).isCompletedExceptionally();

        var _ = fibers.supply(() -> {
            setting.run();
            return true;
        });
        world.runFor(20_000);
        assertThat(saves).hasSize(2);
    }
}
