package io.sluice.membership;

import io.sluice.error.Failures;
import io.sluice.transport.UnreachableException;
import java.util.List;
import java.util.stream.Stream;

/** A deputy's calls to the controller. Its probes do not show that it can be called, and joins and orders need that. */
final class ControllerCalls {
    private static final long EVERY_MILLIS = 1_000;

    /** Only a probe starts a call. So a controller that has missed two was at work between them, and not merely paused. */
    private static final int FAILURES_FOR_A_COMPLAINT = 2;

    private final MemberContext node;
    private String called = "";
    private long calledAt = PeerContact.NEVER;
    private boolean inFlight;
    private int failures;

    ControllerCalls(MemberContext node) {
        this.node = node;
    }

    void onProbe(String controller, int rank) {
        if (rank >= Candidacy.DEPUTIES || !controller.equals(called)) failures = 0;
        if (rank >= Candidacy.DEPUTIES || inFlight || node.now() - calledAt < EVERY_MILLIS) return;
        called = controller;
        calledAt = node.now();
        inFlight = true;
        var _ = node.call(controller, MemberContext.NUDGE, MemberContext.EMPTY)
                .whenComplete((_, failure) -> node.fibers().start(() -> {
                    inFlight = false;
                    boolean missed = failure != null && Failures.unwrap(failure) instanceof UnreachableException;
                    failures = missed ? failures + 1 : 0;
                }));
    }

    /** Every node that this one cannot reach. */
    List<String> complaints() {
        List<String> others = node.addresses().unreachable();
        return failures < FAILURES_FOR_A_COMPLAINT
                ? others
                : Stream.concat(others.stream(), Stream.of(called)).distinct().toList();
    }
}
