package io.sluice.search.template;

import io.sluice.error.SluiceException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds all the rendering for one HTTP request, since sections inside sections multiply. Any thread may call it. */
public final class RenderingWork {
    /** Some tens of milliseconds. */
    private static final int MAX_STEPS = 1_000_000;

    private static final int MAX_CHARACTERS = 8 << 20;

    private final AtomicInteger steps = new AtomicInteger();
    private final AtomicLong characters = new AtomicLong();

    /** For a tag, or for one round of a section. */
    void step() {
        if (steps.incrementAndGet() > MAX_STEPS)
            throw SluiceException.illegalArgument(
                    "the templates of one request may fill in " + MAX_STEPS + " tags and rounds of sections");
    }

    void wrote(int more) {
        if (characters.addAndGet(more) > MAX_CHARACTERS)
            throw SluiceException.illegalArgument(
                    "the templates of one request may make " + MAX_CHARACTERS + " characters");
    }
}
