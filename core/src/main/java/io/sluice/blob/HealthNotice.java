package io.sluice.blob;

import org.jspecify.annotations.Nullable;

/** One line in this node's health, about something amiss in the bucket. It lapses unless it is shown again. For fibers only. */
public final class HealthNotice {
    private final StoreHealth health;
    private final long lastsMillis;
    private @Nullable String shown;

    public HealthNotice(StoreHealth health, long lastsMillis) {
        this.health = health;
        this.lastsMillis = lastsMillis;
    }

    /** Null takes it down. */
    public void show(@Nullable String text) {
        if (shown != null) health.forgetDamage(shown);
        if (text != null) health.noteDamage(text, lastsMillis);
        shown = text;
    }
}
