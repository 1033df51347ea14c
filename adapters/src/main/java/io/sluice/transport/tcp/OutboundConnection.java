package io.sluice.transport.tcp;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.error.Failures;
import io.sluice.memory.MemoryClaim;
import io.sluice.transport.DroppedReply;
import io.sluice.transport.HostAndPort;
import io.sluice.transport.UnreachableException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calling end of a connection. Everything here runs on its link's event loop, unless it says otherwise. */
final class OutboundConnection extends SimpleChannelInboundHandler<FrameReader.Received> {
    private final Link link;
    private final Wiring wiring;
    private final String node;
    private final String address;
    private final Channel channel;
    private final Outbox outbox;

    // The lock guards these three.
    private final Map<Integer, CompletableFuture<byte[]>> awaited = new HashMap<>();
    private int lastCall;
    private boolean watched;

    private CompletableFuture<byte[]> greeting = new CompletableFuture<>();
    private int silentTicks;
    private boolean connected;
    private boolean ready;
    private volatile boolean unanswered;
    private boolean closed;

    OutboundConnection(Link link, Wiring wiring, EventLoop loop, String node, String address) {
        this.link = link;
        this.wiring = wiring;
        this.node = node;
        this.address = address;
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .resolver(PeerNames.OF_THIS_PROCESS)
                .channelFactory(wiring.sockets())
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(HostAndPort.parse(address).unresolved(), sourceAddress(wiring));
        this.channel = connecting.channel();
        this.outbox = new Outbox(channel, wiring);
        // In a later turn of the loop, so that even an immediate failure finds the link holding this connection.
        connecting.addListener(_ -> loop.execute(() -> {
            if (connecting.isSuccess()) greet();
            else close(String.valueOf(connecting.cause().getMessage()), false);
        }));
    }

    String address() {
        return address;
    }

    boolean isConnected() {
        return connected;
    }

    boolean isReady() {
        return ready;
    }

    boolean isFull() {
        return outbox.isFull();
    }

    synchronized boolean isIdle() {
        return awaited.isEmpty();
    }

    /** Whether it has been silent since the last request, even if that call has since given up. */
    boolean isInDoubt() {
        return unanswered;
    }

    /** Counts one more tick without a sign of life, asks for one, and returns the count. */
    int tick() {
        if (++silentTicks > 1 && ready) outbox.send(Frame.of(Frame.Type.KEEP_ALIVE, 0));
        return silentTicks;
    }

    /** While its link ticks for it, other threads may send on it. */
    synchronized void setWatched(boolean watched) {
        this.watched = watched;
    }

    synchronized boolean isWatched() {
        return watched;
    }

    /** Any thread may call this. It says false, and sends nothing, if the call must go through the link's loop. */
    boolean sendIfWatched(String action, byte[] request, CompletableFuture<byte[]> reply) {
        int call;
        synchronized (this) {
            if (!watched || isFull()) return false;
            call = await(reply);
        }
        send(call, action, request, reply);
        return true;
    }

    void send(String action, byte[] request, CompletableFuture<byte[]> reply) {
        send(await(reply), action, request, reply);
    }

    private void send(int call, String action, byte[] request, CompletableFuture<byte[]> reply) {
        // Beforehand, since the reply may be read before this thread goes on. If nothing is sent, a keep-alive clears
        // it.
        unanswered = true;
        if (!outbox.trySend(new Frame(Frame.Type.REQUEST, call, action, request))) {
            var _ = takeCall(call);
            reply.completeExceptionally(wiring.memory().open().refusal());
            return;
        }
        reply.whenComplete((_, failure) -> {
            if (failure != null && takeCall(call) != null) outbox.send(Frame.of(Frame.Type.CANCEL, call));
        });
    }

    void close(String reason, boolean timedOut) {
        if (closed) return;
        closed = true;
        ready = false;
        channel.close();
        var failure = new UnreachableException("no answer from [" + node + "] at " + address + ": " + reason, timedOut);
        List<CompletableFuture<byte[]>> lost = takeAll();
        greeting.completeExceptionally(failure);
        link.onClosed(this, failure);
        lost.forEach(reply -> reply.completeExceptionally(failure.afterSending()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FrameReader.Received received) {
        try (MemoryClaim _ = received.memory()) {
            take(
                    received.skippedBytes() == 0
                            ? received.frame()
                            : Frame.failure(
                                    received.frame().call(),
                                    DroppedReply.on(wiring.localNode(), received.skippedBytes())));
        }
    }

    private void take(Frame frame) {
        if (closed || frame.type() == Frame.Type.KEEP_ALIVE) return;
        if (ready) {
            complete(frame);
        } else if (frame.type() == Frame.Type.REPLY) {
            greeting.complete(frame.body());
        } else {
            close(frame.asFailure().reason(), false);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (ready) onSignOfLife();
    }

    private void onSignOfLife() {
        silentTicks = 0;
        unanswered = false;
        link.onHeard();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close("the connection closed", false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close(String.valueOf(cause.getMessage()), false);
    }

    private static @Nullable InetSocketAddress sourceAddress(Wiring wiring) {
        return wiring.bindAddress().isAnyLocalAddress() ? null : new InetSocketAddress(wiring.bindAddress(), 0);
    }

    private void greet() {
        if (!channel.isActive()) {
            close("the connection closed", false);
            return;
        }
        connected = true;
        channel.writeAndFlush(channel.alloc()
                .ioBuffer(Frame.PREAMBLE_BYTES)
                .writeInt(Frame.MAGIC)
                .writeByte(wiring.lane().ordinal()));
        wiring.install(channel, node, this);
        var _ = wiring.vetting()
                .vet(this::ask)
                .whenComplete((_, failure) -> EventLoops.run(channel.eventLoop(), () -> onVetted(failure)));
    }

    /** Any thread may call this. */
    private CompletableFuture<byte[]> ask(byte[] question) {
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        Encoder hello = new Encoder()
                .number(Formats.written())
                .string(wiring.localNode())
                .string(node)
                .bytes(question);
        EventLoops.run(channel.eventLoop(), () -> {
            greeting = answer;
            if (closed) answer.completeExceptionally(new UnreachableException("the connection closed", false));
            else outbox.send(new Frame(Frame.Type.HELLO, 0, "", hello.toBytes()));
        });
        return answer;
    }

    private void onVetted(@Nullable Throwable failure) {
        if (closed) return;
        if (failure == null) {
            ready = true;
            outbox.onGreeted();
            onSignOfLife();
            link.onReady(this);
        } else {
            Throwable cause = Failures.unwrap(failure);
            close(String.valueOf(cause.getMessage()), cause instanceof UnreachableException e && e.timedOut());
        }
    }

    private void complete(Frame answer) {
        CompletableFuture<byte[]> reply = takeCall(answer.call());
        if (reply == null) return;
        if (answer.type() == Frame.Type.REPLY) reply.complete(answer.body());
        else reply.completeExceptionally(answer.asFailure());
    }

    private synchronized int await(CompletableFuture<byte[]> reply) {
        awaited.put(++lastCall, reply);
        return lastCall;
    }

    private synchronized @Nullable CompletableFuture<byte[]> takeCall(int call) {
        return awaited.remove(call);
    }

    private synchronized List<CompletableFuture<byte[]>> takeAll() {
        watched = false;
        List<CompletableFuture<byte[]>> all = List.copyOf(awaited.values());
        awaited.clear();
        return all;
    }
}
