package io.sluice.warmup;

import io.sluice.common.Failures;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Paces a node's rehearsal, on a thread of its own. A failure is only logged: a node with a full disk must still serve. */
public final class WarmUp {
    /** After these, every class is loaded. A node waits for no more, since it should be serving within seconds. */
    static final int OPENING_ROUNDS = 2;

    /** These run while the node joins and catches up. Real searches then do the rest, but a replica sees no real write. */
    private static final int ROUNDS_WITH_SEARCHES = 6;

    /** Each later round is followed by a rest this many times as long, so that a busy node rehearses slowly. */
    private static final int REST_FACTOR = 10;

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();

    /** @param folder for the rehearsal alone */
    public WarmUp(Path folder, int rounds, boolean usesTls) {
        Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                if (usesTls) Ciphers.exercise();
                rehearse(folder, rounds);
            } catch (IOException | GeneralSecurityException | InterruptedException | RuntimeException e) {
                LOG.warn("could not warm up: {}", Failures.unwrap(e).toString());
            } finally {
                opened.complete(true);
            }
        });
    }

    public void awaitOpeningRounds() {
        opened.join();
    }

    private void rehearse(Path folder, int rounds) throws IOException, InterruptedException {
        try (Rehearsal rehearsal = new Rehearsal(folder)) {
            for (int round = 1; round <= rounds; round++) {
                long startNanos = System.nanoTime();
                rehearsal.write();
                if (round <= ROUNDS_WITH_SEARCHES) rehearsal.search();
                else Thread.sleep(Duration.ofNanos(REST_FACTOR * (System.nanoTime() - startNanos)));
                if (round == OPENING_ROUNDS) opened.complete(true);
            }
        }
        LOG.info("warmed up");
    }
}
