package io.sluice.sim.scale;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.shard.Admission;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A primary whose segments are only sizes. It flushes and merges about as the real index does under the standard traffic
 * (journal/figures-0.1.0/shard-costs.md): every few flushes merge into a tail, and eight tails that have outgrown a pack merge into one.
 */
final class SizedPrimary implements Primary {
    /** It varies, or all shards would merge in the same seconds for ever. */
    private static final int FEWEST_SOURCES = 5;

    private static final int MOST_SOURCES = 9;
    private static final long TAIL_BYTES = 4L << 20;
    private static final int TAILS_PER_MERGE = 8;

    private final RandomGenerator random;
    private final SizedStorage storage;
    private final long term;
    private final PrimaryLink link;
    private final List<IndexFile> segments;
    private final Set<IndexFile> merging = new HashSet<>();
    private long seqNo;
    private long unflushedBytes;
    private int filesWritten;
    private boolean changed = true;
    private boolean serving;

    SizedPrimary(
            RandomGenerator random, SizedStorage storage, long term, @Nullable CommitPoint base, PrimaryLink link) {

        this.random = random;
        this.storage = storage;
        this.term = term;
        this.link = link;
        this.segments = new ArrayList<>(base == null ? List.of() : base.files());
        this.seqNo = base == null ? -1 : base.maxSeqNo();
    }

    @Override
    public void replay(List<byte[]> records) {
        for (byte[] record : records) {
            Decoder fields = new Decoder(record);
            if (fields.number() > seqNo) apply(fields.number());
        }
    }

    boolean serving() {
        return serving;
    }

    /** Completes with the sequence number once the write may be acknowledged. Throws a 429 as a real primary does. */
    CompletableFuture<Long> write(long bytes) {
        ((Admission.Granted) link.admit(bytes, false)).close();
        apply(bytes);
        long assigned = seqNo;
        return link.append(new Encoder().number(assigned).number(bytes).toBytes(), assigned)
                .thenApply(_ -> assigned);
    }

    /** A merge of older segments, which the model leaves out, has just ended with a segment of that size. */
    void finishLargeMerge(long bytes) {
        admit(List.of(), bytes);
    }

    @Override
    public void startWrites() {
        serving = true;
    }

    @Override
    public void start() {
        serving = true;
    }

    @Override
    public boolean changed() {
        return changed;
    }

    @Override
    public boolean isBusy() {
        return false;
    }

    @Override
    public Capture capture() {
        if (unflushedBytes > 0) segments.add(writeFile(unflushedBytes));
        unflushedBytes = 0;
        changed = false;
        CommitPoint commitPoint = new CommitPoint(segments, new byte[0], new byte[0], seqNo, 0);
        mergeIfEnough(0, TAIL_BYTES, random.nextInt(FEWEST_SOURCES, MOST_SOURCES + 1));
        mergeIfEnough(TAIL_BYTES, TAIL_BYTES * TAILS_PER_MERGE, TAILS_PER_MERGE);
        return new Capture(commitPoint, () -> {});
    }

    @Override
    public void stop() {
        serving = false;
    }

    @Override
    public void close() {
        stop();
    }

    private void apply(long bytes) {
        seqNo++;
        unflushedBytes += bytes;
        changed = true;
    }

    private void mergeIfEnough(long overBytes, long upToBytes, int count) {
        List<IndexFile> sources = segments.stream()
                .filter(file -> file.length() > overBytes && file.length() <= upToBytes && !merging.contains(file))
                .toList();
        if (sources.size() >= count) admit(sources, IndexFile.totalLength(sources));
    }

    private void admit(List<IndexFile> sources, long bytes) {
        IndexFile merged = writeFile(bytes);
        merging.addAll(sources);
        link.admitMerge(List.of(merged)).thenRun(() -> {
            sources.forEach(merging::remove);
            segments.removeAll(sources);
            segments.add(merged);
            link.onMergeEnded(List.of(merged));
            changed = true;
        });
    }

    private IndexFile writeFile(long bytes) {
        IndexFile file = new IndexFile("s" + term + "_" + filesWritten++, bytes, 0);
        storage.ofPrimary().add(file.name());
        return file;
    }
}
