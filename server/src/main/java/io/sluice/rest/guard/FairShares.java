package io.sluice.rest.guard;

import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes room in an audit log at the cost of those who have written most, so that no sender can push out another's lines. */
final class FairShares {
    private FairShares() {}

    /**
     * Moves the lines of the newer file to the end of the older, and drops senders' oldest lines until the rest fits. It takes no room
     * beyond that of the two, and a crash can repeat or tear a line, but loses no other.
     */
    static void merge(Path older, Path newer, long roomBytes) throws IOException {
        Map<AuditSender, Long> excess = excessOver(roomBytes, bytesBySender(List.of(older, newer)));
        dropFrom(older, excess);
        dropFrom(newer, excess);
        try (FileChannel out = FileChannel.open(older, StandardOpenOption.APPEND)) {
            Files.copy(newer, Channels.newOutputStream(out));
            out.force(false);
        }
        Files.delete(newer);
    }

    private static Map<AuditSender, Long> bytesBySender(List<Path> files) throws IOException {
        Map<AuditSender, Long> bytes = new HashMap<>();
        for (Path file : files) {
            try (BufferedReader lines = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
                for (String text; (text = lines.readLine()) != null; ) {
                    byte[] line = bytesOf(text);
                    bytes.merge(AuditSender.of(line), (long) line.length, Long::sum);
                }
            }
        }
        return bytes;
    }

    /** Families share the room, and then the members of each share its part. */
    private static Map<AuditSender, Long> excessOver(long roomBytes, Map<AuditSender, Long> bytes) {
        Map<String, Long> totals = new HashMap<>();
        Map<String, Map<AuditSender, Long>> members = new HashMap<>();
        bytes.forEach((sender, own) -> {
            totals.merge(sender.family(), own, Long::sum);
            members.computeIfAbsent(sender.family(), _ -> new HashMap<>()).put(sender, own);
        });
        Map<AuditSender, Long> excess = new HashMap<>(bytes);
        sharesOf(roomBytes, totals)
                .forEach((family, part) -> sharesOf(part, members.getOrDefault(family, Map.of()))
                        .forEach((sender, share) -> excess.merge(sender, -share, Long::sum)));
        return excess;
    }

    /** Each gets what it wants, up to an equal share of what the more modest leave. */
    private static <K> Map<K, Long> sharesOf(long roomBytes, Map<K, Long> wanted) {
        Map<K, Long> shares = new HashMap<>();
        long left = roomBytes;
        for (Map.Entry<K, Long> each :
                wanted.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
            long share = Math.min(each.getValue(), left / (wanted.size() - shares.size()));
            shares.put(each.getKey(), share);
            left -= share;
        }
        return shares;
    }

    /** In place, since what is written never overtakes what is read. */
    private static void dropFrom(Path file, Map<AuditSender, Long> excess) throws IOException {
        try (BufferedReader lines = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1);
                FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            OutputStream out = new BufferedOutputStream(Channels.newOutputStream(channel));
            for (String text; (text = lines.readLine()) != null; ) {
                byte[] line = bytesOf(text);
                AuditSender sender = AuditSender.of(line);
                if (excess.getOrDefault(sender, 0L) > 0) excess.merge(sender, (long) -line.length, Long::sum);
                else out.write(line);
            }
            out.flush();
            channel.truncate(channel.position());
        }
    }

    private static byte[] bytesOf(String line) {
        return (line + "\n").getBytes(StandardCharsets.ISO_8859_1);
    }
}
