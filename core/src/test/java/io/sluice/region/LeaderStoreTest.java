package io.sluice.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.Formats;
import io.sluice.blob.BlobStore;
import io.sluice.format.Head;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LeaderStoreTest {
    private static BlobStore answering(CompletableFuture<BlobStore.Blob> answer) {
        return new LeaderStore((BlobStore) Proxy.newProxyInstance(
                BlobStore.class.getClassLoader(), new Class<?>[] {BlobStore.class}, (_, _, _) -> answer));
    }

    private static Head readHeadOf(int format) {
        var stored = new BlobStore.Blob(Head.empty("node-1").encode(format), "tag");
        return Head.decode(answering(CompletableFuture.completedFuture(stored))
                .get("head")
                .join()
                .bytes());
    }

    @Test
    @AtFeatureLevel(3)
    void aLeaderAtAHigherLevelIsNotReadAndRaisesNothingHere() {
        assertThat(readHeadOf(Formats.FIRST_TAGGED).writer()).isEqualTo("node-1");
        assertThatThrownBy(() -> readHeadOf(Formats.FIRST_WITH_LINEAGE)).hasMessageContaining("higher feature level");
        assertThat(Formats.knownLevel()).isEqualTo(3);
    }

    @Test
    void aReadThatIsGivenUpAbandonsItsRequest() {
        CompletableFuture<BlobStore.Blob> request = new CompletableFuture<>();
        answering(request).get("head").cancel(true);
        assertThat(request).isCancelled();
    }
}
