package io.sluice.check.fault;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A TCP proxy in front of each process. A cut holds back everything that one process sends to another, a close
 * included, and delivers it when the cut ends, as TCP does after a partition.
 */
final class Network implements Closeable {
    /** @param answersPass whether it spares the connections that {@code to} has opened */
    record Cut(String from, String to, boolean answersPass) {
        Cut(String from, String to) {
            this(from, to, false);
        }
    }

    private record Route(String name, int port, @Nullable String caller) {}

    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final int BACKLOG = 1000;
    private static final Duration POLL = Duration.ofMillis(25);

    private final IntFunction<String> ownerOfPort;
    private final List<Cut> cuts = new CopyOnWriteArrayList<>();
    private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
    private final Map<String, Route> routes = new ConcurrentHashMap<>();
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

    /** @param ownerOfPort names the process whose outgoing connection has a local port */
    Network(IntFunction<String> ownerOfPort) {
        this.ownerOfPort = ownerOfPort;
    }

    /** Returns an address that leads to a process's port, for that caller alone or for any. */
    String proxy(String name, int port, @Nullable String caller) {
        try {
            ServerSocket listener = new ServerSocket(0, BACKLOG, LOOPBACK);
            listeners.add(listener);
            String address = LOOPBACK.getHostAddress() + ":" + listener.getLocalPort();
            routes.put(address, new Route(name, port, caller));
            Thread.startVirtualThread(() -> accept(listener, address));
            return address;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns another address for the same port. The old one hangs up, and stays bound so that no stranger gets it. */
    String move(String address) {
        Route route = Objects.requireNonNull(routes.remove(address));
        return proxy(route.name(), route.port(), route.caller());
    }

    void cut(List<Cut> more) {
        cuts.addAll(more);
    }

    /** Two faults may make the same cut, so this ends only one of each. */
    void mend(List<Cut> ended) {
        ended.forEach(cuts::remove);
    }

    /** Breaks every connection, and loses what is on its way. */
    void reset() {
        connections.forEach(Connection::close);
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) listener.close();
        cuts.clear();
        reset();
    }

    private void accept(ServerSocket listener, String address) {
        try {
            while (true) {
                Socket caller = listener.accept();
                Route route = routes.get(address);
                if (route == null) caller.close();
                else
                    Thread.startVirtualThread(
                            () -> new Connection(caller, route.caller(), route.name()).run(route.port()));
            }
        } catch (IOException e) {
            if (!listener.isClosed()) throw new UncheckedIOException(e);
        }
    }

    private final class Connection {
        private final Socket caller;
        private final Socket callee = new Socket();
        private final String calleeName;
        private @Nullable String callerName;

        Connection(Socket caller, @Nullable String callerName, String calleeName) {
            this.callerName = callerName;
            this.caller = caller;
            this.calleeName = calleeName;
        }

        void run(int port) {
            connections.add(this);
            try {
                caller.setTcpNoDelay(true);
                callee.setTcpNoDelay(true);
                awaitOpen(true);
                callee.connect(new InetSocketAddress(LOOPBACK, port));
                Thread.startVirtualThread(() -> pump(callee, caller, false));
                pump(caller, callee, true);
            } catch (IOException refused) {
                close();
            }
        }

        private void pump(Socket from, Socket to, boolean forward) {
            byte[] buffer = new byte[32 * 1024];
            try {
                for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
                    awaitOpen(forward);
                    to.getOutputStream().write(buffer, 0, length);
                }
            } catch (IOException broken) {
                // The other side learns of it as of a close.
            }
            awaitOpen(forward);
            close();
        }

        private void awaitOpen(boolean forward) {
            while (cuts.stream().anyMatch(cut -> holdsBack(cut, forward))) {
                LockSupport.parkNanos(POLL.toNanos());
            }
        }

        private boolean holdsBack(Cut cut, boolean forward) {
            return (forward || !cut.answersPass())
                    && calleeName.equals(forward ? cut.to() : cut.from())
                    && callerName().equals(forward ? cut.from() : cut.to());
        }

        /** Looking it up is slow, so only connections that meet a cut pay for it. */
        private synchronized String callerName() {
            if (callerName == null) callerName = ownerOfPort.apply(caller.getPort());
            return callerName;
        }

        void close() {
            connections.remove(this);
            try (caller;
                    callee) {
                // Closing both is all that there is to do.
            } catch (IOException alreadyBroken) {
                // It is closed either way.
            }
        }
    }
}
