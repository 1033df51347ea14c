package io.sluice.node;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Zstandard and Netty unpack their libraries into a folder, which a container's root or a hardened /tmp may not allow. */
final class NativeLibraries {
    private static final List<String> FOLDER_PROPERTIES = List.of("ZstdTempFolder", "io.netty.native.workdir");

    private NativeLibraries() {}

    /** Call it before anything uses them, so that a node which could store no write never joins. */
    static void load(Path dataFolder) throws IOException {
        Path folder = folderAmong(List.of(Path.of(System.getProperty("java.io.tmpdir")), dataFolder));
        FOLDER_PROPERTIES.forEach(name -> System.getProperties().putIfAbsent(name, folder.toString()));
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new IOException("cannot load Zstandard's library from " + folder, e);
        }
    }

    /** The temporary folder goes first, since a node must still start when its data disk is full. */
    static Path folderAmong(List<Path> folders) throws IOException {
        for (Path folder : folders) {
            if (canRunFilesIn(folder)) return folder;
        }
        throw new IOException("Sluice unpacks native libraries, but cannot write and run a file in any of " + folders
                + ". Name a folder that is not mounted noexec, with SLUICE_JAVA_OPTS=-Djava.io.tmpdir=FOLDER");
    }

    private static boolean canRunFilesIn(Path folder) {
        try {
            Path probe = Files.createTempFile(Files.createDirectories(folder), "sluice-", null);
            boolean runs = probe.toFile().setExecutable(true) && Files.isExecutable(probe);
            Files.delete(probe);
            return runs;
        } catch (IOException _) {
            return false;
        }
    }
}
