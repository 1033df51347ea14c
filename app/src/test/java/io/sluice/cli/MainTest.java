package io.sluice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class MainTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            status --url 127.0.0.1                      | a URL is http://HOST:PORT
            verify --store-url 127.0.0.1                | a store URL looks like
            verify --store-url http://127.0.0.1:1 --bucket A | a bucket name is
            store --dir unused --rps -1                 | --rps must not be negative
            store --dir unused --member 1               | --member counts from 0
            bench --part 3/2                            | a part is i/n
            bench --burst 3                             | a burst is
            bench --only sorted                         | --only takes
            """)
    void aMistakeInAnOptionGetsOneLineAndItsOwnExitCode(String arguments, String complaint) {
        StringWriter errors = new StringWriter();

        int exitCode = Main.commandLine().setErr(new PrintWriter(errors)).execute(arguments.split(" ", -1));

        assertThat(errors.toString()).hasLineCount(1).contains(complaint);
        assertThat(exitCode).isEqualTo(CommandLine.ExitCode.USAGE);
    }

    @Test
    void helpShowsEachDefaultOnceAndNoEmptyOne() {
        var commands = Main.commandLine().getSubcommands();

        assertThat(commands.get("node").getUsageMessage()).containsOnlyOnce("Default: sluice");
        assertThat(commands.values())
                .extracting(CommandLine::getUsageMessage)
                .allSatisfy(help -> assertThat(help).doesNotContain("Default: []", "Default: {}"));
    }
}
