package io.sluice.security;

import io.sluice.option.Arguments;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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

    @Option(names = "--role", description = "One of ${COMPLETION-CANDIDATES}.")
    private @Nullable Role role;

    @Option(names = "--keep-old", description = "Let the user's present password work beside the new one.")
    private boolean keepOld;

    @Option(names = "--drop-old", description = "End the password that --keep-old kept, and change nothing else.")
    private boolean dropOld;

    @Parameters(paramLabel = "NAME", description = "The user's name.")
    private String name;

    @Override
    public Integer call() throws IOException {
        Security security = new Security(directory);
        if (role != null && !dropOld) {
            SecurityFiles.putUser(security, name, role, keepOld);
            System.out.printf(
                    "The new password of %s is in %s. ",
                    name, security.directory().resolve(Security.PASSWORDS));
        } else if (role == null && dropOld && !keepOld) {
            SecurityFiles.dropOldPassword(security, name);
        } else {
            throw new Arguments.MistakeException("give either --role, or --drop-old alone");
        }
        System.out.printf(
                "Copy %s to each node, which loads it within a second.%n",
                security.directory().resolve(Security.USERS));
        return 0;
    }
}
