package io.sluice.rest;

import io.sluice.write.route.RequestAge;

/** What the network thread and the kernel saw of a request's coming. The defaults describe one that was made in this process just now. */
interface ArrivalTrace {
    ArrivalTrace NONE = new ArrivalTrace() {};

    /** Since its headers were read. */
    default RequestAge sinceRead() {
        return RequestAge.NONE;
    }

    /** Since its last byte was read. */
    default long sinceWholeMillis() {
        return 0;
    }

    /** At most how long its network thread has stood still since it came, in the long pauses that {@link LoopStalls} counts. */
    default long stoodMillis() {
        return 0;
    }

    /** For how long this machine has been frozen, with its clocks, since its client could first have sent it. That may be learned late. */
    default long frozenMillis() {
        return 0;
    }

    /** For how long its socket may have been neglected when its headers were read. */
    default long unreadMillis() {
        return 0;
    }

    /** How long ago its connection last received anything, or -1 if that is not known. */
    default long silentMillis() {
        return 0;
    }

    /** Whether its client could not have sent all of it to a node that was standing still. */
    default boolean mayHaveBeenHeldBack() {
        return false;
    }

    /** For how long before its headers were read it may have lain in its socket, though no pause was noticed. */
    default long unseenMillis() {
        return 0;
    }

    /** How long before that its client could first have sent it, having connected or been answered. Not for one that shares its socket. */
    default long sendableMillis() {
        return Long.MAX_VALUE;
    }

    /** Whether it came before the answer to the last request, or anything has been read after it, even the end of TLS. */
    default boolean sharesSocket() {
        return false;
    }

    /** Whether either end has closed its connection. */
    default boolean isClosing() {
        return false;
    }
}
