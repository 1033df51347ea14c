package io.sluice.check.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** A JAVA_HOME whose {@code java} is a script, so that something can be done to a node's JVM and not to its launcher. */
final class StandInJdk {
    private StandInJdk() {}

    /** Creates it unless it is there, and returns its path. */
    static String create(Path jdk, String script) {
        if (Files.exists(jdk)) return jdk.toString();
        try {
            Path java = Files.writeString(
                    Files.createDirectories(jdk.resolve("bin")).resolve("java"), script);
            Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
            Files.copy(Path.of(System.getProperty("java.home"), "release"), jdk.resolve("release"));
            return jdk.toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
