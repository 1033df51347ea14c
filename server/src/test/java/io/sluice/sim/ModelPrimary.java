package io.sluice.sim;

import io.sluice.shard.Admission;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A primary in the model: it adds operation ids to segments, and merges them through the link as Lucene does. */
final class ModelPrimary implements Primary {
    private static final int SEGMENTS_BEFORE_MERGE = 4;

    /** Padded, so that a slot of a few records is more than a takeover's first look at it brings. */
    static final int RECORD_BYTES = 32;

    private final ModelStorage storage;
    private final long term;
    private final PrimaryLink link;
    private final List<IndexFile> segments;
    private final BitSet operations;
    private final ByteArrayOutputStream unflushed = new ByteArrayOutputStream();
    private long seqNo;
    private int filesWritten;
    private boolean changed = true;
    private boolean merging;
    private boolean takesWrites;
    private boolean serving;
    private boolean closed;

    ModelPrimary(ModelStorage storage, long term, @Nullable CommitPoint base, PrimaryLink link) throws IOException {
        this.storage = storage;
        this.term = term;
        this.link = link;
        this.segments = new ArrayList<>(base == null ? List.of() : base.files());
        this.operations = ModelStorage.operationsIn(storage.contents(segments).stream());
        this.seqNo = base == null ? -1 : base.maxSeqNo();
        storage.pin(segments, 1);
    }

    @Override
    public void replay(List<byte[]> records) {
        for (byte[] record : records) {
            ByteBuffer fields = ByteBuffer.wrap(record);
            long recordSeqNo = fields.getLong();
            if (recordSeqNo > seqNo + 1)
                throw new AssertionError("P1: the log jumps from " + seqNo + " to " + recordSeqNo);
            if (recordSeqNo > seqNo) apply(fields.getInt());
        }
    }

    static long seqNoOf(byte[] record) {
        return ByteBuffer.wrap(record).getLong();
    }

    static int operationOf(byte[] record) {
        return ByteBuffer.wrap(record).getInt(Long.BYTES);
    }

    boolean serving() {
        return serving;
    }

    /** It does from before it is {@link #serving}. */
    boolean takesWrites() {
        return takesWrites;
    }

    long term() {
        return term;
    }

    PrimaryLink link() {
        return link;
    }

    /** Completes with the sequence number once the write may be acknowledged. */
    CompletableFuture<Long> write(int operation) {
        ((Admission.Granted) link.admit(RECORD_BYTES, false)).close();
        apply(operation);
        long assigned = seqNo;
        return link.append(
                        ByteBuffer.allocate(RECORD_BYTES)
                                .putLong(assigned)
                                .putInt(operation)
                                .array(),
                        assigned)
                .thenApply(_ -> assigned);
    }

    /** Completes with what the primary holds now, once that may be told to a client. */
    CompletableFuture<BitSet> read() {
        BitSet seen = (BitSet) operations.clone();
        return link.confirm().thenApply(_ -> seen);
    }

    private void apply(int operation) {
        seqNo++;
        operations.set(operation);
        unflushed.writeBytes(
                ByteBuffer.allocate(Integer.BYTES).putInt(operation).array());
        changed = true;
    }

    @Override
    public void startWrites() {
        takesWrites = true;
    }

    @Override
    public void start() {
        takesWrites = true;
        serving = true;
    }

    @Override
    public boolean changed() {
        return changed;
    }

    /** Now and then, so that shards change between the lanes of packs. */
    @Override
    public boolean isBusy() {
        return seqNo / 8 % 3 == 2;
    }

    @Override
    public Capture capture() throws IOException {
        if (unflushed.size() > 0) segments.add(storage.write(nextName(), unflushed.toByteArray()));
        unflushed.reset();
        changed = false;
        List<IndexFile> files = List.copyOf(segments);
        storage.pin(files, 1);
        if (!merging && segments.size() >= SEGMENTS_BEFORE_MERGE)
            merge(files.subList(filesWritten % 3 == 0 ? 0 : files.size() - 2, files.size()));
        return new Capture(new CommitPoint(files, new byte[0], new byte[0], seqNo, 0), () -> storage.pin(files, -1));
    }

    private void merge(List<IndexFile> sources) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        List<IndexFile> merged;
        try {
            storage.contents(sources).forEach(bytes::writeBytes);
            merged = List.of(storage.write(nextName(), bytes.toByteArray()));
        } catch (IOException e) {
            link.fail(e);
            return;
        }
        merging = true;
        link.admitMerge(merged).whenComplete((_, failure) -> {
            merging = false;
            // Now and then a merge is dropped after all, as when every document in it was deleted meanwhile.
            boolean used = failure == null && !closed && filesWritten % 7 != 0;
            storage.pin(used ? sources : merged, -1);
            link.onMergeEnded(merged);
            if (!used) return;
            segments.removeAll(sources);
            segments.addAll(merged);
            changed = true;
        });
    }

    private String nextName() {
        return "s" + term + "_" + filesWritten++;
    }

    @Override
    public void stop() {
        takesWrites = false;
        serving = false;
    }

    @Override
    public void close() {
        stop();
        closed = true;
        storage.pin(segments, -1);
    }
}
