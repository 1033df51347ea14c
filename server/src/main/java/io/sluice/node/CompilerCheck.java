package io.sluice.node;

import static io.sluice.option.Arguments.require;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** Refuses a JVM whose compiler may drop a lock that threads share, since no promise holds there. */
final class CompilerCheck {
    private CompilerCheck() {}

    static void requireSoundLocks() {
        String estimates = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("EstimateArgEscape")
                .getValue();
        require(
                estimates.equals("false"),
                "a node needs the JVM flag -XX:-EstimateArgEscape, as bin/sluice gives it."
                        + " Without it, JDK 25 can drop a lock that threads share");
    }
}
