package io.sluice.check.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.apache.lucene.util.IOUtils;

/** What can happen to a process's disk. */
final class Disks {
    private static final int MOST_DAMAGED_FILES = 6;

    private Disks() {}

    static void wipe(Path disk) throws IOException {
        IOUtils.rm(disk);
        Files.createDirectories(disk);
    }

    /** Keeps a copy for {@link #swapWithOld}. The process is running, so the copy may be torn. */
    static void keepAsOld(Path disk) throws IOException {
        Files.createDirectories(old(disk));
        for (Path file : files(disk)) {
            Path copy = old(disk).resolve(disk.relativize(file));
            Files.createDirectories(copy.getParent());
            try {
                Files.copy(file, copy);
            } catch (NoSuchFileException deletedMeanwhile) {
                // A torn copy lacks files.
            }
        }
    }

    /** Puts the old disk back. The present one becomes the next old one. */
    static void swapWithOld(Path disk) throws IOException {
        Path aside = Files.move(Files.createDirectories(disk), Path.of(disk + ".aside"));
        Files.move(old(disk), disk);
        Files.move(aside, old(disk));
    }

    /** Corrupts, truncates or deletes a few files, and says which. A node never reads its old scratch files. */
    static List<String> damage(Path disk, RandomGenerator random) throws IOException {
        List<Path> files = files(disk);
        files.removeIf(file -> file.startsWith(disk.resolve("scratch")));
        Collections.shuffle(files, random);
        List<String> done = new ArrayList<>();
        for (Path path : files.subList(0, Math.min(files.size(), MOST_DAMAGED_FILES))) {
            long length = Files.size(path);
            int choice = random.nextInt(4);
            if (choice == 0 || length == 0) {
                Files.delete(path);
                done.add("deleted " + path.getFileName());
                continue;
            }
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                long position = random.nextLong(length);
                if (choice == 1) {
                    file.setLength(position);
                } else {
                    file.seek(position);
                    int original = file.read();
                    file.seek(position);
                    file.write(~original);
                }
                done.add((choice == 1 ? "truncated " : "corrupted ") + path.getFileName());
            }
        }
        return done;
    }

    private static Path old(Path disk) {
        return Path.of(disk + ".old");
    }

    /** Unlike {@link Files#walk}, this bears files that vanish meanwhile. */
    private static List<Path> files(Path directory) {
        List<Path> files = new ArrayList<>();
        for (String name : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
            Path child = directory.resolve(name);
            files.addAll(Files.isDirectory(child) ? files(child) : List.of(child));
        }
        Collections.sort(files);
        return files;
    }
}
