package io.sluice.transport.tcp;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sluice.http.VertxInternals;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.security.Security;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import io.sluice.transport.Vetting;
import io.vertx.core.Vertx;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Transport} over TCP. Searches run on the HTTP server's event loops. The control lane has a thread of its own, so that a
 * busy node does not look dead. So have writes: in a crowd of searches a round of those loops takes 30 ms or more, and a call needs six.
 */
public final class TcpTransport implements Transport, AutoCloseable {
    private static final int WRITE_LOOPS = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

    private record Route(String node, Lane lane) {}

    private final String localNode;
    private final AddressBook addresses;
    private final @Nullable MutualTls tls;
    private final EventLoopGroup controlLoop;
    private final EventLoopGroup writeLoops;
    private final Handlers handlers = new Handlers();
    private final List<Wiring> lanes;
    private final Map<Route, Link> links = new ConcurrentHashMap<>();
    private final Set<Channel> accepted = ConcurrentHashMap.newKeySet();
    private final Channel listener;
    private volatile boolean closed;

    /**
     * Listens at once.
     *
     * @param bindHost also the source of outgoing connections, unless it is the wildcard address
     * @param port 0 for any free one
     * @param security with it, both ends of every connection must show a certificate from the cluster's authority
     */
    public TcpTransport(
            Vertx vertx,
            String localNode,
            String bindHost,
            int port,
            AddressBook addresses,
            Vetting vetting,
            @Nullable Security security,
            MemoryBudget memory) {
        this.localNode = localNode;
        this.addresses = addresses;
        InetSocketAddress bind = new InetSocketAddress(bindHost, port);
        if (bind.isUnresolved()) throw new IllegalArgumentException("cannot listen on unknown host [" + bindHost + "]");
        this.tls = security == null ? null : new MutualTls(vertx, security);
        var sockets = VertxInternals.sockets(vertx);
        this.controlLoop = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("transport-control", true), sockets.ioHandlerFactory());
        this.writeLoops = new MultiThreadIoEventLoopGroup(
                WRITE_LOOPS, new DefaultThreadFactory("transport-write", true), sockets.ioHandlerFactory());
        // A thread that starts with its first call would inherit that caller's priority.
        writeLoops.forEach(loop -> loop.execute(() -> {}));
        EventLoopGroup sharedLoops = VertxInternals.eventLoops(vertx);
        this.lanes = Stream.of(Lane.values())
                .map(lane -> new Wiring(
                        localNode,
                        bind.getAddress(),
                        lane,
                        switch (lane) {
                            case CONTROL -> controlLoop;
                            case WRITE -> writeLoops;
                            case SEARCH -> sharedLoops;
                        },
                        sockets.channelFactory(false),
                        new LaneBytes(),
                        memory,
                        vetting,
                        tls))
                .toList();
        this.listener = listen(bind, sockets.serverChannelFactory(false));
    }

    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    public long bytesSent(Lane lane) {
        return wiring(lane).traffic().sent.sum();
    }

    public long bytesReceived(Lane lane) {
        return wiring(lane).traffic().received.sum();
    }

    @Override
    public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
        if (closed) return unreachable("this node is stopping");
        if (node.equals(localNode)) return callSelf(action, request, timeout);
        if (addresses.addressOf(node) == null) return unreachable("no address is known for node [" + node + "]");
        if (request.length > Frame.MAX_BODY_BYTES) {
            return CompletableFuture.failedFuture(Frame.tooLarge("request for", action.name(), request));
        }
        Link link = links.computeIfAbsent(
                new Route(node, action.lane()), route -> new Link(wiring(route.lane()), addresses, route.node()));
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        if (request.length >= Wiring.UNCOUNTED_BYTES) {
            // It may wait for a connection, and its caller tends to keep what it was made from.
            MemoryClaim memory = wiring(action.lane()).memory().open();
            if (!wiring(action.lane()).claim(memory, request.length))
                return CompletableFuture.failedFuture(memory.refusal());
            var _ = memory.closeAfter(reply);
        }
        limit(reply, link.loop(), node, action, timeout);
        link.call(action.name(), request, reply);
        return reply;
    }

    @Override
    public void register(Action action, Handler handler) {
        handlers.register(action.name(), handler);
    }

    @Override
    public void close() {
        if (tls != null) tls.close();
        if (closed) return;
        closed = true;
        listener.close().awaitUninterruptibly();
        links.values().forEach(Link::close);
        accepted.forEach(Channel::close);
        stopLoops();
    }

    private void stopLoops() {
        writeLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        controlLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private Channel listen(InetSocketAddress bind, ChannelFactory<? extends ServerChannel> sockets) {
        ChannelFuture bound = new ServerBootstrap()
                .group(controlLoop)
                .channelFactory(sockets)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accepted.add(channel);
                        channel.closeFuture().addListener(_ -> accepted.remove(channel));
                        channel.pipeline().addLast(new Acceptor(lanes, handlers));
                    }
                })
                .bind(bind)
                .awaitUninterruptibly();
        if (bound.isSuccess()) return bound.channel();
        stopLoops();
        throw new IllegalStateException(
                "cannot listen for other nodes on " + bind.getHostString() + ":" + bind.getPort() + ": "
                        + bound.cause().getMessage(),
                bound.cause());
    }

    private CompletableFuture<byte[]> callSelf(Action action, byte[] request, Duration timeout) {
        CompletableFuture<byte[]> work = handlers.run(action.name(), localNode, request);
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        work.whenComplete((bytes, failure) -> {
            if (failure == null) reply.complete(bytes);
            else if (!reply.isDone()) reply.completeExceptionally(Handlers.explain(action.name(), failure));
        });
        if (!reply.isDone()) {
            reply.whenComplete((_, _) -> work.cancel(false));
            limit(reply, wiring(action.lane()).loops().next(), localNode, action, timeout);
        }
        return reply;
    }

    private static void limit(
            CompletableFuture<byte[]> reply, EventLoop loop, String node, Action action, Duration timeout) {
        if (timeout.equals(UNTIL_CANCELLED)) return;
        Runnable expire = () -> reply.completeExceptionally(new UnreachableException(
                "node [" + node + "] did not answer [" + action.name() + "] within " + timeout.toMillis() + " ms",
                true));
        Future<?> timer = loop.schedule(expire, timeout.toNanos(), TimeUnit.NANOSECONDS);
        reply.whenComplete((_, _) -> timer.cancel(false));
    }

    private Wiring wiring(Lane lane) {
        return lanes.get(lane.ordinal());
    }

    private static CompletableFuture<byte[]> unreachable(String reason) {
        return CompletableFuture.failedFuture(new UnreachableException(reason, false));
    }
}
