package io.sluice.script.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ArithmeticTest {
    private final Run run = new Run(0, _ -> {});

    @Test
    void anUnsignedLongIsANumber() {
        for (Object ten : List.of(10, 10L, 10f, 10.0, new BigInteger("10"))) {
            assertThat(Arithmetic.equal(BigInteger.TEN, ten, run)).isTrue();
            assertThat(Arithmetic.equal(ten, BigInteger.TWO, run)).isFalse();
            assertThat(Arithmetic.greater(ten, BigInteger.TWO)).isTrue();
        }
        assertThat(Arithmetic.multiply(BigInteger.TEN, 2)).isEqualTo(20);
        assertThat(Arithmetic.divide(BigInteger.TEN, 4.0)).isEqualTo(2.5);
    }

    @Test
    void aLargeOneLosesNoBits() {
        BigInteger large = BigInteger.valueOf((1L << 32) + 7);
        assertThat(Arithmetic.equal(large, 7, run)).isFalse();
        assertThat(Arithmetic.less(Long.MAX_VALUE, BigInteger.TWO.pow(63))).isTrue();
        assertThat(Arithmetic.subtract(large, 7L)).isEqualTo(1L << 32);
        assertThatThrownBy(() -> Arithmetic.subtract(large, 7)).hasMessageContaining("too large for [int]");
    }

    @Test
    void norDoesACast() {
        BigInteger largest = new BigInteger("18446744073709551615");
        assertThatThrownBy(() -> Casts.toLong(largest)).hasMessageContaining("too large for [long]");
        assertThatThrownBy(() -> Casts.toInt(largest)).hasMessageContaining("too large for [int]");
        assertThat(Casts.toLong(BigInteger.valueOf(Long.MAX_VALUE))).isEqualTo(Long.MAX_VALUE);
    }
}
