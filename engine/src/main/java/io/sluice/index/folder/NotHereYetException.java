package io.sluice.index.folder;

import java.io.IOException;

/** A read of a partial copy needed bytes that are still on their way. Nothing is damaged. */
public final class NotHereYetException extends IOException {
    private static final long serialVersionUID = 1;

    NotHereYetException(String file) {
        super(file + " is still being downloaded");
    }

    /** Whether it is the failure or among its causes. */
    public static boolean isBehind(Throwable failure) {
        return Damage.causesOf(failure).anyMatch(NotHereYetException.class::isInstance);
    }
}
