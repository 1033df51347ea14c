package io.sluice.shard;

import io.sluice.error.SluiceException;

/** The primary lost its shard while a request waited. A write may or may not have been saved. */
public final class DeposedException extends SluiceException {
    public static final String TYPE = "primary_deposed_exception";

    public DeposedException(String reason) {
        super(503, TYPE, reason);
    }
}
