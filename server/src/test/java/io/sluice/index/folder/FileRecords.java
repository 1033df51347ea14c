package io.sluice.index.folder;

import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.nio.file.Path;

/** The records that a folder keeps beside its large files, for the tests of a whole storage. */
public final class FileRecords {
    public static final String STAMP_SUFFIX = FileStamp.RECORD_SUFFIX;

    private FileRecords() {}

    public static Path stampOf(Path file) {
        return FileStamp.recordOf(file);
    }

    public static Path progressOf(Path file) {
        return StripeProgress.recordOf(file);
    }

    public static void stamp(Path path, IndexFile file) throws IOException {
        FileStamp.of(path).record(path, file);
    }

    public static boolean isStamped(Path path, IndexFile file) throws IOException {
        return FileStamp.of(path).isRecorded(path, file);
    }
}
