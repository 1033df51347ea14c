package io.sluice.search.gather;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PeerTest {
    private static final long SECOND = 1_000_000_000;

    private final Peer peer = new Peer("other", null, 0);

    @Test
    void stragglingAddsUpToALimitAndFades() {
        assertThat(peer.straggling(0)).isZero();
        peer.straggled(0);
        assertThat(peer.straggling(0)).isEqualTo(0.25);
        assertThat(peer.straggling(10 * SECOND)).isZero();

        for (int i = 0; i < 100; i++) peer.straggled(10 * SECOND);
        assertThat(peer.straggling(10 * SECOND)).isEqualTo(2);
        assertThat(peer.straggling(50 * SECOND)).isEqualTo(1);
        assertThat(peer.straggling(90 * SECOND)).isZero();
    }
}
