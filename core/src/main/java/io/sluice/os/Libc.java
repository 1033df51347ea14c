package io.sluice.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Linux's calls that the JDK lacks. They are linked when the first is used. */
public final class Libc {
    /** More than any C library's {@code sched_param}. */
    private static final long SCHED_PARAM_BYTES = 64;

    public static final MethodHandle GET_PRIORITY =
            function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    public static final MethodHandle SET_PRIORITY =
            function("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
    public static final MethodHandle MADVISE =
            function("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle DUP = function("dup", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle GET_SCHEDULER =
            function("sched_getscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle SET_SCHEDULER =
            function("sched_setscheduler", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, ADDRESS));

    private static final MethodHandle OPEN = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = function("close", FunctionDescriptor.ofVoid(JAVA_INT));
    private static final MethodHandle ALLOCATE =
            function("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

    private static final int O_WRONLY = 1;
    private static final int ENOSPC = 28;
    private static final int EDQUOT = 122;

    private Libc() {}

    /** Gives a range of an existing file its blocks, without writing them. False if the disk is full. Any other failure does nothing. */
    public static boolean allocate(String path, long offset, long length) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path), O_WRONLY);
            if (descriptor < 0) return true;
            int error = (int) ALLOCATE.invokeExact(descriptor, offset, length);
            CLOSE.invokeExact(descriptor);
            return error != ENOSPC && error != EDQUOT;
        } catch (Throwable e) {
            throw new LinkageError("cannot call posix_fallocate", e);
        }
    }

    /** Or -1 if there is no such thread, or the call is not allowed. */
    public static int schedulingPolicy(int thread) {
        try {
            return (int) GET_SCHEDULER.invokeExact(thread);
        } catch (Throwable e) {
            throw new LinkageError("cannot call sched_getscheduler", e);
        }
    }

    /** For the policies that have no priority. The thread keeps its nice value. A call that is not allowed does nothing. */
    public static void setSchedulingPolicy(int thread, int policy) {
        try (Arena arena = Arena.ofConfined()) {
            SET_SCHEDULER.invokeExact(thread, policy, arena.allocate(SCHED_PARAM_BYTES, Long.BYTES));
        } catch (Throwable e) {
            throw new LinkageError("cannot call sched_setscheduler", e);
        }
    }

    /** Another descriptor of the same file or socket, or -1 if the process has too many. */
    public static int duplicate(int descriptor) {
        try {
            return (int) DUP.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new LinkageError("cannot call dup", e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
