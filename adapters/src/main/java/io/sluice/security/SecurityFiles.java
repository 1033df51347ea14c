package io.sluice.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes the folder that {@link Security} reads. Only its owner can open what is written. */
public final class SecurityFiles {
    private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "::1");
    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private SecurityFiles() {}

    /** Makes everything that a cluster on these hosts and loopback needs, with one user named after each role. */
    public static Security generate(Path directory, List<String> hosts) throws IOException {
        Certificates certificates = new Certificates(
                Stream.concat(hosts.stream(), LOOPBACK.stream()).distinct().toList());
        Files.createDirectories(directory);
        try (Stream<Path> files = Files.list(directory)) {
            if (files.findAny().isPresent()) {
                throw new IllegalArgumentException(directory
                        + " is not empty. New keys would lock out whatever uses the old ones, so give a new folder.");
            }
        }
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        Map<String, String> passwords = new LinkedHashMap<>();
        Map<String, String> users = new LinkedHashMap<>();
        for (Role role : Role.values()) {
            String password = newSecret();
            passwords.put(role.toString(), password);
            users.put(role.toString(), Users.entry(role, password));
        }
        write(directory.resolve(Security.AUTHORITY), certificates.authority());
        write(directory.resolve(Security.IDENTITY), certificates.identity());
        write(directory.resolve(Security.USERS), users);
        write(directory.resolve(Security.PASSWORDS), passwords);
        write(
                directory.resolve(Security.STORE_KEYS),
                new TreeMap<>(Map.of("access-key", newSecret().substring(0, 20), "secret-key", newSecret())));
        return new Security(directory);
    }

    /** Adds a user or replaces one, with a new password, which goes to the passwords file. */
    static void putUser(Security security, String name, Role role, boolean keepOld) throws IOException {
        if (!name.matches("\\w[\\w.@-]{0,63}")) {
            throw new IllegalArgumentException(
                    "a user's name has 1 to 64 letters, digits and . @ - _, and [" + name + "] does not");
        }
        changeUsers(security, users -> {
            Path passwordsFile = security.directory().resolve(Security.PASSWORDS);
            Map<String, String> passwords =
                    Files.exists(passwordsFile) ? security.entries(Security.PASSWORDS) : new LinkedHashMap<>();
            List<String> old = keepOld ? Users.hashesIn(entryOf(name, users)) : List.of();
            if (old.size() > 1)
                throw new IllegalArgumentException(
                        "[" + name + "] has two passwords already. End the older with --drop-old.");
            String password = newSecret();
            passwords.put(name, password);
            users.put(name, Users.entry(role, password) + (keepOld ? " " + old.getFirst() : ""));
            write(passwordsFile, passwords);
        });
    }

    static void dropOldPassword(Security security, String name) throws IOException {
        changeUsers(security, users -> users.put(name, entryOf(name, users).split(" ", 2)[0]));
    }

    private static String entryOf(String name, Map<String, String> users) {
        String entry = users.get(name);
        if (entry == null) throw new IllegalArgumentException("there is no user [" + name + "]");
        return entry;
    }

    private interface UsersChange {
        void apply(Map<String, String> users) throws IOException;
    }

    private static void changeUsers(Security security, UsersChange change) throws IOException {
        // A wrong folder gets its usual refusal before anything is made in it.
        security.entries(Security.USERS);
        try (FileChannel turn = FileChannel.open(lockFile(security), StandardOpenOption.WRITE);
                FileLock _ = turn.lock()) {
            Map<String, String> users = security.entries(Security.USERS);
            change.apply(users);
            write(security.directory().resolve(Security.USERS), users);
        }
    }

    /** The files that it guards are replaced whole, so they cannot bear the lock. */
    private static Path lockFile(Security security) throws IOException {
        Path file = security.directory().resolve(".users.lock");
        try {
            UserPrincipal owner = Files.getOwner(security.directory().resolve(Security.USERS));
            return Files.setOwner(Files.createFile(file, OWNER_ONLY), owner);
        } catch (FileAlreadyExistsException _) {
            return file;
        }
    }

    /** Hexadecimal, so that it needs no quoting in a URL, a shell or a header. */
    private static String newSecret() {
        byte[] bytes = new byte[20];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    private static void write(Path file, Map<String, String> entries) throws IOException {
        write(
                file,
                entries.entrySet().stream()
                        .map(entry -> entry.getKey() + ":" + entry.getValue() + "\n")
                        .collect(Collectors.joining()));
    }

    private static void write(Path file, String text) throws IOException {
        Path draft = Files.createTempFile(file.getParent(), ".new", "", OWNER_ONLY);
        Files.writeString(draft, text);
        // Root may be changing the files of the account that the nodes run as.
        if (Files.exists(file)) Files.setOwner(draft, Files.getOwner(file));
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
