package io.sluice.format;

import io.sluice.binary.CorruptDataException;
import io.sluice.id.CheckpointId;

/**
 * Where a checkpoint is.
 *
 * @param slice the files that came with this checkpoint, followed by its manifest: all that an up-to-date copy needs
 */
public record Pointer(CheckpointId id, Extent slice, int manifestLength) {
    public Pointer {
        if (manifestLength > slice.length())
            throw new CorruptDataException(
                    "a manifest of " + manifestLength + " bytes cannot be in a slice of " + slice.length());
    }

    public Extent manifest() {
        return new Extent(slice.key(), slice.end() - manifestLength, manifestLength);
    }
}
