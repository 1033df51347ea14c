package io.sluice.snapshot;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.format.Keys;
import io.sluice.launch.TestCluster;
import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A snapshot keeps sets, templates and models as it keeps segments: without a copy. */
final class PinnedSetsIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1", "--node-arg=--cleanup-grace=1s");

    @Test
    void aSetStaysInTheBucketForAsLongAsASnapshotHasIt() {
        String rules = new Random(1)
                .longs(5_000)
                .mapToObj(number -> "{\"synonyms\": \"sofa, a%x\"}".formatted(number))
                .collect(Collectors.joining(",", "{\"synonyms_set\": [", "]}"));
        cluster.call("PUT", "/_synonyms/shop", rules).ok();
        String saved = cluster.get("/_synonyms/shop?from=4990").body();
        List<BlobStore.Entry> pinned = entries(Keys.ATTACHMENTS);
        cluster.call("PUT", "/_snapshot/bucket/night?wait_for_completion=true", "")
                .ok();
        assertThat(entries(Keys.SNAPSHOTS))
                .allMatch(record -> record.length() < pinned.getFirst().length() / 10);

        cluster.call("PUT", "/_synonyms/shop", "{\"synonyms_set\": []}").ok();
        cluster.call("DELETE", "/_synonyms/shop", "").ok();
        // The later version goes, so cleanup has had its chance at the first.
        eventually(() -> assertThat(entries(Keys.ATTACHMENTS)).isEqualTo(pinned));
        cluster.call(
                        "POST",
                        "/_snapshot/bucket/night/_restore",
                        "{\"include_global_state\": true, \"indices\": \"-*\"}")
                .ok();
        cluster.call("DELETE", "/_snapshot/bucket/night", "").ok();
        eventually(() -> assertThat(entries(Keys.SNAPSHOTS)).isEmpty());
        assertThat(cluster.get("/_synonyms/shop?from=4990").body()).isEqualTo(saved);

        cluster.call("DELETE", "/_synonyms/shop", "").ok();
        eventually(() -> assertThat(entries(Keys.ATTACHMENTS)).isEmpty());
    }

    private List<BlobStore.Entry> entries(String prefix) {
        try (S3BlobStore store =
                new S3BlobStore(TestSettings.unsecured(List.of(URI.create(cluster.url("store"))), "test"))) {
            return store.list(prefix, null).join().entries();
        }
    }
}
