package io.sluice.index.codec.checked;

import io.sluice.memory.NativePages;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cells of one part of a segment that are in {@link ResidentMemory}, each at its own position and without checksums.
 *
 * <p>Readers take no lock. They read through a view whose arena is closed before any cell's memory goes. The JVM lets a read that
 * is under way finish first, and fails every later one with an {@link IllegalStateException}, after which the reader asks again.
 */
final class ResidentPart {
    /** One huge page. */
    static final int CELL_BYTES = 2 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(ResidentPart.class);
    private static final int SMALL_ALIGNMENT = 64;
    private static final int ABSENT = 0;
    private static final int COMING = 1;
    private static final int PRESENT = 2;

    private final ResidentMemory memory;
    private final Blocks blocks;
    private final AtomicIntegerArray cells;
    private volatile @Nullable MemorySegment view;
    private @Nullable MemorySegment pages;
    private @Nullable Arena arena;
    private boolean closed;

    ResidentPart(ResidentMemory memory, Blocks blocks) {
        this.memory = memory;
        this.blocks = blocks;
        this.cells = new AtomicIntegerArray(Math.toIntExact(Math.ceilDiv(blocks.length, CELL_BYTES)));
    }

    /** The whole part's memory if it has the cell with that position. No other cell may be read through it. */
    @Nullable
    MemorySegment viewAt(long position) {
        // In this order: whoever drops a cell marks it first, and only then replaces the view.
        MemorySegment current = view;
        return current != null && cells.get((int) (position / CELL_BYTES)) == PRESENT ? current : null;
    }

    void onCheckedRead(long position) {
        int cell = (int) (position / CELL_BYTES);
        if (memory.drawsACopy() && cells.compareAndSet(cell, ABSENT, COMING))
            memory.copier().execute(() -> admit(cell));
    }

    private synchronized void admit(int cell) {
        boolean present = false;
        if (!closed && memory.tryTake(lengthOf(cell))) {
            try {
                present = copy(cell);
            } catch (IOException | RuntimeException | InternalError e) {
                // The last is what a mapping throws when its file has shrunk. A read that needs these bytes reports the
                // damage.
                LOG.debug("cannot copy from {}", blocks.file, e);
            }
            if (!present) forget(cell);
        }
        cells.set(cell, present ? PRESENT : ABSENT);
    }

    /** False if there is no memory, or the cell is damaged. */
    private boolean copy(int cell) throws IOException {
        MemorySegment target = pages != null ? pages : allocate();
        if (target == null) return false;
        long from = (long) cell * CELL_BYTES;
        long to = from + lengthOf(cell);
        blocks.prefetch(from, to - from);
        byte[] block = new byte[blocks.blockBytes + Integer.BYTES];
        for (long at = from; at < to; ) {
            long number = at / blocks.blockBytes;
            long first = number * blocks.blockBytes;
            int length = blocks.lengthOf(number);
            if (!blocks.read(number, block, 0, length)) return false;
            int count = (int) (Math.min(to, first + length) - at);
            MemorySegment.copy(block, (int) (at - first), target, ValueLayout.JAVA_BYTE, at, count);
            at += count;
        }
        return true;
    }

    private @Nullable MemorySegment allocate() {
        pages = NativePages.allocate(blocks.length, isLarge() ? CELL_BYTES : SMALL_ALIGNMENT);
        if (pages == null) return null;
        if (isLarge()) NativePages.preferHuge(pages.asSlice(0, blocks.length / CELL_BYTES * CELL_BYTES));
        renewView();
        memory.parts().add(this);
        return pages;
    }

    /** Of the cells that it has. */
    synchronized void drop(IntPredicate which) {
        int[] dropped = IntStream.range(0, cells.length())
                .filter(cell -> cells.get(cell) == PRESENT && which.test(cell))
                .toArray();
        if (dropped.length == 0) return;
        for (int cell : dropped) cells.set(cell, ABSENT);
        renewView();
        for (int cell : dropped) forget(cell);
    }

    /** Once it returns, nobody reads through an earlier view. */
    @SuppressWarnings({"restricted", "MustBeClosedChecker"})
    private void renewView() {
        Arena old = arena;
        arena = pages == null ? null : Arena.ofShared();
        view = pages == null ? null : pages.reinterpret(blocks.length, arena, null);
        if (old != null) old.close();
    }

    private void forget(int cell) {
        memory.release(lengthOf(cell));
        if (pages == null) return;
        if (isLarge()) NativePages.giveBack(pages.asSlice((long) cell * CELL_BYTES, CELL_BYTES));
        else free();
    }

    private void free() {
        MemorySegment old = pages;
        if (old == null) return;
        pages = null;
        renewView();
        NativePages.free(old);
        memory.parts().remove(this);
    }

    synchronized void close() {
        closed = true;
        free();
        for (int cell = 0; cell < cells.length(); cell++) {
            if (cells.getAndSet(cell, ABSENT) == PRESENT) memory.release(lengthOf(cell));
        }
    }

    private boolean isLarge() {
        return cells.length() > 1;
    }

    private int lengthOf(int cell) {
        return (int) Math.min(CELL_BYTES, blocks.length - (long) cell * CELL_BYTES);
    }
}
