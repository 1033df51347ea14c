package io.sluice.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sluice user}. */
@Command(name = "user", description = "Add a user, or give one a new role and password.")
public final class UserCommand implements Callable<Integer> {
    @Option(
            names = "--security",
            required = true,
            paramLabel = "DIR",
            description = "The folder that `sluice secure` wrote.")
    private Path directory;

    @Option(names = "--role", required = true, description = "One of ${COMPLETION-CANDIDATES}.")
    private Role role;

    @Parameters(paramLabel = "NAME", description = "The user's name.")
    private String name;

    @Override
    public Integer call() throws IOException {
        Security security = new Security(directory);
        SecurityFiles.putUser(security, name, role);
        System.out.printf(
                "The new password of %s is in %s. Copy %s to each node, and restart the nodes one at a time.%n",
                name,
                security.directory().resolve(Security.PASSWORDS),
                security.directory().resolve(Security.USERS));
        return 0;
    }
}
