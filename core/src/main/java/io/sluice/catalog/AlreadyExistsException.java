package io.sluice.catalog;

import io.sluice.error.SluiceException;

/** Refuses to add what the catalog has. OpenSearch's error type differs by the kind of thing, so that cannot tell. */
public final class AlreadyExistsException extends SluiceException {
    public AlreadyExistsException(String type, String what) {
        super(400, type, what + " already exists");
    }
}
