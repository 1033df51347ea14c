package io.sluice.index.folder;

import io.sluice.binary.Encoder;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * What the file system says about a file. Any write changes it, even one that restores the modification time, since
 * only the kernel sets the change time.
 */
record FileStamp(long length, long changedNanos) {
    static final String RECORD_SUFFIX = ".verified";
    private static final int RECORD_VERSION = 1;

    static FileStamp of(Path file) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(file, "unix:size,ctime");
        FileTime changed = (FileTime) Objects.requireNonNull(attributes.get("ctime"));
        return new FileStamp((Long) Objects.requireNonNull(attributes.get("size")), changed.to(TimeUnit.NANOSECONDS));
    }

    static Path recordOf(Path file) {
        return file.resolveSibling(file.getFileName() + RECORD_SUFFIX);
    }

    /** Records that the file, which is synced, had the right checksum while it bore this stamp. */
    void record(Path path, IndexFile file) throws IOException {
        Files.write(recordOf(path), encode(file));
    }

    /** A record that is torn, stale or of another version differs from the expected bytes, and so counts as none. */
    boolean isRecorded(Path path, IndexFile file) throws IOException {
        byte[] expected = encode(file);
        try (InputStream in = Files.newInputStream(recordOf(path))) {
            return Arrays.equals(in.readNBytes(expected.length + 1), expected);
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    private byte[] encode(IndexFile file) {
        Encoder out = new Encoder().number(RECORD_VERSION);
        file.writeTo(out);
        return out.number(length).fixedLong(changedNanos).toBytes();
    }
}
