package io.sluice.index;

import io.sluice.id.CheckpointId;
import io.sluice.index.reader.CheckpointReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The checkpoint that a shard serves, and the earlier ones that searches still hold. One thread at a time swaps them. */
final class Views {
    /** More than are published while a request waits for a failover. */
    private static final int ADVANCES_KEPT = 64;

    private final Consumer<CheckpointReader> release;
    private final Consumer<Throwable> onReadFailure;
    /** Oldest first. */
    private final Queue<View> inUse = new ConcurrentLinkedQueue<>();

    /** When each of the last checkpoints that brought operations was first served, oldest first. */
    private final Deque<Advance> advances = new ArrayDeque<>();

    private volatile @Nullable View current;

    private record Advance(long maxSeqNo, long nanos) {}

    Views(Consumer<CheckpointReader> release, Consumer<Throwable> onReadFailure) {
        this.release = release;
        this.onReadFailure = onReadFailure;
    }

    /** It takes no lock. The caller closes the view. */
    @Nullable
    View acquire() {
        while (true) {
            View view = current;
            if (view == null || view.tryRetain()) return view;
        }
    }

    /** It stays open only until the next swap. */
    @Nullable
    View current() {
        return current;
    }

    void serve(CheckpointId id, long maxSeqNo, CheckpointReader reader) {
        View next = new View(id, maxSeqNo, reader);
        inUse.add(next);
        swap(next);
        synchronized (advances) {
            if (!advances.isEmpty() && advances.getLast().maxSeqNo() >= maxSeqNo) return;
            if (advances.size() == ADVANCES_KEPT) advances.removeFirst();
            advances.add(new Advance(maxSeqNo, System.nanoTime()));
        }
    }

    long servedForMillis(long seqNo) {
        synchronized (advances) {
            return advances.stream()
                    .filter(advance -> advance.maxSeqNo() >= seqNo)
                    .mapToLong(advance -> (System.nanoTime() - advance.nanos()) / 1_000_000)
                    .findFirst()
                    .orElse(0);
        }
    }

    void serveNone() {
        swap(null);
    }

    private void swap(@Nullable View next) {
        View old = current;
        current = next;
        if (old != null) old.close();
    }

    CheckpointId oldestInUse() {
        View oldest = inUse.peek();
        return oldest == null ? CheckpointId.NONE : oldest.checkpoint;
    }

    final class View implements ShardView {
        private final CheckpointId checkpoint;
        private final long maxSeqNo;
        private final CheckpointReader reader;
        /** One reference is held while this is the current view. */
        private final AtomicInteger references = new AtomicInteger(1);

        View(CheckpointId checkpoint, long maxSeqNo, CheckpointReader reader) {
            this.checkpoint = checkpoint;
            this.maxSeqNo = maxSeqNo;
            this.reader = reader;
        }

        boolean tryRetain() {
            return references.getAndUpdate(count -> count > 0 ? count + 1 : count) > 0;
        }

        @Override
        public CheckpointId checkpoint() {
            return checkpoint;
        }

        @Override
        public long maxSeqNo() {
            return maxSeqNo;
        }

        @Override
        public CheckpointReader reader() {
            return reader;
        }

        @Override
        public void reportReadFailure(Throwable failure) {
            onReadFailure.accept(failure);
        }

        @Override
        public void close() {
            if (references.decrementAndGet() != 0) return;
            inUse.remove(this);
            release.accept(reader);
        }
    }
}
