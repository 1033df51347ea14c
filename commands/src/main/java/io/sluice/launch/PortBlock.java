package io.sluice.launch;

import java.io.Closeable;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A run of ports for a throwaway cluster. Listening on the one before them tells other users of this class that the
 * run is taken, so a killed node finds its ports free when it returns. The runs lie below the ports that the kernel
 * gives to outgoing connections.
 */
public final class PortBlock implements Closeable {
    private static final int LOWEST = 24_000;
    private static final int SIZE = 100;
    private static final int COUNT = 85;

    private final ServerSocket marker;

    private PortBlock(ServerSocket marker) {
        this.marker = marker;
    }

    public static PortBlock reserve() throws IOException {
        int offset = ThreadLocalRandom.current().nextInt(COUNT);
        IOException refusal = null;
        for (int i = 0; i < COUNT; i++) {
            int base = LOWEST + (offset + i) % COUNT * SIZE;
            try {
                // The marker comes first: a probe of another user's port could take it just as its process binds it.
                ServerSocket marker = Ports.listen(base);
                if (Ports.isFree(base + 1)) return new PortBlock(marker);
                marker.close();
            } catch (IOException taken) {
                refusal = taken;
            }
        }
        throw new IOException("no free ports from " + LOWEST + " to " + (LOWEST + COUNT * SIZE), refusal);
    }

    public int first() {
        return marker.getLocalPort() + 1;
    }

    @Override
    public void close() throws IOException {
        marker.close();
    }
}
