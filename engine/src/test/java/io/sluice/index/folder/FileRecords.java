package io.sluice.index.folder;

import java.nio.file.Path;

/** The records that a folder keeps beside its large files, for the tests of a whole storage. */
public final class FileRecords {
    private FileRecords() {}

    public static Path progressOf(Path file) {
        return StripeProgress.recordOf(file);
    }
}
