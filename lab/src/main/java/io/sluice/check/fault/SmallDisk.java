package io.sluice.check.fault;

import io.sluice.launch.ClusterProcess;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A file system that can really fill up: a tmpfs in a private mount namespace, which takes no privileges. A process of
 * its own holds the namespace, so the files outlive the node that uses them.
 */
final class SmallDisk implements Closeable {
    private static final String HOLD = "mount -t tmpfs -o size=400m none \"$0\" && echo && exec cat";
    private static final String JAVA = """
            #!/bin/sh
            exec nsenter --target "$DISK_HOLDER" --user --mount --preserve-credentials "$DISK_JDK/bin/java" "$@"
            """;

    private final Path mountPoint;
    private final Process holder;

    SmallDisk(Path mountPoint) throws IOException {
        this.mountPoint = Files.createDirectories(mountPoint);
        holder = new ProcessBuilder("unshare", "--map-root-user", "--mount", "sh", "-c", HOLD, mountPoint.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (holder.getInputStream().read() < 0)
            throw new IllegalStateException(
                    "a full disk needs user namespaces ('unshare -Urm true'); leave it out with --without full_disk");
    }

    /** Where the node keeps its data, as the node sees it. */
    Path dataDirectory(String node) {
        return mountPoint.resolve(node);
    }

    /** The same node, with its data on this disk. */
    ClusterProcess host(ClusterProcess node) {
        String dataDir = dataDirectory(node.name()).toString();
        List<String> arguments = new ArrayList<>(node.arguments());
        Collections.replaceAll(arguments, node.dataDir(), dataDir);
        Map<String, String> environment = new HashMap<>(node.environment());
        environment.putAll(environment());
        return new ClusterProcess(node.name(), node.role(), 0, node.url(), dataDir, node.log(), arguments, environment);
    }

    /** A path that the node sees, as this process can reach it. */
    Path fromOutside(Path path) {
        return Path.of("/proc/" + holder.pid() + "/root" + path);
    }

    /** What a process must be started with to see the disk. */
    Map<String, String> environment() {
        return Map.of(
                "JAVA_HOME",
                StandInJdk.create(mountPoint.resolveSibling("disk-jdk"), JAVA),
                "DISK_JDK",
                System.getProperty("java.home"),
                "DISK_HOLDER",
                "" + holder.pid());
    }

    /** Takes all the room but this much. */
    void fill(long leftBytes) throws IOException {
        try (FileChannel filler = FileChannel.open(filler(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            try {
                while (true) filler.write(ByteBuffer.allocate(1 << 20));
            } catch (IOException full) {
                filler.truncate(Math.max(0, filler.size() - leftBytes));
            }
        }
    }

    void free() throws IOException {
        Files.deleteIfExists(filler());
    }

    private Path filler() {
        return fromOutside(mountPoint.resolve("filler"));
    }

    @Override
    public void close() {
        holder.destroy();
    }
}
