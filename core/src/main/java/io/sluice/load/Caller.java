package io.sluice.load;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/**
 * Who sent a search. Any part may be empty, and the client chooses the last.
 *
 * @param opaqueId the request's {@code X-Opaque-Id}
 */
public record Caller(String user, String address, String opaqueId) {
    /** The node itself. */
    public static final Caller NONE = new Caller("", "", "");

    /** It travels with every call of a search. */
    private static final int MAX_ID_LENGTH = 256;

    public Caller {
        if (opaqueId.length() > MAX_ID_LENGTH) opaqueId = opaqueId.substring(0, MAX_ID_LENGTH);
    }

    /** What is left of a client that gives each request an id of its own. */
    public Caller withoutId() {
        return opaqueId.isEmpty() ? this : new Caller(user, address, "");
    }

    public static Caller readFrom(Decoder in) {
        return new Caller(in.string(), in.string(), in.string());
    }

    public void writeTo(Encoder out) {
        out.string(user).string(address).string(opaqueId);
    }
}
