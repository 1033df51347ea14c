package io.sluice.binary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class EncoderTest {
    @Test
    void valuesOfAnySizeComeBackInTheirOrder() {
        Random random = new Random(1);
        Encoder out = new Encoder();
        List<byte[]> values = new ArrayList<>();
        for (int i = 0; i < 400; i++) {
            values.add(new byte[random.nextInt(1 << random.nextInt(18))]);
            random.nextBytes(values.getLast());
            out.number(-i).bytes(values.getLast()).fixedLong(i);
            if (i % 40 != 39) continue;
            Decoder in = new Decoder(out.toBytes());
            for (int read = 0; read <= i; read++) {
                assertThat(in.number()).isEqualTo(-read);
                assertThat(in.bytes()).isEqualTo(values.get(read));
                assertThat(in.fixedLong()).isEqualTo(read);
            }
            assertThat(in.remaining()).isZero();
        }
    }
}
