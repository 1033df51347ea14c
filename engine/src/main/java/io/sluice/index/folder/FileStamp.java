package io.sluice.index.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * What the file system says about a file. Any write changes it, even one that restores the modification time, since
 * only the kernel sets the change time.
 */
record FileStamp(long length, long changedNanos, FileTime modified, int links) {
    static FileStamp of(Path file) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(file, "unix:size,ctime,lastModifiedTime,nlink");
        FileTime changed = (FileTime) Objects.requireNonNull(attributes.get("ctime"));
        return new FileStamp(
                (Long) Objects.requireNonNull(attributes.get("size")),
                changed.to(TimeUnit.NANOSECONDS),
                (FileTime) Objects.requireNonNull(attributes.get("lastModifiedTime")),
                (Integer) Objects.requireNonNull(attributes.get("nlink")));
    }

    /** Whether a write to it would reach another folder too. */
    static boolean isLinked(Path file) throws IOException {
        return Files.exists(file) && of(file).links > 1;
    }

    /** Whether another folder has taken or dropped the file, which sets the change time too. */
    boolean isRelinkingOf(FileStamp earlier) {
        return links != earlier.links && length == earlier.length && modified.equals(earlier.modified);
    }
}
