package io.sluice.blob.s3;

import io.sluice.blob.BlobStore;
import io.sluice.runtime.StoreClock;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import javax.xml.stream.XMLInputFactory;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/**
 * A {@link BlobStore} on any store that speaks S3. Each instance has its own connections. Against a store group, a
 * listing or delete that spans partitions sends one request to each. A delete that leaves markers sends {@linkplain DeleteBatch more} for those.
 */
public final class S3BlobStore implements BlobStore, Closeable {
    private static final String RECEIPT_OF_NO_PART = "AAAAAA== \"" + "0".repeat(32) + "\"";

    /** A store syncs an upload before it answers, so a large one may be silent for a second more per this many bytes. */
    private static final long SYNCED_BYTES_PER_SECOND = 4 << 20;
    /** S3 may take minutes to join the parts. */
    private static final Duration COMPLETE_TIMEOUT = Duration.ofMinutes(2);

    static {
        // Otherwise the SDK searches every jar for a parser on each new thread that gets a 404, as a takeover's reads
        // do.
        System.getProperties()
                .putIfAbsent(
                        XMLInputFactory.class.getName(),
                        XMLInputFactory.newDefaultFactory().getClass().getName());
    }

    private final String bucket;
    private final Executor threads;
    private final IntConsumer pace;
    private final Duration stallTimeout;
    private final StallTimeout learnt;
    private final ReplyDates dates = new ReplyDates();
    private final SdkHttpClient http;
    private final List<S3Client> partitions;

    public S3BlobStore(S3Settings settings) {
        this(settings, Thread::startVirtualThread, _ -> {});
    }

    /**
     * @param threads each request blocks one for as long as it takes, and none may wait for its thread
     * @param pace is told how many bytes a ranged read has just passed on, and slows that read by blocking
     */
    public S3BlobStore(S3Settings settings, Executor threads, IntConsumer pace) {
        this.pace = pace;
        this.threads = threads;
        bucket = settings.bucket();
        stallTimeout = settings.stallTimeout();
        learnt = new StallTimeout(stallTimeout);
        http = SdkClients.http(settings, dates);
        partitions = SdkClients.s3(settings, http);
    }

    /** From now on that clock hears the dates of the store's replies. */
    public S3BlobStore tellingTime(StoreClock clock) {
        dates.tell(clock);
        return this;
    }

    @Override
    public CompletableFuture<Blob> get(String key) {
        return call("GET " + key, stallTimeout, call -> download(call, key).whole());
    }

    @Override
    public CompletableFuture<Start> getStart(String key, int maxBytes) {
        return call(
                "GET the start of " + key,
                stallTimeout,
                call -> download(call, key).start(maxBytes));
    }

    @Override
    public CompletableFuture<Void> read(String key, long offset, long length, Sink sink) {
        // HTTP has no empty range, and S3 answers a malformed one with the whole object.
        if (length == 0) return CompletableFuture.completedFuture(null);
        String range = offset + "-" + (offset + length - 1);
        Sink paced = (bytes, from, count) -> {
            sink.accept(bytes, from, count);
            pace.accept(count);
        };
        return start(
                "GET " + key + " bytes " + range,
                stallTimeout,
                call -> download(call, key).range(range, length, paced));
    }

    @Override
    public CompletableFuture<String> put(String key, Body body, Condition condition) {
        PutObjectRequest.Builder request =
                PutObjectRequest.builder().bucket(bucket).key(key);
        switch (condition) {
            case Condition.None _ -> {}
            case Condition.Absent _ -> request.ifNoneMatch("*");
            case Condition.Matches(String etag) -> request.ifMatch(etag);
        }
        return call(
                "PUT " + key,
                timeoutFor(body),
                call -> holderOf(key)
                        .putObject(request.checksumCRC32C(call.checksumOf(body)).build(), call.sending(body))
                        .eTag());
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        Map<S3Client, List<String>> byHolder = keys.stream().collect(Collectors.groupingBy(this::holderOf));
        return start(
                "DELETE " + keys.size() + " keys",
                stallTimeout.multipliedBy(4),
                _ -> byHolder.forEach((holder, own) -> new DeleteBatch(holder, bucket).delete(own)));
    }

    @Override
    public CompletableFuture<Page> list(String prefix, @Nullable String continuation) {
        return call("LIST " + prefix, stallTimeout.multipliedBy(2), _ -> {
            var request =
                    ListObjectsV2Request.builder().bucket(bucket).prefix(prefix).encodingType(EncodingType.URL);
            if (partitions.size() == 1) {
                ListObjectsV2Response reply = partitions
                        .getFirst()
                        .listObjectsV2(request.continuationToken(continuation).build());
                return new Page(entriesOf(reply), reply.isTruncated() ? reply.nextContinuationToken() : null);
            }
            List<Page> pages = new ArrayList<>();
            for (int partition : Partitions.under(prefix, partitions.size())) {
                ListObjectsV2Response reply = partitions
                        .get(partition)
                        .listObjectsV2(request.startAfter(continuation).build());
                pages.add(new Page(
                        entriesOf(reply),
                        reply.isTruncated() ? reply.contents().getLast().key() : null));
            }
            return Partitions.merge(pages);
        });
    }

