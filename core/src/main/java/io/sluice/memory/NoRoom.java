package io.sluice.memory;

import io.sluice.error.SluiceException;

/** A claim's 429, with what it needed and held then, and what all claims held. Another node gets it without those. */
final class NoRoom extends SluiceException {
    final long neededBytes;
    final long heldBytes;
    final long usedBytes;

    NoRoom(SluiceException refusal, long neededBytes, long heldBytes, long usedBytes) {
        super(refusal.status(), refusal.type(), String.valueOf(refusal.getMessage()));
        this.neededBytes = neededBytes;
        this.heldBytes = heldBytes;
        this.usedBytes = usedBytes;
    }
}
