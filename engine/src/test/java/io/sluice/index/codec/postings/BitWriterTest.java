package io.sluice.index.codec.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.junit.jupiter.api.Test;

final class BitWriterTest {
    @Test
    void numbersOfEverySizeComeBackAtEveryAlignment() throws IOException {
        BitWriter writer = new BitWriter();
        ByteBuffersDataOutput file = new ByteBuffersDataOutput();
        for (int order = 0; order <= 44; order++) {
            for (long power = 1; power < 1L << 54; power *= 2) {
                writer.number(power - 1, order);
                writer.number(power, order);
                writer.bits(1, 1 + order % 8);
            }
            writer.drainTo(file);
        }
        long length = writer.position();
        writer.padToByte();
        writer.drainTo(file);
        file.writeLong(-1);

        BitReader reader = new BitReader(file.toDataInput());
        for (int order = 0; order <= 44; order++) {
            for (long power = 1; power < 1L << 54; power *= 2) {
                assertThat(reader.number(order)).isEqualTo(power - 1);
                assertThat(reader.number(order)).isEqualTo(power);
                assertThat(reader.bits(1 + order % 8)).isOne();
            }
        }
        assertThat(reader.position).isEqualTo(length);
    }
}
