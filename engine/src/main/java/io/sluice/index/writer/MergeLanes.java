package io.sluice.index.writer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The node's merge threads. Each size of merge has its own lane with a few slots, so that merges leave most cores to
 * refreshes and searches, and one that takes minutes delays none that takes milliseconds.
 */
public final class MergeLanes {
    private static final long SMALL_BYTES = 64L << 20;
    private static final long MEDIUM_BYTES = 1L << 30;

    /** Its threads end when idle. It has one for each slot in use and one for each merge that is held. */
    private final Executor threads;

    private final Lane small;
    private final Lane medium;
    private final Lane large;
    private volatile boolean searchesFirst;

    public MergeLanes(int cores, Executor threads) {
        this.threads = threads;
        this.small = new Lane(Math.clamp(cores / 2, 2, 16));
        this.medium = new Lane(Math.clamp(cores / 4, 1, 4));
        this.large = new Lane(Math.clamp(cores / 8, 1, 2));
    }

    /** While they do, all but the small merges {@linkplain MergeRests rest}. Without those, searches would soon cost more. */
    public void setSearchesFirst(boolean first) {
        searchesFirst = first;
    }

    /** Queues a merge. The queue is bounded by the node's segments, since none is in two merges. */
    public Ticket submit(long bytes, Runnable merge) {
        Lane lane = bytes < SMALL_BYTES ? small : bytes < MEDIUM_BYTES ? medium : large;
        Ticket ticket = new Ticket(lane, merge);
        lane.add(ticket);
        return ticket;
    }

    /** One merge's place in its lane. */
    final class Ticket {
        private final Lane lane;
        private final Runnable merge;
        private final AtomicBoolean holdsSlot = new AtomicBoolean();

        private Ticket(Lane lane, Runnable merge) {
            this.lane = lane;
            this.merge = merge;
        }

        boolean givesWay() {
            return searchesFirst && !lane.equals(small);
        }

        /** Lets the next merge start, because this one has only waiting left to do. */
        void freeSlot() {
            if (holdsSlot.getAndSet(false)) lane.free();
        }

        /** Starts an aborted merge at once, since its writer cannot close until it has run. */
        void skipQueue() {
            if (lane.remove(this)) threads.execute(merge);
        }

        private void start() {
            holdsSlot.set(true);
            threads.execute(() -> {
                try {
                    merge.run();
                } finally {
                    freeSlot();
                }
            });
        }
    }

    private static final class Lane {
        private final Deque<Ticket> waiting = new ArrayDeque<>();
        private int freeSlots;

        Lane(int slots) {
            this.freeSlots = slots;
        }

        synchronized void add(Ticket ticket) {
            if (freeSlots == 0) {
                waiting.add(ticket);
            } else {
                freeSlots--;
                ticket.start();
            }
        }

        synchronized boolean remove(Ticket ticket) {
            return waiting.remove(ticket);
        }

        synchronized void free() {
            Ticket next = waiting.poll();
            if (next == null) freeSlots++;
            else next.start();
        }
    }
}
