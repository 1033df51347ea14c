package io.sluice.history;

import io.sluice.format.LogSlot;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Fibers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Bounds the chapters that all of a writer's shards have in the heap, and counts them. Shards take turns. For fibers only. */
public final class ChapterRoom {
    private final Fibers fibers;
    private final MemoryBudget memory;
    private final Deque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    private int free;

    public ChapterRoom(Fibers fibers, MemoryBudget memory, int chapters) {
        this.fibers = fibers;
        this.memory = memory;
        this.free = chapters;
    }

    boolean hasPlace() {
        return free > 0;
    }

    /** Waits for one. A caller that holds another must first ask {@link #hasPlace}, or all could wait for each other. */
    Place take() {
        if (hasPlace()) {
            free--;
        } else {
            CompletableFuture<Void> turn = new CompletableFuture<>();
            waiting.add(turn);
            fibers.await(turn);
        }
        return new Place();
    }

    /** For one chapter. */
    final class Place {
        private final MemoryClaim claim = memory.open();

        /** A replay cannot be refused, so requests are in its place. */
        LogSlot fill(LogSlot chapter) {
            claim.force(chapter.items().stream()
                    .mapToLong(item -> item.payload().length)
                    .sum());
            return chapter;
        }

        void leave() {
            claim.close();
            if (waiting.isEmpty()) free++;
            else waiting.remove().complete(null);
        }
    }
}
