package io.sluice.blob.s3;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobException.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Error;

/**
 * Deletes a batch of keys. With versioning suspended a delete leaves a marker, of the version "null". No key is used again, so
 * nothing would replace it, and it is removed too. But a marker over a version from when versioning was on must stay, or that
 * version would be the object again.
 */
record DeleteBatch(S3Client s3, String bucket) {
    private static final String NO_VERSION = "null";

    void delete(List<String> keys) {
        DeleteObjectsResponse reply = send(keys, null);
        List<String> needless = withNoVersion(reply.deleted().stream()
                .filter(deleted ->
                        Boolean.TRUE.equals(deleted.deleteMarker()) && !isVersion(deleted.deleteMarkerVersionId()))
                .map(DeletedObject::key)
                .toList());
        if (!needless.isEmpty()) requireNoErrors(send(needless, NO_VERSION), "delete markers (s3:DeleteObjectVersion)");
        requireNoErrors(reply, "keys");
    }

    /** MinIO leaves out an id that S3 gives as "null". */
    static boolean isVersion(@Nullable String id) {
        return id != null && !id.equals(NO_VERSION);
    }

    private DeleteObjectsResponse send(List<String> keys, @Nullable String version) {
        List<ObjectIdentifier> objects = keys.stream()
                .map(key ->
                        ObjectIdentifier.builder().key(key).versionId(version).build())
                .toList();
        return s3.deleteObjects(request -> request.bucket(bucket).delete(all -> all.objects(objects)));
    }

    /** A batch's keys mostly lie together, so one page of versions covers many. */
    private List<String> withNoVersion(Collection<String> keys) {
        List<String> found = new ArrayList<>();
        for (NavigableSet<String> left = new TreeSet<>(keys); !left.isEmpty(); ) {
            String first = left.first();
            ListObjectVersionsResponse page = s3.listObjectVersions(request ->
                    request.bucket(bucket).keyMarker(justBefore(first)).encodingType(EncodingType.URL));
            Set<String> versioned =
                    page.versions().stream().map(ObjectVersion::key).collect(Collectors.toSet());
            String last = Stream.concat(
                            versioned.stream(), page.deleteMarkers().stream().map(DeleteMarkerEntry::key))
                    .max(Comparator.naturalOrder())
                    .orElse(first);
            // The last key of a page may have more versions on the next.
            Set<String> covered = page.isTruncated() ? left.headSet(last) : left;
            covered.stream().filter(key -> !versioned.contains(key)).forEach(found::add);
            covered.clear();
            left.remove(first);
        }
        return found;
    }

    /** A listing starts after its marker. Keys are ASCII. */
    private static String justBefore(String key) {
        int end = key.length() - 1;
        return key.substring(0, end) + (char) (key.charAt(end) - 1) + "~";
    }

    private static void requireNoErrors(DeleteObjectsResponse reply, String what) {
        if (reply.errors().isEmpty()) return;
        S3Error first = reply.errors().getFirst();
        throw new BlobException(
                "AccessDenied".equals(first.code()) ? Kind.REFUSED : Kind.UNKNOWN,
                reply.errors().size() + " " + what + " were not deleted, such as " + first.key() + ": " + first.code(),
                null);
    }
}
