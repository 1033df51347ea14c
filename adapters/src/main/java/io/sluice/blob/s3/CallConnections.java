package io.sluice.blob.s3;

import java.io.IOException;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/** A connection pool whose requests the current {@link Call} can abort. */
record CallConnections(SdkHttpClient pool) implements SdkHttpClient {
    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        ExecutableHttpRequest prepared = pool.prepareRequest(request);
        Call.current().abortWith(prepared);
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                HttpExecuteResponse reply = prepared.call();
                if (reply.httpResponse().statusCode() != 412) return reply;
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

    @Override
    public void close() {
        pool.close();
    }
}
