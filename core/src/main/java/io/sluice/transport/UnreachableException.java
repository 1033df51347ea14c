package io.sluice.transport;

import io.sluice.error.SluiceException;

/** A call got no reply: the node is unknown, the connection failed or closed, or the time ran out. */
public final class UnreachableException extends SluiceException {
    private final boolean timedOut;
    private final boolean wasSent;

    public UnreachableException(String reason, boolean timedOut) {
        this(reason, timedOut, false);
    }

    private UnreachableException(String reason, boolean timedOut, boolean wasSent) {
        super(503, "node_not_connected_exception", reason);
        this.timedOut = timedOut;
        this.wasSent = wasSent;
    }

    /** The same failure, for a call that the connection had carried. */
    public UnreachableException afterSending() {
        return new UnreachableException(reason(), timedOut, true);
    }

    /** Whether the node closed its connection while it had the call, as it does when its process ends. */
    public boolean droppedTheCall() {
        return wasSent && !timedOut;
    }

    /** True for silence, false for a refused or closed connection. Either way the request may have arrived. */
    public boolean timedOut() {
        return timedOut;
    }
}
