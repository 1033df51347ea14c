package io.sluice.teststore;

import static io.sluice.blob.BlobStoreContract.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.s3.TestSettings;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The parts of S3 that other clients use, and requests that no SDK would send. */
class StoreProtocolTest {
    private static TestStore store;
    private static S3Client sdk;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        store = new TestStore(TestStore.localSettings(directory));
        sdk = S3Client.builder()
                .endpointOverride(store.urls().getFirst())
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(TestSettings.unsecured(store.urls(), "").credentials())
                .build();
    }

    @AfterAll
    static void stop() throws IOException {
        sdk.close();
        store.close();
    }

    @Test
    void takesTheSdksDefaultChunkedUploadAndKeepsItsMetadata() {
        byte[] bytes = randomBytes(400_000, 1);
        sdk.putObject(
                put -> put.bucket("chunked").key("a").metadata(Map.of("colour", "blue")), RequestBody.fromBytes(bytes));
        assertThat(sdk.getObjectAsBytes(get -> get.bucket("chunked").key("a")).asByteArray())
                .isEqualTo(bytes);
        var head = sdk.headObject(request -> request.bucket("chunked").key("a"));
        assertThat(head.metadata()).containsEntry("colour", "blue");
        assertThat(head.contentLength()).isEqualTo(bytes.length);
        sdk.deleteObject(delete -> delete.bucket("chunked").key("a"));
        assertThat(store.send("HEAD", "/chunked/a", "").statusCode()).isEqualTo(404);
    }

    @Test
    void partsReturnTheirCrc32AndCompleteChecksThem() {
        String id = sdk.createMultipartUpload(start -> start.bucket("parts").key("a"))
                .uploadId();
        List<CompletedPart> parts = new ArrayList<>();
        for (int number : List.of(1, 2)) {
            byte[] bytes = randomBytes(1000, number);
            CRC32 crc = new CRC32();
            crc.update(bytes);
            var reply = sdk.uploadPart(
                    part -> part.bucket("parts")
                            .key("a")
                            .uploadId(id)
                            .partNumber(number)
                            .checksumAlgorithm(ChecksumAlgorithm.CRC32),
                    RequestBody.fromBytes(bytes));
            assertThat(ByteBuffer.wrap(Base64.getDecoder().decode(reply.checksumCRC32()))
                            .getInt())
                    .isEqualTo((int) crc.getValue());
            parts.add(CompletedPart.builder()
                    .partNumber(number)
                    .eTag(reply.eTag())
                    .build());
        }
        Map.of(
                        "5 MiB",
                        parts,
                        "ascending",
                        parts.reversed(),
                        "ETag",
                        List.of(parts.getFirst().copy(part -> part.eTag("wrong"))))
                .forEach((cause, listed) -> assertThatThrownBy(
                                () -> sdk.completeMultipartUpload(complete -> complete.bucket("parts")
                                        .key("a")
                                        .uploadId(id)
                                        .multipartUpload(all -> all.parts(listed))))
                        .hasMessageContaining(cause));
    }

    @Test
    void pagesThroughFoldersInUtf8Order() {
        for (String key : List.of("p/a", "p/b/1", "p/b/2", "p/c/1", "p/😀", "p/\uFF21", "q")) {
            sdk.putObject(put -> put.bucket("folders").key(key), RequestBody.empty());
        }
        var pages = sdk.listObjectsV2Paginator(
                list -> list.bucket("folders").prefix("p/").delimiter("/").maxKeys(2));
        assertThat(pages.contents()).extracting(S3Object::key).containsExactly("p/a", "p/\uFF21", "p/😀");
        assertThat(pages.commonPrefixes()).extracting(CommonPrefix::prefix).containsExactly("p/b/", "p/c/");
    }

    @Test
    void pagesThroughUploads() {
        List<String> ids = Stream.of("a", "a", "b")
                .map(key -> sdk.createMultipartUpload(
                                start -> start.bucket("open").key(key))
                        .uploadId())
                .toList();
        assertThat(sdk.listMultipartUploadsPaginator(list -> list.bucket("open").maxUploads(1))
                        .uploads())
                .extracting(upload -> upload.uploadId())
                .containsExactlyInAnyOrderElementsOf(ids);
    }

    @Test
    void servesOpenAndSuffixRanges() {
        store.send("PUT", "/ranges/a", "0123456789");
        Map.of("bytes=7-", "789", "bytes=-2", "89", "bytes=8-99", "89", "bytes=5-2", "0123456789")
                .forEach((range, expected) -> assertThat(store.send("GET", "/ranges/a", "", "Range", range)
                                .body())
                        .isEqualTo(expected));
    }

    @Test
    void refusesBadRequestsByNameAndStoresNothing() {
        String[] chunked = {
            "x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "x-amz-decoded-content-length", "1"
        };
        assertThat(store.send("PUT", "/bad/a", "1\r\nx\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", chunked)
                        .body())
                .contains("BadDigest");
        assertThat(store.send("PUT", "/bad/a", "2\r\nxy\r\n0\r\n\r\n", chunked).body())
                .contains("IncompleteBody");
        assertThat(store.send("PUT", "/bad/a", "-1\r\n", chunked).body()).contains("IncompleteBody");
        assertThat(store.send("PUT", "/bad/a", "x", "Content-MD5", "AAAA").body())
                .contains("BadDigest");
        assertThat(store.send("PUT", "/bad/a", "x", "x-amz-content-sha256", "0".repeat(64))
                        .body())
                .contains("BadDigest");
        assertThat(store.send("PUT", "/bad/a?tagging", "x").body()).contains("NotImplemented", "tagging");
        assertThat(store.send("PUT", "/bad/a", "", "x-amz-copy-source", "bad/b").body())
                .contains("NotImplemented");
        assertThat(store.send("PUT", "/bad/%FF", "x").body()).contains("InvalidURI");
        assertThat(store.send("PUT", "/bad/" + "k".repeat(1025), "x").body()).contains("KeyTooLong");
        assertThat(store.send("PUT", "/%2E%2E/a", "x").body()).contains("InvalidBucketName");
        assertThat(store.send("POST", "/bad/a?uploadId=1", "<!DOCTYPE a []><a/>")
                        .body())
                .contains("MalformedXML");
        assertThat(store.send("POST", "/bad?delete", "<Delete/>").body()).contains("Content-MD5");
        assertThat(sdk.listObjectsV2(list -> list.bucket("bad")).contents()).isEmpty();
    }

    @Test
    void uploadCutShortStoresNothing() throws IOException {
        try (Socket socket = new Socket(
                store.urls().getFirst().getHost(), store.urls().getFirst().getPort())) {
            socket.getOutputStream()
                    .write("PUT /cut/a HTTP/1.1\r\nHost: store\r\nContent-Length: 10\r\n\r\n12345"
                            .getBytes(StandardCharsets.UTF_8));
            socket.shutdownOutput();
            assertThat(socket.getInputStream().readAllBytes()).isEmpty();
        }
        assertThat(store.send("GET", "/cut/a", "").statusCode()).isEqualTo(404);
    }
}
