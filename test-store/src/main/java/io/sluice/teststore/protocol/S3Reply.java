package io.sluice.teststore.protocol;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.util.Map;

/** A reply that is ready to send. Whoever takes it closes it. */
public record S3Reply(int status, Map<String, String> headers, long length, ReadableByteChannel body)
        implements Closeable {
    public static S3Reply empty(int status, Map<String, String> headers) {
        return of(status, headers, new byte[0]);
    }

    public static S3Reply of(int status, Map<String, String> headers, byte[] body) {
        return new S3Reply(status, headers, body.length, Channels.newChannel(new ByteArrayInputStream(body)));
    }

    public static S3Reply xml(int status, Xml document) {
        return of(status, Map.of("Content-Type", "application/xml"), document.toBytes());
    }

    public static S3Reply of(S3Error error) {
        return xml(error.status(), error.toXml());
    }

    @Override
    public void close() throws IOException {
        body.close();
    }
}
