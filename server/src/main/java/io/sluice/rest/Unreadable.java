package io.sluice.rest;

import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.sluice.error.SluiceException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;

/** Answers a request whose line or headers could not be read, in the shape of every other error. */
final class Unreadable {
    private Unreadable() {}

    /** Nothing says where the next request would start, so the connection ends. */
    static void refuse(HttpServerRequest request) {
        RestResponse answer =
                Presentation.PLAIN.render(errorFor(request.decoderResult().cause()));
        request.response()
                .setStatusCode(answer.status())
                .putHeader(HttpHeaders.CONTENT_TYPE, answer.contentType())
                .putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE)
                .end(Buffer.buffer(answer.body()));
        request.connection().close();
    }

    static SluiceException errorFor(Throwable cause) {
        String reason = String.valueOf(cause.getMessage());
        return switch (cause) {
            case TooLongHttpLineException _ -> new SluiceException(414, "too_long_http_line_exception", reason);
            case TooLongHttpHeaderException _ -> new SluiceException(431, "too_long_http_header_exception", reason);
            // After a colon the decoder quotes what it could not read, which may be a password.
            default ->
                SluiceException.illegalArgument(
                        "the request is not valid HTTP: " + reason.replaceFirst("(?s)(, such as )?: .*", ""));
        };
    }
}
