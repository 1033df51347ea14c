package io.sluice.index;

import io.sluice.capacity.LowPriority;
import io.sluice.index.codec.checked.ResidentMemory;
import io.sluice.index.folder.Disk;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.index.folder.DiskRoom;
import io.sluice.index.folder.DiskSpace;
import io.sluice.index.folder.FileAudit;
import io.sluice.index.reader.SegmentMemory;
import io.sluice.index.writer.MergeLanes;
import io.sluice.load.DiskReserve;
import io.sluice.load.Passes;
import io.sluice.memory.MachineMemory;
import io.sluice.memory.MemoryLedger;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The threads that all the shards of one node share. */
public final class IndexResources implements AutoCloseable {
    private static final int MAX_QUEUED_RELEASES = 4096;
    private static final int AUDITS_A_CHECK_LASTS = 30;
    private static final int AUDITS_LEFT_TO_A_RESTART = 5;

    private final Limits limits;
    private final MergeLanes mergeLanes;
    private final ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor(daemons("file-watch"));
    private final ScheduledExecutorService scrubber = Executors.newSingleThreadScheduledExecutor(daemons("file-scrub"));
    private final ScheduledExecutorService patrol = Executors.newSingleThreadScheduledExecutor(daemons("file-patrol"));
    private final ExecutorService releaser;
    private final ExecutorService pager = Executors.newSingleThreadExecutor(daemons("page-in"));
    private final DiskRoom room = new DiskRoom();
    private final DiskHeadroom headroom;
    private final SegmentMemory segmentMemory;
    private final ResidentMemory resident;
    private final Set<FileAudit> audits = ConcurrentHashMap.newKeySet();
    private long watches;

    public IndexResources() {
        this(Limits.standard());
    }

    public IndexResources(MemoryLedger memory) {
        this(Limits.standard(), memory);
    }

    /** Merges and releases run on these threads, as a simulation needs. */
    public IndexResources(ThreadFactory threads, int processors) {
        this(
                Limits.standard(),
                new MergeLanes(processors, merge -> threads.newThread(merge).start()),
                threads,
                MemoryLedger.forWholeHeap(),
                ResidentMemory.NONE);
    }

    IndexResources(Limits limits) {
        this(limits, MemoryLedger.forWholeHeap());
    }

    IndexResources(Limits limits, ResidentMemory resident) {
        this(limits, lanesOfThisMachine(), daemons("index-release"), MemoryLedger.forWholeHeap(), resident);
    }

    private IndexResources(Limits limits, MemoryLedger memory) {
        this(limits, lanesOfThisMachine(), daemons("index-release"), memory, residentBeside(memory));
    }

    private IndexResources(
            Limits limits,
            MergeLanes mergeLanes,
            ThreadFactory releaseThreads,
            MemoryLedger memory,
            ResidentMemory resident) {
        this.resident = resident;
        this.headroom = new DiskHeadroom(limits.disk());
        memory.report(resident::balance);
        this.segmentMemory = new SegmentMemory(memory);
        this.releaser = new ThreadPoolExecutor(
                2,
                2,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_RELEASES),
                releaseThreads,
                (task, _) -> task.run());
        this.mergeLanes = mergeLanes;
        this.limits = limits;
        long pause = limits.auditInterval().toMillis();
        watcher.scheduleWithFixedDelay(this::watchSome, pause, pause, TimeUnit.MILLISECONDS);
        watcher.scheduleWithFixedDelay(headroom::measure, pause, pause, TimeUnit.MILLISECONDS);
        watcher.scheduleWithFixedDelay(room::retryAll, pause, pause, TimeUnit.MILLISECONDS);
        watcher.scheduleWithFixedDelay(resident::makeRoom, pause, pause, TimeUnit.MILLISECONDS);
        Duration grace = limits.auditInterval().multipliedBy(AUDITS_LEFT_TO_A_RESTART);
        scrubber.scheduleWithFixedDelay(
                () -> audits.forEach(audit -> audit.scrub(grace)), pause, pause, TimeUnit.MILLISECONDS);
        Duration trusted = limits.auditInterval().multipliedBy(AUDITS_A_CHECK_LASTS);
        patrol.scheduleWithFixedDelay(() -> patrolAll(trusted), pause, pause, TimeUnit.MILLISECONDS);
    }

    /** It asks the file system about each file, so thousands of shards take turns. A read finds their damage meanwhile. */
    private void watchSome() {
        long pause = limits.auditInterval().toMillis();
        long turns = Passes.USUAL.idleGapMillis(audits.size(), pause) / pause;
        long turn = watches++ % turns;
        for (FileAudit audit : audits) {
            if (Math.floorMod(audit.hashCode(), turns) == turn) audit.watch();
        }
    }

    /** A patrol is paced by its bytes, but opening a small file costs more than reading it. */
    private void patrolAll(Duration trusted) {
        for (FileAudit audit : audits) {
            audit.patrol(trusted);
            if (Passes.USUAL.areMany(audits.size()))
                LockSupport.parkNanos(limits.auditInterval().toNanos() / 4);
        }
    }

    /** Its thread ends when it is idle. */
    private static ResidentMemory residentBeside(MemoryLedger memory) {
        long megabytes = Long.getLong(
                "sluice.resident.mb", MachineMemory.beside(memory.heapBytes()).forCheckedCopies() >> 20);
        return new ResidentMemory(
                megabytes << 20,
                new ThreadPoolExecutor(0, 1, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), daemons("resident")));
    }

    private static MergeLanes lanesOfThisMachine() {
        return new MergeLanes(Runtime.getRuntime().availableProcessors(), LowPriority.threads("merge-"));
    }

    private static ThreadFactory daemons(String name) {
        return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
    }

    Limits limits() {
        return limits;
    }

    ResidentMemory resident() {
        return resident;
    }

    public MergeLanes mergeLanes() {
        return mergeLanes;
    }

    Executor pager() {
        return pager;
    }

    public SegmentMemory segmentMemory() {
        return segmentMemory;
    }

    public DiskRoom room() {
        return room;
    }

    public DiskHeadroom headroom() {
        return headroom;
    }

    Set<FileAudit> audits() {
        return audits;
    }

    /** For unmapping and freeing files, which can take longer than a search or a refresh may wait. */
    Executor releaser() {
        return releaser;
    }

    /** Close the shards first. */
    @Override
    public void close() {
        watcher.shutdown();
        scrubber.shutdown();
        patrol.shutdown();
        pager.shutdown();
        releaser.shutdown();
    }

    /**
     * Sizes and intervals that only tests and benchmarks change.
     *
     * @param pagedInBytes segments of this size or more are read into memory ahead of a copy's first searches
     * @param unreadFromBytes segments of this size or more are served after a restart without being read first
     */
    record Limits(long pagedInBytes, long maxSegmentBytes, Duration auditInterval, long unreadFromBytes, Disk disk) {
        Limits(long pagedInBytes, long maxSegmentBytes, Duration auditInterval, long unreadFromBytes) {
            this(pagedInBytes, maxSegmentBytes, auditInterval, unreadFromBytes, DiskSpace::of);
        }

        Limits(long pagedInBytes, long maxSegmentBytes, Duration auditInterval) {
            this(pagedInBytes, maxSegmentBytes, auditInterval, 16 << 20);
        }

        static Limits standard() {
            return new Limits(32 << 20, DiskReserve.MAX_SEGMENT_BYTES, Duration.ofSeconds(2));
        }
    }
}
