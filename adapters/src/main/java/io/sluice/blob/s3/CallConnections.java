package io.sluice.blob.s3;

import io.sluice.runtime.Clock;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/** A connection pool whose requests the current {@link Call} can abort. */
record CallConnections(SdkHttpClient pool, ReplyDates dates) implements SdkHttpClient {
    private static final int MAX_ERROR_BYTES = 64 << 10;

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        ExecutableHttpRequest prepared = pool.prepareRequest(request);
        Call call = Call.current();
        call.abortWith(prepared);
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                long sentMillis = Clock.SYSTEM.millis();
                HttpExecuteResponse reply = prepared.call();
                call.onReply();
                dates.onReply(reply.httpResponse(), Clock.SYSTEM.millis() - sentMillis);
                int status = reply.httpResponse().statusCode();
                if (status != 412) return status >= 400 && status < 500 ? whole(reply) : reply;
                // MinIO closes the connection after a failed condition without saying so. Back in the pool, it would
                // fail the next request, which is the one that reads the object back.
                prepared.abort();
                return HttpExecuteResponse.builder()
                        .response(reply.httpResponse())
                        .build();
            }

            @Override
            public void abort() {
                prepared.abort();
            }
        };
    }

    /** The SDK passes over a cut in an error's body, and a missing key would then look like a refusal. */
    private static HttpExecuteResponse whole(HttpExecuteResponse reply) throws IOException {
        if (reply.responseBody().isEmpty()) return reply;
        try (InputStream body = reply.responseBody().get()) {
            return HttpExecuteResponse.builder()
                    .response(reply.httpResponse())
                    .responseBody(
                            AbortableInputStream.create(new ByteArrayInputStream(body.readNBytes(MAX_ERROR_BYTES))))
                    .build();
        }
    }

    @Override
    public void close() {
        pool.close();
    }
}
