package io.sluice.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthenticatorTest {
    @ParameterizedTest
    @CsvSource({"nobody%d, here", "ann, elsewhere"})
    void aFloodOfWrongPasswordsKeepsNoOtherCallerOut(String name, String address) {
        try (Authenticator authenticator = new Authenticator(Users.only("ann", Role.READ, "right"))) {
            List<CompletableFuture<User>> guesses = IntStream.range(0, 500)
                    .mapToObj(n -> authenticator.userOf(header(name.formatted(n), "guess" + n), address))
                    .toList();
            assertThat(authenticator
                            .userOf(header("ann", "right"), "here")
                            .join()
                            .role())
                    .isEqualTo(Role.READ);
            assertThat(guesses).as("it did not wait for them all").anyMatch(guess -> !guess.isDone());
        }
    }

    private static String header(String name, String password) {
        return "Basic " + Base64.getEncoder().encodeToString((name + ":" + password).getBytes(StandardCharsets.UTF_8));
    }
}
