package io.sluice.index.folder;

import java.io.File;
import java.nio.file.Path;

/** One measurement of a file system. Both sizes are 0 if it could not be measured. */
public record DiskSpace(long freeBytes, long totalBytes) {

    public static DiskSpace of(Path path) {
        File file = path.toFile();
        return new DiskSpace(file.getUsableSpace(), file.getTotalSpace());
    }
}
