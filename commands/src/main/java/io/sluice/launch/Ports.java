package io.sluice.launch;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.PrimitiveIterator;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Finds and probes loopback ports. */
final class Ports {
    static final String HOST = "127.0.0.1";

    private Ports() {}

    /** Gives exactly {@code first}, then the free ports after it. */
    static IntSupplier startingAt(int first) {
        if (!isFree(first)) throw new IllegalStateException("port " + first + " is in use; choose another with --port");
        PrimitiveIterator.OfInt free =
                IntStream.rangeClosed(first, 65_535).filter(Ports::isFree).iterator();
        return () -> {
            if (free.hasNext()) return free.nextInt();
            throw new IllegalStateException("too few ports are free after " + first + "; choose a lower --port");
        };
    }

    /** It does not listen, or the clients of a node that is about to start again would be let in and then cut off. */
    static boolean isFree(int port) {
        try (Socket socket = new Socket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }

    static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.ofLiteral(HOST));
    }

    static boolean accepts(int port) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(InetAddress.ofLiteral(HOST), port), 1000);
            return true;
        } catch (IOException refused) {
            return false;
        }
    }
}
