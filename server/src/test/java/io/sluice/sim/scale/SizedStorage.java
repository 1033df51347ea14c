package io.sluice.sim.scale;

import io.sluice.id.CheckpointId;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A shard's disk and reader, where a file is a name and a length. */
final class SizedStorage implements ShardStorage {
    private final Set<String> folder;
    private final Hollow hollow;
    private final Runnable onServe;
    private final Map<String, List<Range>> partial = new HashMap<>();
    private final Set<String> ofPrimary = new HashSet<>();
    private CheckpointId served = CheckpointId.NONE;
    private @Nullable CommitPoint commitPoint;

    private static final class Range implements Stripe {
        private final long end;
        private long position;

        Range(long start, long end) {
            this.position = start;
            this.end = end;
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public long end() {
            return end;
        }

        @Override
        public void append(byte[] bytes, int offset, int length) {
            position += length;
        }
    }

    /** The folder has the names of whole files, and outlives the process. */
    SizedStorage(Set<String> folder, Hollow hollow, Runnable onServe) {
        this.folder = folder;
        this.hollow = hollow;
        this.onServe = onServe;
    }

    /** The files that this node's primary has written or still uses, which tidying must leave. */
    Set<String> ofPrimary() {
        return ofPrimary;
    }

    long servedSeqNo() {
        return commitPoint == null ? -1 : commitPoint.maxSeqNo();
    }

    boolean servesFileOf(long bytes) {
        return commitPoint != null && commitPoint.files().stream().anyMatch(file -> file.length() == bytes);
    }

    @Override
    public boolean has(IndexFile file) {
        return folder.contains(file.name()) || ofPrimary.contains(file.name());
    }

    @Override
    public Download download(IndexFile file, int count) {
        List<Range> stripes = partial.computeIfAbsent(
                file.name(),
                _ -> IntStream.range(0, count)
                        .mapToObj(i -> new Range(file.length() * i / count, file.length() * (i + 1) / count))
                        .toList());
        return new Download() {
            @Override
            public List<Range> stripes() {
                return stripes;
            }

            @Override
            public void finish() {
                if (stripes.stream().anyMatch(stripe -> stripe.position != stripe.end))
                    throw new IllegalStateException(file + " is not whole");
                partial.remove(file.name());
                folder.add(file.name());
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public InputStream read(IndexFile file, long offset, long length) {
        return hollow.hole(length);
    }

    @Override
    public void warm(List<IndexFile> segment) {}

    @Override
    public void serve(CheckpointId id, CommitPoint next) {
        for (IndexFile file : next.files()) {
            if (!has(file)) throw new IllegalStateException(id + " is served without " + file);
            folder.add(file.name());
        }
        served = id;
        commitPoint = next;
        onServe.run();
    }

    @Override
    public void keepOnly(Set<String> fileNames) {
        ofPrimary.removeAll(folder);
        folder.retainAll(fileNames);
        partial.keySet().retainAll(fileNames);
    }

    @Override
    public CheckpointId oldestInUse() {
        return served;
    }

    @Override
    public void close() {}
}
