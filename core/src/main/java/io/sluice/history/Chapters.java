package io.sluice.history;

import io.sluice.blob.Requests;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.runtime.Fibers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Reads chapters. For fibers only. */
public record Chapters(Fibers fibers, Requests requests, ChapterRoom room) {
    /** For one shard, while the room has places to spare. */
    private static final int AT_ONCE = 3;

    private record Reading(ChapterRoom.Place place, CompletableFuture<LogSlot> chapter) {}

    /** Hands over the records of a rewound shard's base, a chapter at a time.  */
    public void replay(Owner.Rewind rewind, Consumer<List<LogSlot.Item>> step) {
        AtomicInteger left = new AtomicInteger(rewind.chapters().size());
        forEach(rewind.chapters(), records -> {
            long until = left.decrementAndGet() == 0 ? rewind.untilMillis() : Long.MAX_VALUE;
            step.accept(records.stream()
                    .takeWhile(record -> record.stampMillis() <= until)
                    .toList());
        });
    }

    /** In order. The step may wait. */
    public void forEach(List<String> keys, Consumer<List<LogSlot.Item>> step) {
        Deque<Reading> reading = new ArrayDeque<>();
        try {
            for (Iterator<String> left = keys.iterator(); left.hasNext() || !reading.isEmpty(); ) {
                while (left.hasNext() && (reading.isEmpty() || (reading.size() < AT_ONCE && room.hasPlace()))) {
                    String key = left.next();
                    ChapterRoom.Place place = room.take();
                    reading.add(new Reading(place, fibers.supply(() -> place.fill(read(key)))));
                }
                step.accept(fibers.await(reading.element().chapter()).items());
                reading.remove().place().leave();
            }
        } finally {
            reading.forEach(this::abandon);
        }
    }

    private void abandon(Reading unwanted) {
        fibers.start(() -> {
            fibers.waitFor(unwanted.chapter(), Fibers.FOREVER);
            unwanted.place().leave();
        });
    }

    private LogSlot read(String key) {
        return ConfirmedRead.of(fibers, requests, key, LogSlot::decode).require();
    }
}
