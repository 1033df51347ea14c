package io.sluice.vector.code;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;

/** Writes arrays of ints and floats at once, as Lucene reads them. Its own outputs take them one by one. */
public final class WordOutput {
    private final DataOutput out;
    private byte[] bytes = {};

    public WordOutput(DataOutput out) {
        this.out = out;
    }

    public void write(int[] words, int count) throws IOException {
        roomFor(count).asIntBuffer().put(words, 0, count);
        out.writeBytes(bytes, count * Integer.BYTES);
    }

    public void write(float[] numbers) throws IOException {
        roomFor(numbers.length).asFloatBuffer().put(numbers);
        out.writeBytes(bytes, numbers.length * Float.BYTES);
    }

    private ByteBuffer roomFor(int words) {
        bytes = ArrayUtil.growNoCopy(bytes, words * Integer.BYTES);
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
