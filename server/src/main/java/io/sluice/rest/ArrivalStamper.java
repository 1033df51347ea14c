package io.sluice.rest;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.AttributeKey;
import io.sluice.http.Sockets;
import io.sluice.http.VertxInternals;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.runtime.StoreClock;
import io.sluice.write.route.RequestAge;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Dates one connection's requests as they are read. Their handlers may run much later, behind the answers to earlier ones or a check of
 * a password. Its state belongs to the connection's event loop.
 */
final class ArrivalStamper extends ChannelDuplexHandler {
    private static final AttributeKey<ArrivalStamper> KEY = AttributeKey.valueOf(ArrivalStamper.class.getName());

    /** A socket takes this much while nobody reads it. */
    private static final long SOCKET_BYTES = 40 << 10;

    private final Channel channel;
    private final LoopStalls loopStalls;
    private final StoreClock storeClock = Clock.SYSTEM.wallReadings().store();

    /** By their headers, which are all that Vert.x shows of Netty's requests. */
    private final IdentityHashMap<Object, Request> waiting = new IdentityHashMap<>(1);

    private @Nullable Request latest;

    /** Since when the socket has been left unread, because too many requests wait for their turn. */
    private @Nullable Moment ignoredSince;

    /** When the client connected, until the loop has first looked at its socket. It may have waited long to be accepted. */
    private @Nullable Moment unpolledSince;

    private int unanswered;
    /** When the last answer began to leave, or else when the client connected. */
    private Moment clientsTurn;

    /** The machine's {@link StoreClock#frozenMillis} at that moment. */
    private long frozenBeforeTurn = storeClock.frozenMillis();

    private ArrivalStamper(Channel channel, LoopStalls loopStalls) {
        this.channel = channel;
        this.loopStalls = loopStalls;
        long told = Sockets.sinceSentMillis(channel);
        long connected = told >= 0 ? told + Sockets.COARSEST_TICK_MILLIS : loopStalls.behindMillis();
        Moment now = Moment.now(Clock.SYSTEM);
        this.clientsTurn = new Moment(now.clock(), now.millis() - connected, now.wallMillis() - connected);
        this.unpolledSince = clientsTurn;
    }

    static void addTo(HttpConnection connection, LoopStalls loopStalls) {
        ChannelHandlerContext vertx = VertxInternals.handlerOf(connection);
        ArrivalStamper arrivalStamper = new ArrivalStamper(vertx.channel(), loopStalls);
        vertx.channel().attr(KEY).set(arrivalStamper);
        if (!vertx.isRemoved()) vertx.pipeline().addBefore(vertx.name(), null, arrivalStamper);
    }

    /** Call it once for each request. */
    static ArrivalTrace takeTrailOf(HttpServerRequest request) {
        ArrivalStamper arrivalStamper = VertxInternals.handlerOf(request.connection())
                .channel()
                .attr(KEY)
                .get();
        return Objects.requireNonNull(arrivalStamper.waiting.remove(request.headers()));
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // The loop reads its sockets between a task and the timers that it sets.
        EventLoop loop = channel.eventLoop();
        Executor afterPoll = task -> {
            var _ = loop.schedule(task, 1, TimeUnit.NANOSECONDS);
        };
        loopStalls.onConnected(afterPoll);
        afterPoll.execute(() -> unpolledSince = null);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        loopStalls.onDisconnected();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest head) {
            latest = new Request(HttpUtil.is100ContinueExpected(head));
            if (unanswered++ > 0) latest.sharesSocket = true;
            waiting.put(head.headers(), latest);
        }
        if (latest != null && message instanceof HttpContent part) latest.onRead(part);
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (message instanceof HttpResponse answer && answer.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            unanswered--;
            clientsTurn = Moment.now(Clock.SYSTEM);
            frozenBeforeTurn = storeClock.frozenMillis();
        }
        var _ = context.write(message, promise);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
        if (channel.config().isAutoRead()) ignoredSince = null;
        else if (ignoredSince == null) ignoredSince = Moment.now(Clock.SYSTEM);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        boolean more = event.equals(VertxInternals.MORE_AFTER_REQUEST);
        if (latest != null && (more || (event instanceof SslCloseCompletionEvent close && close.isSuccess())))
            latest.sharesSocket = true;
        if (!more) context.fireUserEventTriggered(event);
    }

    /** The freezes that the request whose headers have just been read cannot have waited through. */
    private long frozenBeforeNext() {
        // In this order, a freeze that is learned of meanwhile counts.
        long all = storeClock.frozenMillis();
        return storeClock.hasJustThawed() ? frozenBeforeTurn : all;
    }

    /** Of the request whose headers have just been read. */
    private long unseenMillisOfNext() {
        long unseen = loopStalls.unseenMillis();
        if (unpolledSince != null) return Math.max(unseen, unpolledSince.ageMillis());
        if (unanswered == 0 || latest == null || latest.sinceWholeMillis() > unseen) return unseen;
        // It lay right behind the last one, and may have come with it.
        return Math.max(unseen, latest.unseenMillis + latest.sinceRead().mostMillis());
    }

    private final class Request implements ArrivalTrace {
        private final long readNanos = System.nanoTime();
        private final Moment read = Moment.now(Clock.SYSTEM);
        private final LongSupplier stoodMillis = loopStalls.onRequest();
        private final long unreadMillis =
                Math.max(loopStalls.behindMillis(), ignoredSince == null ? 0 : ignoredSince.ageMillis());
        private final long unseenMillis = unseenMillisOfNext();
        private final long sendableMillis = clientsTurn.ageMillis();
        private final long frozenBefore = frozenBeforeNext();
        private final boolean awaitedContinue;
        private long bodyBytes;
        private @Nullable Moment whole;
        private volatile boolean sharesSocket;

        Request(boolean awaitedContinue) {
            this.awaitedContinue = awaitedContinue;
        }

        void onRead(HttpContent part) {
            bodyBytes += part.content().readableBytes();
            if (part instanceof LastHttpContent) whole = Moment.now(Clock.SYSTEM);
        }

        @Override
        public RequestAge sinceRead() {
            long least = Duration.ofNanos(System.nanoTime() - readNanos).toMillis();
            return new RequestAge(least, Math.max(least + 1, read.ageMillis()));
        }

        @Override
        public long sinceWholeMillis() {
            return whole == null ? 0 : whole.ageMillis();
        }

        @Override
        public long stoodMillis() {
            return stoodMillis.getAsLong();
        }

        @Override
        public long frozenMillis() {
            return storeClock.frozenMillis() - frozenBefore;
        }

        @Override
        public long unreadMillis() {
            return unreadMillis;
        }

        @Override
        public long silentMillis() {
            return Sockets.silentMillis(channel);
        }

        @Override
        public boolean mayHaveBeenHeldBack() {
            return awaitedContinue || bodyBytes > SOCKET_BYTES;
        }

        @Override
        public long unseenMillis() {
            return unseenMillis;
        }

        @Override
        public long sendableMillis() {
            return sendableMillis;
        }

        @Override
        public boolean sharesSocket() {
            return sharesSocket;
        }

        @Override
        public boolean isClosing() {
            return Sockets.isClosing(channel);
        }
    }
}
