package io.sluice.index.draft;

/** The heap that a draft's arrays take. Each adds to it as it grows, so nothing is counted for each value. */
final class Growth {
    long bytes;
}
