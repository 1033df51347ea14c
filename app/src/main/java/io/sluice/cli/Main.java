package io.sluice.cli;

import io.sluice.bench.BenchCommand;
import io.sluice.bench.DemoCommand;
import io.sluice.check.CheckCommand;
import io.sluice.error.Failures;
import io.sluice.id.Release;
import io.sluice.launch.DownCommand;
import io.sluice.launch.StartCommand;
import io.sluice.launch.UpCommand;
import io.sluice.node.NodeCommand;
import io.sluice.option.Arguments;
import io.sluice.security.SecureCommand;
import io.sluice.security.UserCommand;
import io.sluice.teststore.StoreCommand;
import io.sluice.tool.DrainCommand;
import io.sluice.tool.HistoryCommand;
import io.sluice.tool.RebuildCommand;
import io.sluice.tool.RewindCommand;
import io.sluice.tool.StatusCommand;
import io.sluice.tool.copy.CopySnapshotCommand;
import io.sluice.tool.export.ExportCommand;
import io.sluice.tool.export.LeftBehindCommand;
import io.sluice.tool.load.LoadCommand;
import io.sluice.tool.store.CheckStoreCommand;
import io.sluice.tool.verify.VerifyCommand;
import java.nio.file.FileSystemException;
import java.security.Security;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point behind {@code bin/sluice}. The process exits when its command returns, so servers block. */
@Command(
        name = "sluice",
        description = "A search cluster whose replicas pull Lucene segments from a blob store.",
        version = "Sluice " + Release.VERSION,
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            UpCommand.class,
            DownCommand.class,
            StartCommand.class,
            StatusCommand.class,
            DrainCommand.class,
            LoadCommand.class,
            ExportCommand.class,
            LeftBehindCommand.class,
            RebuildCommand.class,
            HistoryCommand.class,
            RewindCommand.class,
            VerifyCommand.class,
            CheckStoreCommand.class,
            CopySnapshotCommand.class,
            NodeCommand.class,
            SecureCommand.class,
            UserCommand.class,
            StoreCommand.class,
            DemoCommand.class,
            BenchCommand.class,
            CheckCommand.class,
            CommandLine.HelpCommand.class,
        })
public final class Main {
    private static final Logger LOG = LoggerFactory.getLogger(Main.class);

    private Main() {}

    public static void main(String[] arguments) {
        keepAddressesBriefly();
        System.exit(commandLine().execute(arguments));
    }

    /**
     * A pod comes back at a new address, and S3 stops naming a bad one, which the JVM would overlook for 30 s. The last answer still
     * serves while the name server fails. It must be set before the first look-up.
     */
    private static void keepAddressesBriefly() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        Security.setProperty("networkaddress.cache.stale.ttl", "3600");
    }

    static CommandLine commandLine() {
        return new CommandLine(new Main())
                .registerConverter(Duration.class, new DurationConverter())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setHelpFactory(UsageHelp::new)
                .setParameterExceptionHandler((mistake, _) -> reportMistake(mistake, mistake.getCommandLine()))
                .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
    }

    private static int reportMistake(Throwable mistake, CommandLine command) {
        String name = command.getCommandSpec().qualifiedName();
        command.getErr().printf("%s: %s (see '%s --help')%n", name, mistake.getMessage(), name);
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception failure, CommandLine command) {
        Throwable cause = Failures.unwrap(failure);
        if (cause instanceof Arguments.MistakeException) return reportMistake(cause, command);
        // These are bugs, where the trace is the message.
        if (cause instanceof NullPointerException || cause.getMessage() == null) LOG.error("unexpected failure", cause);
        command.getErr().printf("%s: %s%n", command.getCommandSpec().qualifiedName(), describe(cause));
        return CommandLine.ExitCode.SOFTWARE;
    }

    private static String describe(Throwable failure) {
        // The message of a file system's exception is often the bare path.
        boolean needsType = failure.getMessage() == null || failure instanceof FileSystemException;
        String text = needsType ? failure.toString() : String.valueOf(failure.getMessage());
        Throwable cause = failure.getCause();
        return cause == null || text.contains(String.valueOf(cause.getMessage()))
                ? text
                : text + ": " + describe(cause);
    }
}
