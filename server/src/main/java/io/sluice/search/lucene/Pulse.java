package io.sluice.search.lucene;

/** Long work beats this now and then. It throws {@link java.util.concurrent.CancellationException} to stop the work. */
@FunctionalInterface
public interface Pulse {
    void beat();
}
