package io.sluice.teststore;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;

/** What plain listings do not show is removed too. */
final class MinioLeftoversIT {
    @RegisterExtension
    static final Minio MINIO = new Minio(1);

    @Test
    void aDeleteLeavesNoMarkerWhereVersioningIsSuspended() {
        String bucket = MINIO.settings().bucket();
        try (S3Client admin = MINIO.admin();
                S3BlobStore store = new S3BlobStore(MINIO.settings())) {
            for (var status : List.of(BucketVersioningStatus.ENABLED, BucketVersioningStatus.SUSPENDED))
                setVersioning(admin, status);
            store.put("slot", BlobStore.Body.of(new byte[1]), BlobStore.Condition.ABSENT)
                    .join();
            store.delete(List.of("slot", "absent")).join();
            var left = admin.listObjectVersions(request -> request.bucket(bucket));
            assertThat(left.deleteMarkers()).isEmpty();
            assertThat(left.versions()).isEmpty();
        }
    }

    @Test
    void anObjectFromWhenVersioningWasOnStaysDeleted() {
        String bucket = MINIO.settings().bucket();
        try (S3Client admin = MINIO.admin();
                S3BlobStore store = new S3BlobStore(MINIO.settings())) {
            setVersioning(admin, BucketVersioningStatus.ENABLED);
            String version = admin.putObject(request -> request.bucket(bucket).key("old"), RequestBody.fromString("1"))
                    .versionId();
            setVersioning(admin, BucketVersioningStatus.SUSPENDED);
            store.delete(List.of("old")).join();
            assertThat(store.list("old", null).join().entries()).isEmpty();
            for (String id : List.of(version, "null"))
                admin.deleteObject(request -> request.bucket(bucket).key("old").versionId(id));
        }
    }

    @Test
    void onlyTheMarkersOverOldVersionsStayInAMixedBatch() {
        String bucket = MINIO.settings().bucket();
        try (S3Client admin = MINIO.admin();
                S3BlobStore store = new S3BlobStore(MINIO.settings())) {
            setVersioning(admin, BucketVersioningStatus.ENABLED);
            List<String> old = List.of("log/500", "packs/0");
            for (String key : old)
                admin.putObject(request -> request.bucket(bucket).key(key), RequestBody.fromString("1"));
            setVersioning(admin, BucketVersioningStatus.SUSPENDED);
            // With their versions, these are more than a page of a listing.
            store.delete(Stream.concat(IntStream.range(0, 999).mapToObj(slot -> "log/" + slot), Stream.of("packs/0"))
                            .toList())
                    .join();
            var left = admin.listObjectVersions(request -> request.bucket(bucket));
            List<DeleteMarkerEntry> markers = left.deleteMarkers();
            left.versions().forEach(version -> remove(admin, version.key(), version.versionId()));
            markers.forEach(marker -> remove(admin, marker.key(), "null"));
            assertThat(markers).extracting(DeleteMarkerEntry::key).isEqualTo(old);
        }
    }

    private static void remove(S3Client admin, String key, String version) {
        admin.deleteObject(
                request -> request.bucket(MINIO.settings().bucket()).key(key).versionId(version));
    }

    private static void setVersioning(S3Client admin, BucketVersioningStatus status) {
        admin.putBucketVersioning(request -> request.bucket(MINIO.settings().bucket())
                .versioningConfiguration(versioning -> versioning.status(status)));
    }

    @Test
    void anUploadIsFoundByItsKeyAfterARestart() throws Exception {
        BlobStore.Upload upload;
        try (S3BlobStore store = new S3BlobStore(MINIO.settings())) {
            upload = new BlobStore.Upload(
                    "shards/u.0/segments/1-2",
                    store.startUpload("shards/u.0/segments/1-2").join());
        }
        MINIO.restart();
        try (S3BlobStore store = new S3BlobStore(MINIO.settings())) {
            List<BlobStore.Upload> found = store.listUploadsOf(upload.key()).join();
            assertThat(found).hasSize(1);
            store.abortUpload(found.getFirst()).join();
            assertThat(store.listUploadsOf(upload.key()).join()).isEmpty();
        }
    }
}
