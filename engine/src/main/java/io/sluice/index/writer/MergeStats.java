package io.sluice.index.writer;

/**
 * One writer's merges.
 *
 * @param current queued, running or held
 * @param held written, and waiting to be admitted
 * @param total finished and admitted
 * @param dropped not admitted
 */
public record MergeStats(int current, int held, long total, long dropped) {}
