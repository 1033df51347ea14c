package io.sluice.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Memory that takes room only where it is written, and can give pages back. An arena would fill all of it with zeros at once. */
@SuppressWarnings("restricted")
public final class NativePages {
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;

    private static final MethodHandle ALLOCATE =
            function("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));
    private static final MethodHandle ADVISE =
            function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private NativePages() {}

    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    /** Null if the system refuses. The length is rounded up to the alignment. */
    public static @Nullable MemorySegment allocate(long length, long alignment) {
        long rounded = Math.ceilDiv(length, alignment) * alignment;
        MemorySegment start = (MemorySegment) call(ALLOCATE, alignment, rounded);
        return start.address() == 0 ? null : start.reinterpret(rounded);
    }

    /** Scattered reads then miss the processor's table of pages far less often. */
    public static void preferHuge(MemorySegment pages) {
        if (LINUX) call(ADVISE, pages, pages.byteSize(), MADV_HUGEPAGE);
    }

    /** They stay allocated, and their content is lost. */
    public static void giveBack(MemorySegment pages) {
        call(ADVISE, pages, pages.byteSize(), MADV_DONTNEED);
    }

    public static void free(MemorySegment allocated) {
        call(FREE, allocated);
    }

    private static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }
}
