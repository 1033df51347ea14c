package io.sluice.access;

import io.sluice.error.SluiceException;

/** The errors that turn a sender away. The audit log knows them by their type. */
public final class Refusals {
    public static final String TYPE = "security_exception";

    private Refusals() {}

    /** For a sender who has not shown who they are. The reason is logged, so it must hold nothing that they sent as a secret. */
    public static SluiceException unauthorized(String reason) {
        return new SluiceException(401, TYPE, reason);
    }

    public static SluiceException forbidden(String reason) {
        return new SluiceException(403, TYPE, reason);
    }

    /** For what only {@linkplain Grants#maySeeHiddenFields a writer} may see. */
    public static SluiceException hidden(String what) {
        return forbidden(what + " needs the write role, or the privilege [write] wherever the sender has [read]");
    }
}
