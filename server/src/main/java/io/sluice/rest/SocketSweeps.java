package io.sluice.rest;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AttributeKey;
import io.sluice.http.VertxInternals;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.vertx.core.http.HttpConnection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Has the network threads look at their sockets when writes have become searchable. A request that they read later cannot have been
 * waiting since before those writes, which a deletion that the kernel cannot date could not know otherwise. Thread-safe.
 */
final class SocketSweeps {
    private static final AttributeKey<Long> SINCE_SWEPT = AttributeKey.valueOf(SocketSweeps.class.getName());

    private final List<Loop> loops = new CopyOnWriteArrayList<>();

    /** @param afterNextPoll runs a task once the thread has read every socket that had something when it was given the task */
    Loop add(Executor afterNextPoll) {
        Loop loop = new Loop(afterNextPoll);
        loops.add(loop);
        return loop;
    }

    /** How long before its headers were read the connection's latest request can have come, unless it was pipelined. */
    static long longestWaitMillis(HttpConnection connection) {
        return Objects.requireNonNullElse(
                VertxInternals.handlerOf(connection).channel().attr(SINCE_SWEPT).get(), Long.MAX_VALUE);
    }

    /** It does not complete while one of the threads stands still. */
    CompletableFuture<Void> sweep() {
        return CompletableFuture.allOf(loops.stream()
                .filter(loop -> loop.connections.get() > 0)
                .map(Loop::sweep)
                .toArray(CompletableFuture[]::new));
    }

    /** One network thread. */
    static final class Loop {
        private record Sweep(Moment asked, CompletableFuture<Void> done) {}

        private final Executor afterNextPoll;
        private final AtomicInteger connections = new AtomicInteger();
        private @Nullable Sweep latest;
        private volatile @Nullable Moment swept;

        private Loop(Executor afterNextPoll) {
            this.afterNextPoll = afterNextPoll;
        }

        /** For a connection of this thread that has just been opened. */
        void watch(HttpConnection connection) {
            ChannelHandlerContext vertx = VertxInternals.handlerOf(connection);
            if (!vertx.isRemoved()) vertx.pipeline().addBefore(vertx.name(), null, new Watch());
        }

        private final class Watch extends ChannelInboundHandlerAdapter {
            private final long addedMillis = Clock.SYSTEM.millis();

            @Override
            public void handlerAdded(ChannelHandlerContext context) {
                connections.incrementAndGet();
            }

            @Override
            public void handlerRemoved(ChannelHandlerContext context) {
                connections.decrementAndGet();
            }

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                Moment last = swept;
                if (message instanceof HttpRequest && last != null && last.millis() > addedMillis)
                    context.channel().attr(SINCE_SWEPT).set(last.ageMillis() + 1);
                context.fireChannelRead(message);
            }
        }

        /** What lay in its sockets at that moment has been read. */
        @Nullable
        Moment swept() {
            return swept;
        }

        /** One refresh may answer thousands of writes, so those of one millisecond share a sweep. */
        synchronized CompletableFuture<Void> sweep() {
            Moment now = Moment.now(Clock.SYSTEM);
            if (latest != null && latest.asked().millis() == now.millis()) return latest.done();
            Sweep next = new Sweep(now, new CompletableFuture<>());
            latest = next;
            afterNextPoll.execute(() -> {
                swept = now;
                next.done().complete(null);
            });
            return next.done();
        }
    }
}
