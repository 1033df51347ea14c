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
record FileStamp(long length, long changedNanos) {
    static FileStamp of(Path file) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(file, "unix:size,ctime");
        FileTime changed = (FileTime) Objects.requireNonNull(attributes.get("ctime"));
        return new FileStamp((Long) Objects.requireNonNull(attributes.get("size")), changed.to(TimeUnit.NANOSECONDS));
    }
}