    @Override
    public CompletableFuture<String> startUpload(String key) {
        return call(
                "start upload of " + key,
                stallTimeout,
                _ -> holderOf(key)
                        .createMultipartUpload(
                                request -> request.bucket(bucket).key(key).checksumAlgorithm(ChecksumAlgorithm.CRC32_C))
                        .uploadId());
    }

    @Override
    public CompletableFuture<String> uploadPart(Upload upload, int partNumber, Body body) {
        return call("PUT part " + partNumber + " of " + upload.key(), timeoutFor(body), call -> {
            String checksum = call.checksumOf(body);
            UploadPartRequest request = UploadPartRequest.builder()
                    .bucket(bucket)
                    .key(upload.key())
                    .uploadId(upload.id())
                    .partNumber(partNumber)
                    .checksumCRC32C(checksum)
                    .build();
            // S3 wants both back when the upload is completed.
            return checksum + " "
                    + holderOf(upload.key())
                            .uploadPart(request, call.sending(body))
                            .eTag();
        });
    }

    @Override
    public CompletableFuture<Void> completeUpload(Upload upload, List<String> receipts) {
        return complete(upload, receipts, null);
    }

    @Override
    public CompletableFuture<Void> completeUploadIfAbsent(Upload upload, @Nullable String receipt) {
        return complete(upload, List.of(receipt == null ? RECEIPT_OF_NO_PART : receipt), "*");
    }

    private CompletableFuture<Void> complete(Upload upload, List<String> receipts, @Nullable String ifNoneMatch) {
        List<CompletedPart> parts = new ArrayList<>();
        for (String receipt : receipts) {
            String[] fields = receipt.split(" ", 2);
            parts.add(CompletedPart.builder()
                    .partNumber(parts.size() + 1)
                    .checksumCRC32C(fields[0])
                    .eTag(fields[1])
                    .build());
        }
        return start(
                "complete upload of " + upload.key(),
                COMPLETE_TIMEOUT,
                _ -> holderOf(upload.key())
                        .completeMultipartUpload(request -> request.bucket(bucket)
                                .key(upload.key())
                                .uploadId(upload.id())
                                .ifNoneMatch(ifNoneMatch)
                                .multipartUpload(all -> all.parts(parts))));
    }

    @Override
    public CompletableFuture<Void> abortUpload(Upload upload) {
        return start(
                "abort upload of " + upload.key(),
                stallTimeout,
                _ -> holderOf(upload.key())
                        .abortMultipartUpload(request ->
                                request.bucket(bucket).key(upload.key()).uploadId(upload.id())));
    }

    @Override
    public CompletableFuture<List<Upload>> listUploads() {
        return call(
                "LIST uploads",
                stallTimeout.multipliedBy(2),
                _ -> partitions.stream()
                        .flatMap(s3 -> s3
                                .listMultipartUploads(
                                        request -> request.bucket(bucket).encodingType(EncodingType.URL))
                                .uploads()
                                .stream())
                        .map(upload -> new Upload(upload.key(), upload.uploadId()))
                        .limit(1000)
                        .toList());
    }

    @Override
    public CompletableFuture<List<Upload>> listUploadsOf(String key) {
        return call(
                "LIST uploads of " + key,
                stallTimeout.multipliedBy(2),
                _ -> holderOf(key)
                        .listMultipartUploads(
                                request -> request.bucket(bucket).prefix(key).encodingType(EncodingType.URL))
                        .uploads()
                        .stream()
                        .filter(upload -> upload.key().equals(key))
                        .map(upload -> new Upload(key, upload.uploadId()))
                        .toList());
    }

    @Override
    public CompletableFuture<Boolean> keepsVersionsOf(String key) {
        return call("HEAD " + key, stallTimeout, _ -> {
            String version = holderOf(key)
                    .headObject(request -> request.bucket(bucket).key(key))
                    .versionId();
            return DeleteBatch.isVersion(version);
        });
    }

    /** Requests under way fail. */
    @Override
    public void close() {
        partitions.forEach(S3Client::close);
        http.close();
    }

    private Download download(Call call, String key) {
        return new Download(call, holderOf(key), bucket, key);
    }

    private S3Client holderOf(String key) {
        return partitions.get(Partitions.of(key, partitions.size()));
    }

    private Duration timeoutFor(Body body) {
        return stallTimeout.plusSeconds(body.length() / SYNCED_BYTES_PER_SECOND);
    }

    private static List<Entry> entriesOf(ListObjectsV2Response reply) {
        return reply.contents().stream()
                .map(object -> new Entry(object.key(), object.size()))
                .toList();
    }

    private <T> CompletableFuture<T> call(String description, Duration timeout, Call.Request<T> request) {
        return Call.start(threads, description, learnt, timeout, request);
    }

    @SuppressWarnings("NullAway") // Void has no other value.
    private CompletableFuture<Void> start(String description, Duration timeout, Action action) {
        return call(description, timeout, call -> {
            action.send(call);
            return null;
        });
    }

    private interface Action {
        void send(Call call) throws IOException;
    }
}
