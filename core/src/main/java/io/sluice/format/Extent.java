package io.sluice.format;

import io.sluice.binary.CorruptDataException;

/** A range of bytes in one object. */
public record Extent(String key, long offset, long length) {
    public Extent {
        if (offset < 0 || length < 0 || offset + length < 0) {
            throw new CorruptDataException("not a range of " + key + ": " + length + " bytes at " + offset);
        }
    }

    public long end() {
        return offset + length;
    }

    public boolean contains(Extent other) {
        return key.equals(other.key) && offset <= other.offset && other.end() <= end();
    }
}
