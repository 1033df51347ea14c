package io.sluice.warmup;

import io.sluice.error.Failures;
import io.sluice.security.Security;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts a {@link Rehearsal}'s rounds, and closes it after the last. A failure only ends it: a node with a full disk must still serve. For one thread. */
final class RehearsalRounds {
    private static final Logger LOG = LoggerFactory.getLogger(RehearsalRounds.class);

    private final Path folder;
    private final @Nullable Security security;
    private @Nullable Rehearsal rehearsal;
    private int planned;
    private int played;

    RehearsalRounds(Path folder, int planned, @Nullable Security security) {
        this.folder = folder;
        this.planned = planned;
        this.security = security;
    }

    boolean areLeft() {
        return played < planned;
    }

    int played() {
        return played;
    }

    /** It does nothing once none is left. */
    void play(IOConsumer<Rehearsal> round) {
        if (!areLeft()) return;
        try {
            if (rehearsal == null) rehearsal = new Rehearsal(folder, security);
            round.accept(rehearsal);
            played++;
        } catch (IOException | RuntimeException e) {
            LOG.warn("could not warm up: {}", Failures.unwrap(e).toString());
            planned = played;
        }
        if (areLeft()) return;
        IOUtils.closeWhileHandlingException(rehearsal);
        rehearsal = null;
        LOG.info("rehearsed {} rounds", played);
    }
}
