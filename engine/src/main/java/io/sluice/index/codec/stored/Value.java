package io.sluice.index.codec.stored;

import org.jspecify.annotations.Nullable;

/** One stored value, packed or plain. */
final class Value extends LazyBytes {
    final Packing packing;
    final byte[] stored;
    final @Nullable Dictionary dictionary;

    Value(Packing packing, byte[] stored, int length, @Nullable Dictionary dictionary) {
        super(length);
        this.packing = packing;
        this.stored = stored;
        this.dictionary = packing == Packing.ZSTD_WITH_DICTIONARY ? dictionary : null;
    }

    static Value plain(byte[] bytes) {
        return new Value(Packing.PLAIN, bytes, bytes.length, null);
    }

    @Override
    byte[] make() {
        return packing == Packing.PLAIN ? stored : Unpacker.unpack(this);
    }
}
