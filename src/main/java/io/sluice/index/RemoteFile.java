package io.sluice.index;

import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.store.BufferedIndexInput;
import org.apache.lucene.store.IndexInput;

/**
 * A file that is read from the bucket block by block as searches touch it, and kept in a sparse local file. It is a
 * prototype: no checksum covers its blocks, and it takes files of up to 2 GB.
 */
final class RemoteFile {
    private static final int BLOCK_BYTES = Integer.getInteger("sluice.blockBytes", 1 << 20);

    private final IndexFile file;
    private final ShardStorage.Ranges ranges;
    private final ByteBuffer local;
    private final Map<Integer, CompletableFuture<Void>> blocks = new ConcurrentHashMap<>();

    RemoteFile(IndexFile file, ShardStorage.Ranges ranges, FileChannel channel) throws IOException {
        this.file = file;
        this.ranges = ranges;
        this.local = channel.map(FileChannel.MapMode.READ_WRITE, 0, file.length());
    }

    IndexInput open() {
        return new BufferedIndexInput(file.name()) {
            @Override
            protected void readInternal(ByteBuffer into) {
                int start = (int) getFilePointer();
                int count = into.remaining();
                for (int block = start / BLOCK_BYTES; block <= (start + count - 1) / BLOCK_BYTES; block++) await(block);
                into.put(local.slice(start, count));
            }

            @Override
            protected void seekInternal(long position) {}

            @Override
            public long length() {
                return file.length();
            }

            @Override
            public void close() {}
        };
    }

    private void await(int block) {
        int start = block * BLOCK_BYTES;
        blocks.computeIfAbsent(
                        block,
                        _ -> ranges.read(start, (int) Math.min(BLOCK_BYTES, file.length() - start))
                                .thenAccept(bytes -> local.put(start, bytes)))
                .join();
    }
}
