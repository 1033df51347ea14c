package io.sluice.teststore.disk;

import io.sluice.teststore.protocol.S3Error;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that changes the contents, which is what makes conditional writes atomic. All the writes that wait
 * share one round of syncs, and none is visible or answered before it is durable.
 */
final class Committer implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Committer.class);

    private record Pending(ObjectWrite write, CompletableFuture<Change> outcome) {}

    private final Path logFile;
    private final StoreContents contents;
    private final DataFiles dataFiles;
    private final RecentPast recentPast;
    private final @Nullable Journal journal;
    /** Bounded by the server's limit on requests under way. */
    private final BlockingQueue<Pending> arrivals = new LinkedBlockingQueue<>();

    private final Thread thread =
            Thread.ofPlatform().name("store-committer").daemon().unstarted(this::run);
    private ChangeFile log;
    private boolean logSuspect;
    private volatile boolean closed;

    Committer(
            Path logFile, StoreContents contents, DataFiles dataFiles, RecentPast recentPast, @Nullable Journal journal)
            throws IOException {
        this.logFile = logFile;
        this.contents = contents;
        this.dataFiles = dataFiles;
        this.recentPast = recentPast;
        this.journal = journal;
        log = rewriteLog();
        thread.start();
    }

    /** Fails with an {@link S3Error}. */
    synchronized CompletableFuture<Change> submit(ObjectWrite write) {
        if (closed) return CompletableFuture.failedFuture(S3Error.internal("The store is stopping."));
        Pending pending = new Pending(write, new CompletableFuture<>());
        arrivals.add(pending);
        return pending.outcome;
    }

    @Override
    public void close() throws IOException {
        synchronized (this) {
            closed = true;
        }
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        log.close();
        if (journal != null) journal.close();
    }

    private void run() {
        List<Pending> waiting = new ArrayList<>();
        try {
            while (!closed || !waiting.isEmpty() || !arrivals.isEmpty()) {
                Pending first = waiting.isEmpty() ? arrivals.poll(50, TimeUnit.MILLISECONDS) : null;
                if (first != null) waiting.add(first);
                arrivals.drainTo(waiting);
                if (!waiting.isEmpty()) waiting = commitSome(waiting);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the writes left for the next batch: each is judged on durable contents, so a path changes once a batch. */
    private List<Pending> commitSome(List<Pending> waiting) {
        List<Pending> deferred = new ArrayList<>();
        Set<String> changedPaths = new HashSet<>();
        List<Change> changes = new ArrayList<>();
        List<Runnable> answers = new ArrayList<>();
        try {
            if (logSuspect || log.isWorthRewriting()) {
                log.close();
                log = rewriteLog();
            }
            for (Pending pending : waiting) {
                if (changedPaths.contains(pending.write.path())) {
                    deferred.add(pending);
                    continue;
                }
                try {
                    Change change = judge(pending.write);
                    changedPaths.add(pending.write.path());
                    changes.add(change);
                    answers.add(() -> accept(pending, change));
                } catch (S3Error refusal) {
                    answers.add(() -> refuse(pending, refusal));
                }
            }
            makeDurable(changes, waiting.stream().anyMatch(pending -> pending.write.staged() != null));
        } catch (IOException | RuntimeException e) {
            // The batch may be on disk, so its bodies stay until a restart shows whether they are used.
            LOG.error("could not commit {} writes: {}", waiting.size(), e.toString());
            logSuspect = true;
            waiting.forEach(
                    pending -> pending.outcome.completeExceptionally(S3Error.internal("The store's disk failed.")));
            return new ArrayList<>();
        }
        answers.forEach(Runnable::run);
        return deferred;
    }

    private Change judge(ObjectWrite write) throws IOException {
        Change change = write.change().apply(contents);
        StoredObject current = contents.object(write.path());
        S3Error violation = write.condition().violationBy(current, System.currentTimeMillis());
        if (journal != null) journal.add(write, change, current, violation);
        if (violation != null) throw violation;
        return change;
    }

    private void makeDurable(List<Change> changes, boolean hasNewFiles) throws IOException {
        if (hasNewFiles && !changes.isEmpty()) dataFiles.syncNames();
        Change.JournalEnd journalEnd = journal == null ? null : journal.sync();
        if (journalEnd != null) changes.add(journalEnd);
        if (!changes.isEmpty()) log.append(changes);
        if (journalEnd != null) contents.apply(journalEnd);
    }

    private void accept(Pending pending, Change change) {
        recentPast.add(pending.write.path(), contents.object(pending.write.path()));
        for (DataFile unused : contents.apply(change)) dataFiles.release(unused);
        pending.outcome.complete(change);
    }

    private void refuse(Pending pending, S3Error refusal) {
        DataFile staged = pending.write.staged();
        if (staged != null) dataFiles.release(staged);
        pending.outcome.completeExceptionally(refusal);
    }

    private ChangeFile rewriteLog() throws IOException {
        // The log first: until it is replaced, it may still hold a batch whose lines the journal must keep.
        ChangeFile rewritten = ChangeFile.rewrite(logFile, contents.asChanges());
        try {
            if (journal != null) {
                Change.JournalEnd end = journal.rewindTo(contents.journalEnd());
                rewritten.append(List.of(end));
                contents.apply(end);
            }
        } catch (IOException e) {
            rewritten.close();
            throw e;
        }
        logSuspect = false;
        return rewritten;
    }
}
