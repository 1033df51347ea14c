package io.sluice.index;

import io.sluice.id.CheckpointId;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.reader.ReaderState;
import io.sluice.index.writer.ShardWriter;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.FakeLink;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A primary and a replica in one thread, with the CPU and bytes of each step of a refresh added up. */
final class MeasuredShard implements Closeable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    final LuceneStorage replica;
    final ShardWriter writer;
    private final Path root;
    private final Analyzer analyzer;
    private final IndexResources resources;
    private final LuceneStorage primary;
    private final Map<String, Double> totals = new LinkedHashMap<>();
    private final byte[] buffer = new byte[1 << 20];
    private @Nullable CommitPoint commitPoint;
    private long number;
    private long mergeNanosBefore;
    private long releaseNanosBefore;

    MeasuredShard(Path root, Analyzer analyzer, IndexResources.Limits limits) throws IOException {
        this.root = root;
        this.analyzer = analyzer;
        this.resources = new IndexResources(limits);
        this.primary = LuceneStorage.open(root.resolve("primary"), resources, _ -> {});
        this.replica = LuceneStorage.open(root.resolve("replica"), resources, _ -> {});
        this.writer = primary.openWriter(1, null, analyzer, new FakeLink());
    }

    void add(String what, double amount) {
        totals.merge(what, amount, Double::sum);
    }

    void time(String what, IORunnable step) throws IOException {
        long start = THREADS.getCurrentThreadCpuTime();
        step.run();
        add(what + " ms", (THREADS.getCurrentThreadCpuTime() - start) / 1e6);
    }

    /** Waits for merges first, as a second between refreshes would for all but the largest. */
    void refresh() throws IOException {
        while (writer.mergeStats().current() > 0) LockSupport.parkNanos(200_000);
        List<ShardWriter.Capture> captured = new ArrayList<>();
        time("capture", () -> captured.add(writer.capture()));
        ShardWriter.Capture capture = captured.getFirst();
        CommitPoint next = new CommitPoint(capture.files(), capture.readerState(), new byte[0], 0, 0);
        commitPoint = next;
        time("replica", () -> {
            for (IndexFile file : next.files()) {
                if (!replica.has(file)) copy(file);
            }
            replica.serve(new CheckpointId(1, ++number), next);
            replica.keepOnly(Bucket.namesOf(next.files()));
        });
        add("reader state KB", next.readerState().length / 1e3);
        add("segments", ReaderState.decode(next.readerState()).segments().size());
        capture.release().run();
    }

    private void copy(IndexFile file) throws IOException {
        try (InputStream in = primary.read(file, 0, file.length());
                ShardStorage.Download download = replica.download(file, 1)) {
            ShardStorage.Stripe stripe = download.stripes().getFirst();
            for (int count = in.read(buffer); count > 0; count = in.read(buffer)) stripe.append(buffer, 0, count);
            download.finish();
        }
        if (file.length() > 4 << 20) add("files over 4 MB per 1000", 1000);
        add(file.name().endsWith(SegmentFiles.DATA) ? "segment KB" : "bitmap KB", file.length() / 1e3);
    }

    void resetTotals() {
        totals.clear();
        mergeNanosBefore = cpuNanosOf("merge-");
        releaseNanosBefore = cpuNanosOf("index-release-");
    }

    private static long cpuNanosOf(String threadPrefix) {
        return Arrays.stream(THREADS.getThreadInfo(THREADS.getAllThreadIds()))
                .filter(thread -> thread != null && thread.getThreadName().startsWith(threadPrefix))
                .mapToLong(ThreadInfo::getThreadId)
                .map(THREADS::getThreadCpuTime)
                .sum();
    }

    /** Prints the mean of each total, then promotes the replica and prints how long that took. */
    void report(int refreshes) throws IOException {
        add("merge ms", (cpuNanosOf("merge-") - mergeNanosBefore) / 1e6);
        add("release ms", (cpuNanosOf("index-release-") - releaseNanosBefore) / 1e6);
        totals.forEach((what, total) -> System.out.printf("%s %.2f, ", what, total / refreshes));
        CommitPoint base = Objects.requireNonNull(commitPoint);
        long start = System.nanoTime();
        replica.openWriter(2, base, analyzer, new FakeLink())
                .capture()
                .release()
                .run();
        long bytes = base.files().stream().mapToLong(IndexFile::length).sum();
        System.out.printf("shard MB %d, promotion ms %d%n", bytes / 1_000_000, (System.nanoTime() - start) / 1_000_000);
    }

    @Override
    public void close() throws IOException {
        primary.close();
        replica.close();
        IOUtils.rm(root.resolve("primary"), root.resolve("replica"));
        resources.close();
    }
}
