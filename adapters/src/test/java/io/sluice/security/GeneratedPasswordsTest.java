package io.sluice.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A {@link PasswordHash}'s tag would let a chosen password be guessed quickly, so the users file must get none. */
final class GeneratedPasswordsTest {
    @Test
    void everyPasswordIsMadeUpAndHas160Bits(@TempDir Path folder) throws IOException {
        Security security = SecurityFiles.generate(folder, List.of());
        assertThat(new CommandLine(new UserCommand())
                        .setCaseInsensitiveEnumValuesAllowed(true)
                        .execute("--security=" + folder, "--role=read", "ann"))
                .isZero();
        assertThat(security.entries(Security.PASSWORDS).values())
                .hasSize(4)
                .doesNotHaveDuplicates()
                .allMatch(password -> password.matches("[0-9a-f]{40}"));
    }
}
