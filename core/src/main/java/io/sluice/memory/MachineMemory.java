package io.sluice.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/**
 * Divides what a heap leaves of a machine in three: for the caches' blocks, for checked copies of files, and for the page cache. The
 * last can never be less, since a container is killed for memory that it cannot give back. The heap says how much of a machine is
 * meant for this node, so it limits the first two as well.
 */
public record MachineMemory(long heapBytes, long machineBytes) {
    private static final long LEFT_TO_THE_JVM_BYTES = 1 << 30;

    /** Searches are several times slower with no caches at all, so these have a part of what is left to the JVM. */
    private static final long LEAST_FOR_BLOCKS_BYTES = 128 << 20;

    private static final long MACHINE_BYTES = measure();

    /** The machine is this one, or its container, or what {@code -XX:MaxRAM} says. */
    public static MachineMemory beside(long heapBytes) {
        return new MachineMemory(heapBytes, MACHINE_BYTES);
    }

    private static long measure() {
        long bytes = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
        VMOption told = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxRAM");
        return told.getOrigin() == VMOption.Origin.DEFAULT ? bytes : Math.min(bytes, Long.parseLong(told.getValue()));
    }

    private long third() {
        return (machineBytes - heapBytes - LEFT_TO_THE_JVM_BYTES) / 3;
    }

    public long forBlocks() {
        return Math.clamp(third(), Math.min(LEAST_FOR_BLOCKS_BYTES, heapBytes / 2), 2 * heapBytes);
    }

    public long forCheckedCopies() {
        return Math.clamp(third(), 0, heapBytes);
    }
}
