package io.sluice.write.primary;

import io.sluice.index.ShardView;
import io.sluice.runtime.Scheduler;
import io.sluice.write.Document;
import io.sluice.write.MarkerKey;
import io.sluice.write.message.ShardReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads what has changed in a primary's shard since any sequence number, whichever term gave it: from the newest checkpoint while the
 * reader is far behind, and then from memory. Deletes are there only for as long as the catalog lists a rebuild of the index.
 *
 * <p>One thread opens it, reads and closes it, and blocks in it. Calls fail once the primary has stopped.
 */
public final class ShardChanges implements AutoCloseable {
    /** A checkpoint that is being read keeps merged segments on the disk. */
    private static final long MAX_SCAN_MILLIS = 30_000;

    private static final long POLL_MILLIS = 20;

    private final PrimaryShard primary;
    private final PrimaryRequests parts;
    private final ShardQueue queue;
    private final Scheduler scheduler;
    private @Nullable ChangeScan scan;
    private long scanBegunMillis;
    private long scannedThrough;

    /** No run is as of an earlier write than one before it. */
    private long asOfSeqNo;

    /**
     * The last write that an older catalog let in.
     *
     * @param isFinal completes with true if the shard had no later primary then, and no batch was halfway through adding fields
     */
    public record Barrier(long seqNo, CompletableFuture<Boolean> isFinal) {}

    private record Taken(ChangeRun run, CompletableFuture<Void> logged) {}

    ShardChanges(PrimaryShard primary, ShardQueue queue, Scheduler scheduler) {
        this.primary = primary;
        this.parts = primary.requests();
        this.queue = queue;
        this.scheduler = scheduler;
    }

    /** Any thread may call it. */
    public boolean isActive() {
        return primary.isActive();
    }

    /** Any thread may call it. */
    public CompletableFuture<Barrier> barrier() {
        return queue.call(() -> {
            boolean settled = !queue.isAddingFields();
            return new Barrier(
                    primary.maxSeqNo(),
                    primary.confirm().thenApply(reply -> settled && reply instanceof ShardReply.Done));
        });
    }

    /** A successor may have let markers expire before the rebuild began, so a primary that was deposed by then must read nothing. */
    public void open() {
        asOfSeqNo = inTurn(() -> {
            primary.keepTail(new ChangeTail(primary.maxSeqNo()));
            return primary.maxSeqNo();
        });
        parts.link().confirm().join();
    }

    /** The next changes if memory has them, and otherwise null. There may be none. */
    public @Nullable ChangeRun recentAfter(long seqNo, ChangeRun.Size size) {
        Optional<Taken> taken = inTurn(() -> {
            Map<ChangeTail.Key, Long> recent = primary.tail().after(seqNo);
            return recent == null ? Optional.empty() : Optional.of(take(recent, size, primary.maxSeqNo()));
        });
        if (taken.isEmpty()) return null;
        endScan();
        return onceLogged(taken.get());
    }

    /** How the first of those ids stand now. The run ends where it began, at {@code seqNo}. */
    public ChangeRun latestOf(Collection<String> ids, long seqNo, ChangeRun.Size size) {
        Map<ChangeTail.Key, Long> wanted = new LinkedHashMap<>();
        ids.stream()
                .limit(size.changes())
                .forEach(id -> wanted.put(new ChangeTail.Key(MarkerKey.ofDocument(id), false), seqNo));
        return onceLogged(inTurn(() -> take(wanted, size, seqNo)));
    }

    private Taken take(Map<ChangeTail.Key, Long> seqNos, ChangeRun.Size size, long lastSeqNo) throws IOException {
        List<ChangeRun.Change> changes = new ArrayList<>();
        long bytes = 0;
        for (Map.Entry<ChangeTail.Key, Long> entry : seqNos.entrySet()) {
            MarkerKey key = entry.getKey().subject();
            Document found = key.isDocument() ? parts.documents().find(key.id(), true) : null;
            changes.add(new ChangeRun.Change(
                    key,
                    entry.getValue(),
                    found == null ? primary.markers().find(key) : found,
                    entry.getKey().ofMarker()));
            bytes += changes.getLast().costBytes();
            if (bytes >= size.bytes() || changes.size() == size.changes()) break;
        }
        int left = seqNos.size() - changes.size();
        long through = left == 0 ? lastSeqNo : changes.getLast().seqNo();
        return new Taken(
                new ChangeRun(changes, through, primary.maxSeqNo(), left),
                primary.tail().logged());
    }

    /** A successor would give the numbers of unlogged writes to others. */
    private ChangeRun onceLogged(Taken taken) {
        taken.logged().join();
        asOfSeqNo = taken.run().asOfSeqNo();
        return taken.run();
    }

    /** The next changes, from a checkpoint. */
    public ChangeRun publishedAfter(long seqNo, ChangeRun.Size size) throws IOException {
        if (seqNo != scannedThrough) endScan();
        dropOldScan();
        try {
            if (scan == null) scan = scanAfter(seqNo);
            ChangeRun run = scan.next(size);
            scannedThrough = run.throughSeqNo();
            asOfSeqNo = Math.max(asOfSeqNo, run.asOfSeqNo());
            if (scan.isOver()) endScan();
            return run;
        } catch (IOException | RuntimeException e) {
            endScan();
            parts.writer().failIfDamaged(e);
            throw e;
        }
    }

    /** Lets go of a checkpoint that has grown old. Call it now and then while there is no read. */
    public void dropOldScan() {
        if (scan != null && (scheduler.millis() - scanBegunMillis > MAX_SCAN_MILLIS || scan.asOfSeqNo() < asOfSeqNo))
            endScan();
    }

    /** The markers are read after the checkpoint was taken, so none that it needs is missing. */
    private ChangeScan scanAfter(long seqNo) throws IOException {
        ShardView view = viewWith(Math.max(asOfSeqNo, seqNo + 1));
        try {
            List<ChangeScan.Mark> marks = new ArrayList<>();
            long marked = seqNo;
            while (marked < view.maxSeqNo() && marks.size() < ChangeScan.MOST_CHANGES) {
                long from = marked;
                List<ChangeScan.Mark> more = inTurn(() -> primary.markers().after(from));
                marks.addAll(more);
                marked = more.stream().mapToLong(ChangeScan.Mark::seqNo).max().orElse(view.maxSeqNo());
            }
            scanBegunMillis = scheduler.millis();
            return new ChangeScan(view, seqNo, marks, marked, ChangeScan.MOST_CHANGES);
        } catch (IOException | RuntimeException e) {
            view.close();
            throw e;
        }
    }

    private ShardView viewWith(long seqNo) {
        for (boolean asked = false; ; asked = true) {
            requireActive();
            ShardView view = parts.storage().acquire();
            if (view != null && view.maxSeqNo() >= seqNo) return view;
            if (view != null) view.close();
            if (asked) scheduler.pause(POLL_MILLIS);
            else parts.link().awaitVisible(seqNo, true).join();
        }
    }

    private <T> T inTurn(Callable<T> work) {
        return queue.call(() -> {
                    requireActive();
                    return work.call();
                })
                .join();
    }

    private void requireActive() {
        if (!isActive()) throw new CancellationException("the primary has stopped");
    }

    private void endScan() {
        if (scan != null) scan.close();
        scan = null;
    }

    /** It may be opened again. */
    @Override
    public void close() {
        endScan();
        queue.call(() -> {
                    primary.keepTail(null);
                    return true;
                })
                .join();
    }
}
