package io.sluice.check.fault;

import io.sluice.launch.Tools;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class of tests a file system that really fills up. */
abstract class OnSmallDisk {
    @AutoClose
    static SmallDisk disk;

    @BeforeAll
    static void mount(@TempDir Path folder) throws IOException {
        try {
            disk = new SmallDisk(folder.resolve("disk"));
        } catch (IllegalStateException noNamespaces) {
            Tools.missing(noNamespaces.getMessage());
        }
    }
}
