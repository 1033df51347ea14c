package io.sluice.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadSearchTest {
    @ParameterizedTest
    @ValueSource(doubles = {0.2, 1, 1.2, 9.3})
    void endsJustBelowTheCapacityInAFewSteps(double capacity) {
        LoadSearch search = new LoadSearch();
        List<Double> tried = new ArrayList<>();
        for (OptionalDouble next = OptionalDouble.of(1); next.isPresent(); ) {
            tried.add(next.getAsDouble());
            next = search.after(next.getAsDouble(), next.getAsDouble() <= capacity);
        }

        assertThat(tried)
                .hasSizeLessThanOrEqualTo(10)
                .anyMatch(factor -> factor <= capacity && factor > capacity / 1.07);
    }
}
