package io.sluice.check.fault;

import io.sluice.launch.ClusterProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Asks Linux which process made a connection, since on loopback they all have the same address. */
final class SocketOwners {
    private static final int LOCAL_ADDRESS_COLUMN = 1;
    private static final int INODE_COLUMN = 9;

    private SocketOwners() {}

    /** The name of the member that has a socket on this local port, or nothing if it has gone. */
    static String find(List<ClusterProcess> members, int port) {
        Set<String> sockets = Stream.of("tcp", "tcp6")
                .flatMap(table -> sockets(Path.of("/proc/net", table), port).stream())
                .collect(Collectors.toSet());
        return members.stream()
                .filter(member -> holdsAny(member.pid(), sockets))
                .map(ClusterProcess::name)
                .findFirst()
                .orElse("");
    }

    private static List<String> sockets(Path table, int port) {
        if (!Files.exists(table)) return List.of();
        String suffix = ":%04X".formatted(port);
        try (Stream<String> rows = Files.lines(table)) {
            return rows.filter(row -> row.contains(suffix))
                    .map(row -> row.strip().split(" +", -1))
                    .filter(row -> row[LOCAL_ADDRESS_COLUMN].endsWith(suffix))
                    .map(row -> "socket:[" + row[INODE_COLUMN] + "]")
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean holdsAny(long pid, Set<String> sockets) {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            return descriptors.anyMatch(descriptor -> sockets.contains(target(descriptor)));
        } catch (IOException | UncheckedIOException ended) {
            return false;
        }
    }

    private static String target(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException closed) {
            return "";
        }
    }
}
