package io.sluice.search.gather;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.capacity.Cancellable;
import io.sluice.load.Congestion;
import io.sluice.load.ExpectedWait;
import io.sluice.load.LoopBacklog;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.message.NodeFetch;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.SearchBodies;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Another node's copies, over the transport. */
public final class RemoteSearcher implements SearchHost {
    /** It shares the searches' connection, so its answer shows that a search's answer could have come. */
    static final Transport.Action PING = new Transport.Action("search/ping", Transport.Lane.SEARCH);

    private static final Transport.Action RELEASE = new Transport.Action("search/release", Transport.Lane.SEARCH);
    private static final byte[] EMPTY = {};

    private final Transport transport;
    private final String node;

    RemoteSearcher(Transport transport, String node) {
        this.transport = transport;
        this.node = node;
    }

    /**
     * Lets other nodes reach this node's copies.
     *
     * @param ofLoop the {@link LoopBacklog} of the thread that takes a call
     */
    public static void offer(
            CallReceiver local, Transport transport, SearchBodies bodies, Supplier<LoopBacklog.Standing> ofLoop) {
        transport.register(NodeQuery.ACTION, (_, request) -> {
            Decoder in = new Decoder(request);
            long longestWaitNanos = in.number();
            LoopBacklog.Standing loop = ofLoop.get();
            NodeQuery query = NodeQuery.decode(in.bytes(), bodies);
            if (in.remaining() > 0) query = query.within(in.number());
            return Cancellable.map(local.query(query, longestWaitNanos), reply -> encode(reply, loop));
        });
        transport.register(
                NodeFetch.ACTION,
                (_, request) -> Cancellable.map(
                        local.fetch(NodeFetch.decode(request, bodies)),
                        hits -> new Encoder()
                                .list(hits, (json, out) -> out.bytes(json))
                                .toBytes()));
        transport.register(PING, (_, _) -> CompletableFuture.completedFuture(EMPTY));
        transport.register(RELEASE, (_, request) -> {
            local.release(new Decoder(request).string());
            return CompletableFuture.completedFuture(EMPTY);
        });
    }

    @Override
    public CompletableFuture<Reply> query(NodeQuery query, long longestWaitNanos) {
        Encoder out = new Encoder().number(longestWaitNanos).bytes(query.encode());
        if (Formats.atLevel(Formats.LINEAGE_LEVEL)) out.number(query.timeLeftNanos());
        byte[] request = out.toBytes();
        return Cancellable.map(
                transport.call(node, NodeQuery.ACTION, request, Transport.UNTIL_CANCELLED), RemoteSearcher::decode);
    }

    /** Only a call from another node waits for the network thread. */
    private static byte[] encode(Reply reply, LoopBacklog.Standing loop) {
        Encoder out = Encoder.message()
                .number(reply.expectedWait().nowNanos())
                .number(reply.expectedWait().usualNanos() + loop.waitNanos())
                .optional(reply.answer(), NodeAnswer::writeTo);
        return reply.congestion().withCommon(loop.level()).writeTo(out).toBytes();
    }

    private static Reply decode(byte[] reply) {
        Decoder in = Decoder.message(reply);
        return new Reply(
                new ExpectedWait(in.number(), in.number()), in.optional(NodeAnswer::readFrom), Congestion.readFrom(in));
    }

    @Override
    public CompletableFuture<List<byte[]>> fetch(NodeFetch fetch) {
        return Cancellable.map(
                transport.call(node, NodeFetch.ACTION, fetch.encode(), Transport.UNTIL_CANCELLED),
                reply -> new Decoder(reply).list(Decoder::bytes));
    }

    /** If the message is lost, the lease runs out by itself. */
    @Override
    public void release(String leaseId) {
        transport.call(node, RELEASE, new Encoder().string(leaseId).toBytes(), Duration.ofSeconds(10));
    }
}
