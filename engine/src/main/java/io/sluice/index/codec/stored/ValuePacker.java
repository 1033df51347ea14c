package io.sluice.index.codec.stored;

import com.github.luben.zstd.ZstdCompressCtx;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Brings values into the form that one new segment stores. */
final class ValuePacker implements AutoCloseable {
    static final int LEVEL = 3;

    /** With a byte for each 128, this is more than zstd adds to what it cannot shrink. */
    private static final int MOST_BYTES_OF_A_FRAME = 128;

    final @Nullable Dictionary dictionary;
    private final int leastBytes;
    private @Nullable ZstdCompressCtx context;
    private byte[] room = {};
    private long packed;

    ValuePacker(@Nullable Dictionary dictionary, int leastBytes) {
        this.dictionary = dictionary;
        this.leastBytes = leastBytes;
    }

    /** A source that is packed as this segment packs stays whole, since a merge unpacks nothing. */
    LazyBytes packSource(LazyBytes source) {
        return switch (source) {
            case SplitSource split -> new SplitSource(split.cuts, pack(split.outline), pack(split.texts));
            case Value whole when whole.packing != Packing.PLAIN && isInForm(whole) -> whole;
            case Value whole -> {
                SplitSource split = SplitSource.of(whole.bytes());
                yield split == null ? pack(whole) : packSource(split);
            }
        };
    }

    Value pack(Value value) {
        if (isInForm(value)) return value;
        byte[] bytes = value.bytes();
        if (context == null) context = open();
        room = ArrayUtil.growNoCopy(room, bytes.length + bytes.length / 128 + MOST_BYTES_OF_A_FRAME);
        int length = context.compress(room, bytes);
        packed++;
        if (length >= bytes.length) return Value.plain(bytes);
        byte[] stored = Arrays.copyOf(room, length);
        return new Value(
                dictionary == null ? Packing.ZSTD : Packing.ZSTD_WITH_DICTIONARY, stored, bytes.length, dictionary);
    }

    private boolean isInForm(Value value) {
        return switch (value.packing) {
            case PLAIN -> value.length < leastBytes;
            case SPLIT -> false;
            case ZSTD -> dictionary == null;
            case ZSTD_WITH_DICTIONARY -> dictionary != null && dictionary.equals(value.dictionary);
        };
    }

    private ZstdCompressCtx open() {
        ZstdCompressCtx opened = new ZstdCompressCtx()
                .setLevel(LEVEL)
                .setMagicless(true)
                .setContentSize(false)
                .setDictID(false);
        return dictionary == null ? opened : opened.loadDict(dictionary.forPacking());
    }

    /** How many values it did not take over as they were. */
    long packed() {
        return packed;
    }

    @Override
    public void close() {
        if (context != null) context.close();
    }
}
