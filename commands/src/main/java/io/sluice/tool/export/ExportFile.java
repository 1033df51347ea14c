package io.sluice.tool.export;

import static io.sluice.option.Arguments.require;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.zip.GZIPOutputStream;

/** A file of JSON lines that appears only once it is whole. It is gzipped if its name ends in .gz. */
final class ExportFile {
    private static final int BUFFER_BYTES = 1 << 16;

    private final Path file;
    private final Path unfinished;
    private final boolean gzipped;

    ExportFile(Path file) throws IOException {
        require(
                !file.toString().equals("-") && (Files.notExists(file) || Files.isRegularFile(file)),
                "FILE must be an ordinary file, since the reader of a pipe would take a part for the whole");
        this.file = behindLinks(file.toAbsolutePath());
        this.gzipped = file.toString().endsWith(".gz");
        this.unfinished = Files.createTempFile(this.file.getParent(), "sluice-export", ".part");
        unfinished.toFile().deleteOnExit();
    }

    /** A move would replace the link itself. What it leads to need not exist yet. */
    private static Path behindLinks(Path file) throws IOException {
        return Files.isSymbolicLink(file) ? behindLinks(file.resolveSibling(Files.readSymbolicLink(file))) : file;
    }

    /** In JSON a line break can only stand between values, where a space means the same. */
    static byte[] line(String json) {
        return (json.replace('\n', ' ').replace('\r', ' ') + "\n").getBytes(StandardCharsets.UTF_8);
    }

    /** It starts empty each time. */
    OutputStream open() throws IOException {
        OutputStream out = Files.newOutputStream(unfinished);
        return new BufferedOutputStream(gzipped ? new GZIPOutputStream(out, BUFFER_BYTES) : out, BUFFER_BYTES);
    }

    void finish() throws IOException {
        try (FileChannel written = FileChannel.open(unfinished, StandardOpenOption.WRITE)) {
            written.force(true);
        }
        Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
