package io.sluice.blob;

import io.sluice.binary.Crc32c;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The S3 requests that Sluice uses. Each call is exactly one request, is never retried, never blocks its caller and
 * always completes. Futures fail with {@link BlobException}; cancelling one abandons its request.
 */
public interface BlobStore {
    CompletableFuture<Blob> get(String key);

    /** Up to that many of the first bytes of an object that is not empty, for a reader that does not know its size. */
    CompletableFuture<Start> getStart(String key, int maxBytes);

    /** Streams a range into the sink, on a thread that may block. After a failure the sink holds a prefix. */
    CompletableFuture<Void> read(String key, long offset, long length, Sink sink);

    /** Returns the new ETag. The store checks the body against its {@link Body#checksum}, as it does a part's. */
    CompletableFuture<String> put(String key, Body body, Condition condition);

    /** Up to 1,000 keys. Missing keys count as deleted; a failure of any one key fails the call. */
    CompletableFuture<Void> delete(List<String> keys);

    /** One page in key order. It may be out of date, so nothing that safety needs may come from it. */
    CompletableFuture<Page> list(String prefix, @Nullable String continuation);

    /** Returns the upload's id. */
    CompletableFuture<String> startUpload(String key);

    /** Parts count from 1. Returns a receipt, which only {@link #completeUpload} can read. */
    CompletableFuture<String> uploadPart(Upload upload, int partNumber, Body body);

    CompletableFuture<Void> completeUpload(Upload upload, List<String> receipts);

    /**
     * Completes an upload of one part with {@code If-None-Match: *}, as a test of the store.
     *
     * @param receipt null to name a part that was never sent
     */
    default CompletableFuture<Void> completeUploadIfAbsent(Upload upload, @Nullable String receipt) {
        return CompletableFuture.failedFuture(
                new BlobException(BlobException.Kind.REFUSED, "this store's uploads take no condition", null));
    }

    CompletableFuture<Void> abortUpload(Upload upload);

    /** Up to 1,000 unfinished uploads in the whole bucket. */
    CompletableFuture<List<Upload>> listUploads();

    /** Those of one key. MinIO finds them this way even after a restart, which empties its list for the whole bucket. */
    default CompletableFuture<List<Upload>> listUploadsOf(String key) {
        return listUploads()
                .thenApply(all ->
                        all.stream().filter(upload -> upload.key().equals(key)).toList());
    }

    /** Whether the store would keep this object's bytes if it were replaced or deleted. */
    default CompletableFuture<Boolean> keepsVersionsOf(String key) {
        return CompletableFuture.completedFuture(false);
    }

    record Blob(byte[] bytes, String etag) {}

    /** The length is the whole object's. */
    record Start(byte[] bytes, long length) {
        public boolean isWhole() {
            return bytes.length == length;
        }
    }

    record Entry(String key, long length) {}

    record Page(List<Entry> entries, @Nullable String continuation) {}

    record Upload(String key, String id) {}

    /** Where a download goes. An IOException from it fails the request as {@link BlobException.Kind#LOCAL}. */
    @FunctionalInterface
    interface Sink {
        void accept(byte[] bytes, int offset, int length) throws IOException;
    }

    /** What an upload sends. It can be opened any number of times. */
    interface Body {
        long length();

        InputStream open() throws IOException;

        /** The CRC-32C that its bytes should have. It may block. */
        default int checksum() throws IOException {
            return Crc32c.of(open());
        }

        static Body of(byte[] bytes) {
            return new Body() {
                @Override
                public long length() {
                    return bytes.length;
                }

                @Override
                public InputStream open() {
                    return new ByteArrayInputStream(bytes);
                }

                @Override
                public int checksum() {
                    return Crc32c.of(bytes);
                }
            };
        }
    }

    sealed interface Condition {
        Condition NONE = new None();
        Condition ABSENT = new Absent();

        record None() implements Condition {}

        /** {@code If-None-Match: *}. */
        record Absent() implements Condition {}

        /** {@code If-Match}. */
        record Matches(String etag) implements Condition {}
    }
}
