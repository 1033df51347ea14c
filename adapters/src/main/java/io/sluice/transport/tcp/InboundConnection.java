package io.sluice.transport.tcp;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Formats;
import io.sluice.error.Failures;
import io.sluice.memory.MemoryClaim;
import io.sluice.transport.DroppedReply;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The called end of a connection. Everything here runs on the connection's event loop, but a small reply leaves from the thread that made it. */
final class InboundConnection extends SimpleChannelInboundHandler<FrameReader.Received> {
    private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);
    private static final long KEEP_ALIVE_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    /** Well above the time after which a caller closes an idle connection, so that this never races with a call. */
    private static final int ABANDONED_AFTER_SECONDS = 300;

    private final Wiring wiring;
    private final String localNode;
    private final Channel channel;
    private final Outbox outbox;
    private final Handlers handlers;
    private final Map<Integer, CompletableFuture<byte[]>> running = new ConcurrentHashMap<>();
    private @Nullable String caller;
    private boolean framed;
    private long readAtNanos = System.nanoTime();
    private volatile long sentAtNanos = System.nanoTime();

    InboundConnection(Wiring wiring, Channel channel, Handlers handlers) {
        this.wiring = wiring;
        this.localNode = wiring.localNode();
        this.channel = channel;
        this.outbox = new Outbox(channel, wiring);
        this.handlers = handlers;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addFirst(new ReadTimeoutHandler(ABANDONED_AFTER_SECONDS));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FrameReader.Received received) {
        framed = true;
        try (MemoryClaim memory = received.memory()) {
            if (received.skippedBytes() > 0 && caller != null)
                send(Frame.failure(received.frame().call(), memory.refusal()));
            else take(received.frame(), memory);
        }
    }

    private void take(Frame frame, MemoryClaim memory) {
        if (caller == null) {
            greet(frame);
        } else if (frame.type() == Frame.Type.REQUEST) {
            CompletableFuture<?> answered = run(caller, frame.call(), frame.label(), frame.body(), memory);
            if (memory.bytes() > 0) memory.holdUntil(answered);
        } else if (frame.type() == Frame.Type.CANCEL) {
            CompletableFuture<byte[]> work = running.remove(frame.call());
            if (work != null) work.cancel(false);
        } else if (frame.type() == Frame.Type.KEEP_ALIVE) {
            send(frame);
        }
    }

    /**
     * Bytes that keep coming earn a keep-alive, since the caller's request for one may wait behind a slow upload. A lone request does
     * not: its reply is usually quick, and a caller that waits long asks.
     */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        long now = System.nanoTime();
        boolean uploading = !framed || now - readAtNanos < KEEP_ALIVE_EVERY_NANOS;
        if (caller != null && uploading && now - sentAtNanos >= KEEP_ALIVE_EVERY_NANOS)
            send(Frame.of(Frame.Type.KEEP_ALIVE, 0));
        framed = false;
        readAtNanos = now;
    }

    /** A caller that does not read its replies gets no more work done. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        channel.config().setAutoRead(channel.isWritable());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        List<CompletableFuture<byte[]>> abandoned = List.copyOf(running.values());
        running.clear();
        abandoned.forEach(work -> work.cancel(false));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing the connection from {}", channel.remoteAddress(), cause);
        context.close();
    }

    private void send(Frame frame) {
        sentAtNanos = System.nanoTime();
        if (!outbox.trySend(frame))
            outbox.send(Frame.failure(frame.call(), DroppedReply.on(localNode, frame.sizeBytes())));
    }

    private void greet(Frame hello) {
        if (hello.type() != Frame.Type.HELLO) throw new CorruptDataException("a connection must start with a greeting");
        Decoder in = new Decoder(hello.body());
        int version = in.count();
        if (version < Formats.OLDEST_WRITTEN || version > Formats.CURRENT) {
            refuse("it speaks protocol versions " + Formats.OLDEST_WRITTEN + " to " + Formats.CURRENT + ", not "
                    + version);
            return;
        }
        String from = in.string();
        if (!in.string().equals(localNode)) {
            refuse("the node there is [" + localNode + "]");
            return;
        }
        var _ = wiring.vetting()
                .answer(in.bytes())
                .whenComplete((answer, failure) -> EventLoops.run(channel.eventLoop(), () -> {
                    if (failure != null) {
                        refuse(Handlers.explain("greeting", failure).reason());
                        return;
                    }
                    outbox.send(new Frame(Frame.Type.REPLY, 0, "", answer.reply()));
                    if (!answer.admits() || caller != null) return;
                    caller = from;
                    outbox.onGreeted();
                }));
    }

    private void refuse(String reason) {
        outbox.send(Frame.failure(0, new UnreachableException(reason, false)));
        EventLoops.runLater(channel.eventLoop(), channel::close);
    }

    private CompletableFuture<?> run(String from, int call, String action, byte[] request, MemoryClaim memory) {
        CompletableFuture<byte[]> work = handlers.run(action, from, request);
        running.put(call, work);
        return work.whenComplete((reply, failure) -> {
            if (failure == null && reply.length < Wiring.UNCOUNTED_BYTES) {
                if (running.remove(call) != null) send(answer(call, action, reply, null));
                return;
            }
            // A write's work may share its claim with other requests.
            Throwable told = failure != null && wiring.lane() == Transport.Lane.SEARCH
                    ? memory.asOwn(Failures.unwrap(failure))
                    : failure;
            // The reply exists already, and may wait for a busy loop.
            MemoryClaim waiting = wiring.memory().open();
            if (failure == null) waiting.force(reply.length);
            EventLoops.run(channel.eventLoop(), () -> {
                waiting.close();
                if (running.remove(call) != null) send(answer(call, action, reply, told));
            });
        });
    }

    private static Frame answer(int call, String action, byte[] reply, @Nullable Throwable failure) {
        if (failure != null) return Frame.failure(call, Handlers.explain(action, failure));
        if (reply.length > Frame.MAX_BODY_BYTES) return Frame.failure(call, Frame.tooLarge("reply to", action, reply));
        return new Frame(Frame.Type.REPLY, call, "", reply);
    }
}
