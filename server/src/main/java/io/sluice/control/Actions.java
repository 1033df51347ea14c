package io.sluice.control;

import io.sluice.transport.Transport.Action;
import io.sluice.transport.Transport.Lane;

/** The calls between nodes that run the cluster. */
final class Actions {
    static final byte[] EMPTY = {};

    /** From the controller: a {@link Probe}, answered with a {@link Report}. */
    static final Action PROBE = control("probe");
    /** To the controller: probe me now. Reports then all travel one way, in order. */
    static final Action NUDGE = control("nudge");
    /** From a dropped node, by way of any other, to the controller: see {@link Readmission}. */
    static final Action READMIT = control("readmit");
    /** From a new controller, to the node with the newest layout. */
    static final Action FETCH_LAYOUT = control("layout");

    /** Between any nodes: for how long has no controller probed you? */
    static final Action TIME_UNPROBED = control("unprobed");

    static final Action FETCH_STATUS = control("status");
    /** To the controller, before each order: see {@link OrderTickets}. */
    static final Action TICKET = control("ticket");

    static final Action MOVE = control("move");
    static final Action DRAIN = control("drain");

    private Actions() {}

    private static Action control(String name) {
        return new Action("cluster/" + name, Lane.CONTROL);
    }
}
