package io.sluice.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FixedOrderSumsTest {
    /** Small whole numbers add up exactly in any order. */
    @Test
    void everyLengthIsSummedWhole() {
        SplittableRandom random = new SplittableRandom(1);
        for (int length = 1; length < 40; length++) {
            float[] one = new float[length];
            float[] other = new float[length];
            double products = 0;
            double squares = 0;
            for (int i = 0; i < length; i++) {
                one[i] = random.nextInt(-50, 50);
                other[i] = random.nextInt(-50, 50);
                products += one[i] * other[i];
                squares += Math.pow(one[i] - other[i], 2);
            }
            assertThat(FixedOrderSums.products(one, other)).isEqualTo(products);
            assertThat(FixedOrderSums.squaredDifferences(one, other)).isEqualTo(squares);
        }
    }
}
