package io.sluice.transport;

import io.sluice.error.Failures;
import io.sluice.error.SluiceException;

/**
 * A call that was carried out, and whose reply found no room in the memory of one of the two nodes. For a read that is a
 * refusal like any other. A caller that changed something must not pass it on, since a 429 says that nothing was done.
 */
public final class DroppedReply {
    private static final String TYPE = "circuit_breaking_exception";

    private DroppedReply() {}

    public static SluiceException on(String node, long bytes) {
        return new SluiceException(
                429,
                TYPE,
                "out of memory for requests: node [" + node + "] has no room for a reply of " + bytes
                        + " bytes. Send the request again shortly");
    }

    public static boolean caused(Throwable failure) {
        return Failures.unwrap(failure) instanceof SluiceException known
                && known.type().equals(TYPE);
    }
}
