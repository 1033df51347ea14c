package io.sluice.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.util.concurrent.EventExecutor;
import io.sluice.memory.MemoryClaim;
import io.sluice.transport.Transport;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's frames, in the order in which it was given them. Any thread may call it, and no call waits for another's
 * system call.
 *
 * <p>Waking the connection's event loop costs more than sending a search's small frames, so the thread that has one writes it to the
 * socket itself. Frames that come meanwhile leave together in its next write. The loop takes over while a frame is large or the kernel
 * is full. See journal/passing-calls.md.
 */
final class Outbox {
    private record Unsent(Frame frame, @Nullable MemoryClaim memory) {}

    private final Channel channel;
    private final Wiring wiring;

    /** Empty unless a thread is writing. */
    private final Deque<Unsent> waiting = new ArrayDeque<>();

    private @Nullable SocketWriter socket;
    private boolean writing;

    /** What the loop has been given, until the kernel has it. */
    private long bytesWithLoop;

    Outbox(Channel channel, Wiring wiring) {
        this.channel = channel;
        this.wiring = wiring;
    }

    /** Call it on the loop, once both ends have agreed. */
    synchronized void onGreeted() {
        if (wiring.lane() == Transport.Lane.SEARCH) socket = SocketWriter.of(channel, wiring.traffic());
    }

    synchronized boolean isFull() {
        return bytesWithLoop >= Wiring.MAX_UNSENT_BYTES;
    }

    /** For a frame that is too small to count. */
    void send(Frame frame) {
        add(new Unsent(frame, null));
    }

    /** Counts the frame until the kernel has it. Returns false, and sends nothing, if there is no room. */
    boolean trySend(Frame frame) {
        MemoryClaim memory = frame.isSmall() ? null : wiring.memory().open();
        if (memory != null && !wiring.claim(memory, frame.sizeBytes())) return false;
        add(new Unsent(frame, memory));
        return true;
    }

    private void add(Unsent unsent) {
        SocketWriter writer;
        synchronized (this) {
            writer = socket;
            // A virtual thread would need buffers of its own for each write.
            if (!writing
                    && (writer == null
                            || bytesWithLoop > 0
                            || Thread.currentThread().isVirtual())) {
                giveToLoop(unsent);
                return;
            }
            waiting.add(unsent);
            if (writing || writer == null) return;
            writing = true;
        }
        // An event loop first reads all that is ready, which may bring more frames for this connection.
        EventExecutor ownLoop = EventLoops.ofThisThread();
        if (ownLoop == null || !EventLoops.runLater(ownLoop, () -> writeWaiting(writer))) writeWaiting(writer);
    }

    private void writeWaiting(SocketWriter writer) {
        for (List<Frame> frames = takeSmall(); !frames.isEmpty(); frames = takeSmall()) {
            try {
                ByteBuf rest = writer.write(frames);
                if (rest != null) giveToLoop(rest.readableBytes(), null, () -> writer.writeOnLoop(rest));
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                EventLoops.runLater(channel.eventLoop(), () -> fail(e));
            }
        }
    }

    /** As many as one write takes. If there are none, this thread's turn is over, and the loop gets what still waits. */
    private synchronized List<Frame> takeSmall() {
        List<Frame> frames = new ArrayList<>(1);
        int room = bytesWithLoop > 0 ? 0 : SocketWriter.MOST_BYTES;
        while (!waiting.isEmpty() && waiting.element().frame().sizeBytes() <= room) {
            frames.add(waiting.remove().frame());
            room -= frames.getLast().sizeBytes();
        }
        if (!frames.isEmpty()) return frames;
        while (!waiting.isEmpty()) giveToLoop(waiting.remove());
        writing = false;
        return frames;
    }

    private void giveToLoop(Unsent unsent) {
        int bytes = unsent.frame().sizeBytes();
        giveToLoop(bytes, unsent.memory(), () -> {
            ByteBuf encoded = channel.alloc().ioBuffer(bytes);
            unsent.frame().writeTo(encoded);
            return channel.writeAndFlush(encoded);
        });
    }

    /** Under the lock and always as a task, so that the loop's queue keeps the order. */
    private synchronized void giveToLoop(int bytes, @Nullable MemoryClaim memory, Supplier<ChannelFuture> write) {
        bytesWithLoop += bytes;
        boolean taken = EventLoops.runLater(channel.eventLoop(), () -> {
            try {
                write.get().addListener(written -> onLoopWrote(bytes, memory, written.cause()));
            } catch (RuntimeException | OutOfMemoryError e) {
                onLoopWrote(bytes, memory, e);
            }
        });
        if (!taken && memory != null) memory.close();
    }

    private void onLoopWrote(int bytes, @Nullable MemoryClaim memory, @Nullable Throwable failure) {
        synchronized (this) {
            bytesWithLoop -= bytes;
        }
        if (memory != null) memory.close();
        if (failure != null) fail(failure);
    }

    private void fail(Throwable cause) {
        if (channel.isOpen()) channel.pipeline().fireExceptionCaught(cause);
    }
}
