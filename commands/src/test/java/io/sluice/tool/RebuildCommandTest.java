package io.sluice.tool;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.http.Vertxes;
import io.vertx.core.Vertx;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Against a node that has no target yet, and refuses the switch as it would a repeat. */
@Isolated
class RebuildCommandTest {
    @ParameterizedTest
    @CsvSource({"switched,0", "following,1"})
    void itSaysThatItBeginsAndItsTaskDecidesWhetherItHasSwitched(String phase, int exitCode) {
        Vertx vertx = Vertxes.start();
        int port = vertx.createHttpServer()
                .requestHandler(request -> {
                    switch (request.path()) {
                        case "/" -> request.response().end("{}");
                        case "/old/_rebuild/new" -> request.response().end("{\"task\":\"7\"}");
                        case "/_tasks/7" ->
                            request.response()
                                    .end("{\"completed\":true,\"task\":{\"status\":{\"phase\":\"" + phase + "\"}}}");
                        default -> request.response().setStatusCode(404).end("{}");
                    }
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        PrintStream console = System.out;
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        System.setOut(new PrintStream(printed, true, StandardCharsets.UTF_8));
        try {
            assertThat(new CommandLine(new RebuildCommand())
                            .registerConverter(Duration.class, text -> Duration.parse("PT" + text))
                            .execute("old", "new", "--switch", "--url", "http://127.0.0.1:" + port))
                    .isEqualTo(exitCode);
        } finally {
            System.setOut(console);
            vertx.close().await();
        }
        assertThat(printed.toString(StandardCharsets.UTF_8)).contains("This begins one, with the mapping of old");
    }
}
