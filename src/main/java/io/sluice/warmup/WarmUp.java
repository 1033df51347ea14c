package io.sluice.warmup;

import io.sluice.common.Failures;
import io.sluice.security.Security;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Paces a node's rehearsal, on a thread of its own. A failure is only logged: a node with a full disk must still serve. */
public final class WarmUp {
    /** After these, every class is loaded. A node waits for no more, since it should be serving within seconds. */
    static final int OPENING_ROUNDS = 2;

    private static final int OPENING_SEARCHES = 60;

    /** Over all the rounds, enough calls for the compiler to take up code that runs once in a search. */
    private static final int SEARCHES = 250;

    /** A node that may have other work rests this many times as long as a round took. */
    private static final int REST_FACTOR = 10;

    private static final Duration NAP = Duration.ofMillis(50);
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();
    private final SlowStart slowStart;
    private final @Nullable Security security;

    /** @param folder for the rehearsal alone */
    public WarmUp(Path folder, int rounds, SlowStart slowStart, @Nullable Security security, boolean storeUsesTls) {
        this.slowStart = slowStart;
        this.security = security;
        Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                if (security != null || storeUsesTls) Ciphers.exercise();
                rehearse(folder, rounds);
            } catch (IOException | GeneralSecurityException | InterruptedException | RuntimeException e) {
                LOG.warn("could not warm up: {}", Failures.unwrap(e).toString());
            } finally {
                opened.complete(true);
                slowStart.onRehearsed();
            }
        });
    }

    public void awaitOpeningRounds() {
        opened.join();
    }

    /** Real searches take over from rehearsed ones, but a replica sees no real write. */
    private void rehearse(Path folder, int rounds) throws IOException, InterruptedException {
        int roundsOverWire = 0;
        try (Rehearsal rehearsal = new Rehearsal(folder, security)) {
            for (int round = 1; round <= rounds; round++) {
                if (round <= OPENING_ROUNDS) {
                    rehearsal.write();
                    rehearsal.search(OPENING_SEARCHES);
                    if (round == OPENING_ROUNDS) opened.complete(true);
                } else if (slowStart.mayRehearse()) {
                    rehearsal.useWire();
                    rehearsal.write();
                    rehearsal.search(SEARCHES);
                    roundsOverWire++;
                } else {
                    long startNanos = System.nanoTime();
                    rehearsal.write();
                    rest(REST_FACTOR * (System.nanoTime() - startNanos));
                }
            }
        }
        LOG.info("rehearsed {} rounds, {} of them before taking searches", rounds, roundsOverWire);
    }

    private void rest(long nanos) throws InterruptedException {
        long endNanos = System.nanoTime() + nanos;
        while (endNanos - System.nanoTime() > 0 && !slowStart.mayRehearse()) Thread.sleep(NAP);
    }
}
