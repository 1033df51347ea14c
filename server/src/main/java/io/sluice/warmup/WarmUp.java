package io.sluice.warmup;

import io.sluice.error.Failures;
import io.sluice.security.Security;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Paces a node's rehearsal, on a thread of its own. A failure is only logged: a node with a full disk must still serve. */
public final class WarmUp {
    /** After these, every class is loaded. A new node waits for no more before it listens. */
    static final int OPENING_ROUNDS = 2;

    private static final int OPENING_SEARCHES = 60;

    /** Over all the rounds, enough calls for the compiler to take up code that runs once in a search. */
    private static final int SEARCHES = 250;

    /** A node that may have other work rests this many times as long as a round took. */
    private static final int REST_FACTOR = 10;

    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(30);
    private static final Duration NAP = Duration.ofMillis(50);
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();
    private final SlowStart slowStart;
    private final @Nullable Security security;

    /**
     * What to rehearse, and when.
     *
     * @param folder for the rehearsal alone
     * @param catchUpFirst whether the node has copies that could be serving within seconds. Then nothing waits for a rehearsal
     */
    public record Plan(Path folder, int rounds, boolean usesTls, boolean catchUpFirst) {}

    public WarmUp(Plan plan, SlowStart slowStart, @Nullable Security security) {
        this.slowStart = slowStart;
        this.security = security;
        Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                if (plan.usesTls()) Ciphers.exercise();
                if (plan.catchUpFirst()) {
                    opened.complete(true);
                    rest(CATCH_UP_PATIENCE.toNanos(), () -> slowStart.mayRehearse() || slowStart.warmth() > 0);
                }
                rehearse(plan.folder(), plan.rounds());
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
                    rest(REST_FACTOR * (System.nanoTime() - startNanos), slowStart::mayRehearse);
                }
            }
        }
        LOG.info("rehearsed {} rounds, {} of them before taking searches", rounds, roundsOverWire);
    }

    private static void rest(long nanos, BooleanSupplier over) throws InterruptedException {
        long endNanos = System.nanoTime() + nanos;
        while (endNanos - System.nanoTime() > 0 && !over.getAsBoolean()) Thread.sleep(NAP);
    }
}
