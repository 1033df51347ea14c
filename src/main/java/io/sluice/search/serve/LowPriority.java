package io.sluice.search.serve;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.LoggerFactory;

/**
 * Makes a thread yield to the others when processors are short, so that an overload of searches cannot starve replication,
 * the garbage collector or the compiler. The JVM ignores {@link Thread#setPriority} on Linux, where each thread has a nice
 * value of its own. Elsewhere that value is the whole process's, and is left alone.
 */
final class LowPriority {
    private static final int PRIO_PROCESS = 0;
    private static final int THIS_THREAD = 0;

    /** It leaves a thread a third of the usual share. */
    private static final int NICER_BY = 5;

    private LowPriority() {}

    static void forThisThread() {
        if (!System.getProperty("os.name").equals("Linux")) return;
        ValueLayout number = ValueLayout.JAVA_INT;
        try {
            // Measured from the first thread, since a new thread starts with the value of the one that made it.
            int usual = (int) function("getpriority", FunctionDescriptor.of(number, number, number))
                    .invokeExact(PRIO_PROCESS, (int) ProcessHandle.current().pid());
            function("setpriority", FunctionDescriptor.ofVoid(number, number, number))
                    .invokeExact(PRIO_PROCESS, THIS_THREAD, usual + NICER_BY);
        } catch (Throwable e) {
            LoggerFactory.getLogger(LowPriority.class).warn("cannot lower the priority of a search thread", e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
