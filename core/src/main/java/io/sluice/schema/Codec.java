package io.sluice.schema;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/** Writes and reads one kind of value. Any thread may call it. */
public interface Codec<T> {
    void write(T value, Encoder out);

    T read(Decoder in);
}
