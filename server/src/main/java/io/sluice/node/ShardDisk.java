package io.sluice.node;

import io.sluice.binary.Crc32c;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.Definition;
import io.sluice.catalog.KeptDefinitions;
import io.sluice.id.ShardId;
import io.sluice.load.DiskReserve;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A node's data folder, with a subfolder for each shard. */
final class ShardDisk {
    private final Path shards;
    private final Path clusterFile;
    private final FileChannel lock;

    ShardDisk(Path directory) throws IOException {
        this.shards = Files.createDirectories(directory.resolve("shards"));
        this.clusterFile = directory.resolve("cluster");
        this.lock = FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) throw new IOException("another node is using " + directory);
    }

    /** A number for this run of the process. */
    long newIncarnation() {
        return Incarnations.next(shards.resolveSibling("lock"));
    }

    /** Notes this run in the folder, and returns those before it. */
    List<Long> recordRun(long incarnation) {
        return Incarnations.record(shards.resolveSibling("runs"), incarnation);
    }

    Path folder(ShardId shard) {
        return shards.resolve(shard.toString());
    }

    Path ballast() {
        return shards.resolveSibling("ballast");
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

    /** It needs no free space, and may take seconds. */
    void discard(ShardId shard) throws IOException {
        IOUtils.rm(folder(shard));
    }

    Path directory() {
        return Objects.requireNonNull(shards.getParent());
    }

    /** The cluster that a node with this folder has been a member of, if that is known. */
    @Nullable
    String cluster() throws IOException {
        if (!Files.exists(clusterFile)) return null;
        String noted = new String(Files.readAllBytes(clusterFile), StandardCharsets.UTF_8);
        String uuid = noted.split(" ", 2)[0];
        // A full or damaged disk may have left anything.
        return noted.equals(noteOf(uuid)) ? uuid : null;
    }

    void noteCluster(String uuid) throws IOException {
        if (!uuid.equals(cluster())) Files.writeString(clusterFile, noteOf(uuid));
    }

    /** In place, since it comes many times a second: a file that is emptied or renamed over is sent to the disk at once. */
    void saveLogLengths(byte[] notes) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(logLengths().toFile(), "rw")) {
            file.write(new Encoder().bytes(notes).toBytes());
        }
    }

    /** As a flush does, and unsynced like one, so that a disk which is only busy answers. */
    void makeAndDropFile() {
        try {
            Files.delete(Files.write(shards.resolveSibling("pulse"), new byte[1]));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    byte[] loadLogLengths() throws IOException {
        return Files.exists(logLengths()) ? new Decoder(Files.readAllBytes(logLengths())).bytes() : new byte[0];
    }

    byte[] loadStaleness() throws IOException {
        return Files.exists(staleness()) ? Files.readAllBytes(staleness()) : new byte[0];
    }

    /**
     * It is synced, since a loss of power must not bring back a limit that has been withdrawn. If it cannot be written, the older one
     * is deleted, which a full disk allows. The other nodes keep it too.
     */
    void saveStaleness(byte[] setting) {
        try {
            try {
                IOUtils.fsync(Files.write(staleness(), setting), false);
            } catch (IOException e) {
                Files.deleteIfExists(staleness());
                throw e;
            } finally {
                IOUtils.fsync(directory(), true);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(ShardDisk.class)
                    .warn("cannot save the default for max_staleness: {}", e.toString());
        }
    }

    Map<String, Definition> loadDefinitions() {
        try {
            return KeptDefinitions.decode(Files.readAllBytes(definitions()));
        } catch (IOException _) {
            return Map.of();
        }
    }

    void saveDefinitions(Catalog catalog) throws IOException {
        Files.write(definitions(), KeptDefinitions.encode(catalog));
    }

    private Path definitions() {
        return shards.resolveSibling("definitions");
    }

    private Path staleness() {
        return shards.resolveSibling("max-staleness");
    }

    private Path logLengths() {
        return shards.resolveSibling("log-lengths");
    }

    private static String noteOf(String uuid) {
        return uuid + " " + HexFormat.of().toHexDigits(Crc32c.of(uuid.getBytes(StandardCharsets.UTF_8))) + "\n";
    }

    /** The ballast is part of the reserve, which the controller takes off by itself. It must not hide that the disk is exhausted. */
    long freeBytes() {
        long free = shards.toFile().getUsableSpace();
        return DiskReserve.isExhausted(free, totalBytes())
                ? free
                : free + ballast().toFile().length();
    }

    long totalBytes() {
        return shards.toFile().getTotalSpace();
    }
}
