package io.sluice.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.http.Vertxes;
import io.sluice.runtime.Clock;
import io.sluice.runtime.WallReadings;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.SdkGlobalTime;

/** The store's clock is two hours ahead. */
final class SkewedClockTest {
    private static final DateTimeFormatter SIGNED = DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX");

    private final ZonedDateTime storeTime = ZonedDateTime.now(ZoneOffset.UTC).plusHours(2);
    private final Vertx vertx = Vertxes.start(new VertxOptions().setEventLoopPoolSize(1));
    private final List<String> bodies = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        vertx.close().await();
        // The SDK gives what one client learned to each later one.
        SdkGlobalTime.setGlobalTimeOffset(0);
    }

    @Test
    void aRequestIsSignedAgainByTheStoresTime() {
        try (S3BlobStore store = storeThat(request -> {
            ZonedDateTime signed = ZonedDateTime.parse(request.getHeader("x-amz-date"), SIGNED);
            if (Duration.between(signed, storeTime).abs().toMinutes() > 15) fail(request, 403, "RequestTimeTooSkewed");
            else request.response().putHeader("ETag", "\"stored\"").end();
        })) {
            assertThat(put(store)).isEqualTo("\"stored\"");
            put(store);
        }
        assertThat(bodies).containsExactly("a", "a", "a");
    }

    @ParameterizedTest
    @CsvSource({
        "403, RequestTimeTooSkewed, REFUSED, 2",
        "400, ExpiredToken, REFUSED, 1",
        "500, InternalError, UNKNOWN, 1",
        "503, SlowDown, THROTTLED, 1"
    })
    void nothingElseIsSentTwiceAndNothingThrice(int status, String code, Kind kind, int requests) {
        try (S3BlobStore store = storeThat(request -> fail(request, status, code))) {
            assertThatThrownBy(() -> put(store))
                    .cause()
                    .isInstanceOfSatisfying(
                            BlobException.class, e -> assertThat(e.kind()).isEqualTo(kind));
        }
        assertThat(bodies).hasSize(requests);
    }

    @Test
    void theDateOfAReplyIsTheStoresTime() {
        WallReadings readings = new WallReadings(Clock.SYSTEM);
        try (S3BlobStore store =
                storeThat(request -> fail(request, 404, "NoSuchKey")).tellingTime(readings.store())) {
            assertThatThrownBy(() -> store.get("key").join()).hasCauseInstanceOf(BlobException.class);
        }
        assertThat(readings.latestNow() - storeTime.toEpochSecond() * 1_000)
                .isBetween(0L, Duration.ofMinutes(30).toMillis());
    }

    @Test
    void aWriteWhoseReplyIsLostIsNotSentAgain() {
        try (S3BlobStore store = storeThat(request -> request.connection().close())) {
            assertThatThrownBy(() -> put(store)).hasCauseInstanceOf(BlobException.class);
        }
        assertThat(bodies).hasSize(1);
    }

    private static String put(S3BlobStore store) {
        return store.put("key", BlobStore.Body.of(new byte[] {'a'}), BlobStore.Condition.ABSENT)
                .join();
    }

    private void fail(HttpServerRequest request, int status, String code) {
        request.response()
                .setStatusCode(status)
                .putHeader("Date", DateTimeFormatter.RFC_1123_DATE_TIME.format(storeTime))
                .end("<Error><Code>" + code + "</Code></Error>");
    }

    private S3BlobStore storeThat(Consumer<HttpServerRequest> answers) {
        int port = vertx.createHttpServer()
                .requestHandler(request -> request.bodyHandler(body -> {
                    bodies.add(body.toString());
                    answers.accept(request);
                }))
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        return new S3BlobStore(TestSettings.unsecured(List.of(URI.create("http://127.0.0.1:" + port)), "test"));
    }
}
