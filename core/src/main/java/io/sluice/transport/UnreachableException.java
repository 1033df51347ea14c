package io.sluice.transport;

import io.sluice.error.SluiceException;

/** A call got no reply: the node is unknown, the connection failed or closed, or the time ran out. */
public final class UnreachableException extends SluiceException {
    private final boolean timedOut;

    public UnreachableException(String reason, boolean timedOut) {
        super(503, "node_not_connected_exception", reason);
        this.timedOut = timedOut;
    }

    /** True for silence, false for a refused or closed connection. Either way the request may have arrived. */
    public boolean timedOut() {
        return timedOut;
    }
}
