package io.sluice.search.template;

import io.sluice.error.SluiceException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds all the rendering for one HTTP request, since sections inside sections multiply. Any thread may call it. */
public final class RenderingWork {
    /** Some tens of milliseconds. */
    private static final int MAX_STEPS = 1_000_000;

    private static final int MAX_CHARACTERS = 8 << 20;

    private static final int SCOPES_FOR_A_STEP = 16;
    private static final int NAME_CHARACTERS_FOR_A_STEP = 256;

    /** The library hands a tag's binding nothing but the scopes. */
    private static final ScopedValue<RenderingWork> CURRENT = ScopedValue.newInstance();

    private final AtomicInteger steps = new AtomicInteger();
    private final AtomicLong characters = new AtomicLong();

    void run(Runnable rendering) {
        ScopedValue.where(CURRENT, this).run(rendering);
    }

    static RenderingWork current() {
        return CURRENT.get();
    }

    /** For a tag, or for one round of a section. */
    void step() {
        add(1);
    }

    /** A name is sought in each open section. That is free in a template of ordinary depth. */
    void lookUp(int scopes, int nameLength) {
        add(scopes / SCOPES_FOR_A_STEP + nameLength / NAME_CHARACTERS_FOR_A_STEP);
    }

    private void add(int more) {
        if (steps.addAndGet(more) > MAX_STEPS)
            throw SluiceException.illegalArgument(
                    "the templates of one request may fill in " + MAX_STEPS + " tags and rounds of sections");
    }

    void wrote(int more) {
        if (characters.addAndGet(more) > MAX_CHARACTERS)
            throw SluiceException.illegalArgument(
                    "the templates of one request may make " + MAX_CHARACTERS + " characters");
    }
}
