package io.sluice.teststore.disk;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.teststore.protocol.S3Error;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A record of what the store did, for checkers. Lines are synced before their changes, and the change log says where
 * the journal ends, so after any crash it holds exactly the writes that took effect. Used by the commit thread alone.
 */
final class Journal implements Closeable {
    private static final int SMALL_BODY_BYTES = 256;

    private final Path file;
    private final FileChannel channel;
    private final DataFiles dataFiles;
    private final @Nullable Path keptBodies;
    private final ByteArrayOutputStream pending = new ByteArrayOutputStream();
    private long lines;

    Journal(Path file, DataFiles dataFiles, @Nullable Path keptBodies) throws IOException {
        this.file = file.toAbsolutePath().normalize();
        this.dataFiles = dataFiles;
        this.keptBodies = keptBodies == null ? null : Disk.createDirectories(keptBodies);
        Disk.createDirectories(this.file.resolveSibling("."));
        channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        Disk.syncParentOf(file);
    }

    /** Drops the lines of a batch that did not commit. */
    Change.JournalEnd rewindTo(Change.@Nullable JournalEnd committed) throws IOException {
        pending.reset();
        if (committed != null) {
            if (committed.file().equals(file.toString())) channel.truncate(committed.length());
            lines = committed.lines();
        }
        channel.position(channel.size());
        return sync();
    }

    /** Notes a change to an object, or the attempt at one that its condition stopped. */
    void add(ObjectWrite write, Change change, @Nullable StoredObject before, @Nullable S3Error violation)
            throws IOException {
        if (!(change instanceof Change.Put || change instanceof Change.Delete)) return;
        String[] path = write.path().split("/", 2);
        ObjectNode line = Json.object()
                .put("seq", ++lines)
                .put("timeMs", System.currentTimeMillis())
                .put("client", write.client())
                .put(
                        "op",
                        change instanceof Change.Put put
                                ? (put.completedUploadId() == null ? "put" : "complete")
                                : "delete")
                .put("bucket", path[0])
                .put("key", path[1])
                .put(
                        "condition",
                        write.condition().ifAbsent()
                                ? "absent"
                                : write.condition().ifMatch())
                .put("outcome", outcomeOf(violation));
        StoredObject subject = change instanceof Change.Put put ? put.object() : before;
        line.put("etag", subject == null ? null : subject.etag()).put("length", subject == null ? 0 : subject.length());
        if (change instanceof Change.Put put) addBody(line, path[1], put.object(), violation == null);
        pending.write(Json.toBytes(line));
        pending.write('\n');
    }

    Change.JournalEnd sync() throws IOException {
        if (keptBodies != null) Disk.sync(keptBodies);
        Disk.write(channel, ByteBuffer.wrap(pending.toByteArray()));
        pending.reset();
        channel.force(false);
        return new Change.JournalEnd(file.toString(), channel.position(), lines);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void addBody(ObjectNode line, String key, StoredObject object, boolean applied) throws IOException {
        boolean decidesOwnership = key.endsWith("/head") || key.endsWith("/owner") || key.equals("catalog");
        if (object.files().size() == 1 && (decidesOwnership || object.length() < SMALL_BODY_BYTES)) {
            line.put(
                    "body",
                    Files.readAllBytes(
                            dataFiles.pathOf(object.files().getFirst().name())));
        }
        if (keptBodies == null || !applied) return;
        ArrayNode files = line.putArray("bodyFiles");
        for (DataFile part : object.files()) {
            Path kept = keptBodies.resolve(part.name());
            if (!Files.exists(kept)) Files.createLink(kept, dataFiles.pathOf(part.name()));
            files.add(kept.toString());
        }
    }

    private static String outcomeOf(@Nullable S3Error violation) {
        if (violation == null) return "applied";
        return switch (violation.status()) {
            case 404 -> "not_found";
            case 409 -> "conflict";
            default -> "precondition_failed";
        };
    }
}
