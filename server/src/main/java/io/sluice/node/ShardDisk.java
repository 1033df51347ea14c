package io.sluice.node;

import io.sluice.id.ShardId;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** A node's data folder, with a subfolder for each shard. */
final class ShardDisk {
    private final Path shards;
    private final Path trash;
    private final FileChannel lock;

    ShardDisk(Path directory) throws IOException {
        this.shards = Files.createDirectories(directory.resolve("shards"));
        this.trash = directory.resolve("trash");
        this.lock = FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) throw new IOException("another node is using " + directory);
    }

    Path folder(ShardId shard) {
        return shards.resolve(shard.toString());
    }

    Path scratch() {
        return shards.resolveSibling("scratch");
    }

    List<ShardId> stored() throws IOException {
        try (Stream<Path> folders = Files.list(shards)) {
            return folders.map(folder -> folder.getFileName().toString())
                    .filter(ShardId::isValid)
                    .map(ShardId::parse)
                    .sorted()
                    .toList();
        }
    }

    /** Quick, so that it can be done under a lock. {@link #emptyTrash} frees the space. */
    void discard(ShardId shard) throws IOException {
        Files.move(
                folder(shard),
                Files.createDirectories(trash).resolve(UUID.randomUUID().toString()));
    }

    void emptyTrash() throws IOException {
        IOUtils.rm(trash);
    }

    long freeBytes() {
        return shards.toFile().getUsableSpace();
    }

    long totalBytes() {
        return shards.toFile().getTotalSpace();
    }
}
