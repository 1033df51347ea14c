package io.sluice.teststore.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sluice.binary.BulkInputStream;
import io.sluice.http.VertxInternals;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One HTTP request and its reply, with blocking calls. Made on the event loop, then used by one other thread. */
public final class S3Exchange {
    /** How many network reads may wait for the request's thread. */
    private static final int WINDOW = 32;

    private sealed interface Event {}

    private record Chunk(Buffer bytes) implements Event {}

    private enum End implements Event {
        COMPLETE,
        CUT
    }

    private final HttpServerRequest request;
    private final Context eventLoop = Vertx.currentContext();
    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    private final CompletableFuture<Boolean> connectionClosed = new CompletableFuture<>();
    private volatile boolean discarding;
    private LongConsumer onBytesSent = _ -> {};

    public S3Exchange(HttpServerRequest request) {
        this.request = request;
        request.pause();
        request.handler(bytes -> {
            if (!discarding) events.add(new Chunk(bytes));
        });
        request.endHandler(_ -> events.add(End.COMPLETE));
        request.exceptionHandler(_ -> events.add(End.CUT));
        request.response().closeHandler(_ -> {
            events.add(End.CUT);
            connectionClosed.complete(true);
        });
        request.fetch(WINDOW);
    }

    public String method() {
        return request.method().name();
    }

    public String uri() {
        return request.uri();
    }

    public MultiMap headers() {
        return request.headers();
    }

    public @Nullable String header(String name) {
        return request.getHeader(name);
    }

    /** What the client says that it sends, framing included; 0 if it does not say. */
    public long contentLength() {
        String length = header("Content-Length");
        return length == null ? 0 : Long.parseLong(length);
    }

    public CompletableFuture<?> connectionClosed() {
        return connectionClosed;
    }

    public void countBytesSent(LongConsumer counter) {
        onBytesSent = counter;
    }

    /** The request's body. Call this once. */
    public InputStream body() {
        return new BodyStream();
    }

    /** Sends the first {@code limit} bytes of the reply's body, and hangs up if that is not all of it. */
    public void send(S3Reply reply, long limit, TransferPacer pacer) throws IOException {
        discarding = true;
        eventLoop.runOnContext(_ -> request.resume());
        HttpServerResponse response = request.response().setStatusCode(reply.status());
        response.headers().addAll(reply.headers()).set("Content-Length", Long.toString(reply.length()));
        if (reply.length() == 0 || method().equals("HEAD")) {
            response.end();
            return;
        }
        for (long sent = 0; sent < limit; ) {
            int size = (int) Math.min(limit - sent, pacer.chunkBytes());
            ByteBuf chunk = ByteBufAllocator.DEFAULT.directBuffer(size);
            try {
                ByteBuffer space = chunk.nioBuffer(0, size);
                while (space.hasRemaining()) {
                    if (reply.body().read(space) < 0) throw new EOFException("a data file is shorter than its record");
                }
                pacer.pass(size);
                sent += size;
                onBytesSent.accept(size);
                Buffer bytes = VertxInternals.wrap(chunk.writerIndex(size));
                await(sent == reply.length() ? response.end(bytes) : response.write(bytes));
            } finally {
                chunk.release();
            }
        }
        if (limit < reply.length()) hangUp();
    }

    public void send(S3Reply reply) throws IOException {
        send(reply, reply.length(), TransferPacer.unlimited());
    }

    public void hangUp() {
        request.connection().close();
    }

    private static void await(Future<Void> write) throws ClientGoneException {
        try {
            write.toCompletionStage().toCompletableFuture().get();
        } catch (ExecutionException | InterruptedException e) {
            throw new ClientGoneException();
        }
    }

    /** The connection closed in the middle of a request or reply. */
    public static final class ClientGoneException extends IOException {}

    private final class BodyStream extends BulkInputStream {
        private Event current = new Chunk(Buffer.buffer());
        private int position;
        private int taken;

        @Override
        protected int readSome(byte[] into, int offset, int length) throws IOException {
            while (current instanceof Chunk(Buffer bytes)) {
                int count = Math.min(length, bytes.length() - position);
                if (count > 0) {
                    bytes.getBytes(position, position + count, into, offset);
                    position += count;
                    return count;
                }
                advance();
            }
            if (current == End.CUT) throw new ClientGoneException();
            return -1;
        }

        private void advance() {
            try {
                current = events.take();
            } catch (InterruptedException e) {
                current = End.CUT;
            }
            position = 0;
            if (++taken % (WINDOW / 2) == 0) eventLoop.runOnContext(_ -> request.fetch(WINDOW / 2));
        }
    }
}
