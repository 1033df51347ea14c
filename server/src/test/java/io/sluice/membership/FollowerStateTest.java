package io.sluice.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.LayoutVersion;
import io.sluice.cluster.Registration;
import io.sluice.runtime.Moment;
import io.sluice.sim.SimFibers;
import io.sluice.sim.World;
import io.sluice.transport.AddressBook;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FollowerStateTest {
    private static final MemberHost INERT = (MemberHost) Proxy.newProxyInstance(
            MemberHost.class.getClassLoader(), new Class<?>[] {MemberHost.class}, (_, _, _) -> null);

    private final World world = new World(1);
    private final MemberSettings settings =
            new MemberSettings(new Registration("self", "", "", "here:1", 7), 1, 1, 100, Duration.ofMinutes(1));
    private final MemberContext node =
            new MemberContext(settings, new SimFibers(world), null, null, null, new AddressBook(), INERT, Set.of());
    private final Leases leases = new Leases(node);
    private final FollowerState followerState = new FollowerState(node, leases);

    @Test
    void aRollThatWasReadBeforeAControllerCalledIsNoNews() {
        Moment readAt = Moment.now(node.fibers());
        world.runFor(100);
        probe(whole(1));
        assertThat(staysAMemberThrough(step(2, true))).isTrue();

        leases.onRoll(null, readAt);
        assertThat(leases.mayHaveTwin()).isFalse();
        leases.onRoll(null, Moment.now(node.fibers()));
        assertThat(leases.mayHaveTwin()).isTrue();
    }

    @Test
    void itNoticesAnAbsenceThatBeginsAndEndsInOneProbe() {
        probe(whole(1));
        assertThat(staysAMemberThrough(step(2, true))).isTrue();
        assertThat(staysAMemberThrough(step(3, false), step(4, true))).isFalse();
        assertThat(followerState.layout().isAlive("self")).isTrue();
        assertThat(staysAMemberThrough(whole(9)))
                .as("a whole layout does not say what came before it")
                .isFalse();
    }

    private boolean staysAMemberThrough(LayoutDelta... deltas) {
        Layout layout = followerState.layout();
        leases.onVouch(new Heartbeat.Vouch(false, false, layout.version(), 1), Moment.now(node.fibers()), layout);
        assertThat(leases.isLiveMember()).isTrue();
        probe(deltas);
        return leases.isLiveMember();
    }

    private void probe(LayoutDelta... deltas) {
        followerState.accept(Stream.of(deltas).map(LayoutDelta::toBytes).toList());
    }

    private static Layout.Member member(boolean alive) {
        return new Layout.Member("self", "", "", "here:1", alive, false);
    }

    private static LayoutDelta whole(long version) {
        return LayoutDelta.whole(
                new Layout(1, version, "other", new TreeMap<>(Map.of("self", member(true))), new TreeMap<>()));
    }

    private static LayoutDelta step(long version, boolean alive) {
        LayoutDelta empty = LayoutDelta.whole(Layout.NONE);
        return new LayoutDelta(
                new LayoutVersion(1, version - 1),
                new LayoutVersion(1, version),
                "other",
                new TreeMap<>(Map.of("self", Optional.of(member(alive)))),
                empty.shards(),
                empty.lastOrders());
    }
}
