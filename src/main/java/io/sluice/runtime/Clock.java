package io.sluice.runtime;

/** This machine's two clocks. Their readings are never compared with another machine's. */
public interface Clock {
    /** Never goes backward, but may stand still while the machine is suspended. */
    long millis();

    /** Goes on during a suspension, but may jump either way. */
    long wallMillis();
}
