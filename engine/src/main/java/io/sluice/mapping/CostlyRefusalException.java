package io.sluice.mapping;

import io.sluice.error.SluiceException;

/** A document's refusal that took compiling the whole mapping with its new fields. Clients see an ordinary one. */
public final class CostlyRefusalException extends SluiceException {
    CostlyRefusalException(SluiceException refusal) {
        super(refusal.status(), refusal.type(), refusal.reason());
    }
}
