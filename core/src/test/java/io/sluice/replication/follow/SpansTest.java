package io.sluice.replication.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Extent;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

final class SpansTest {
    @Test
    void neighboursInOneObjectShareARequest() {
        Extent first = new Extent("a", 0, 100);
        Extent inside = new Extent("a", 10, 5);
        Extent near = new Extent("a", 1 << 20, 10);
        Extent far = new Extent("a", 10 << 20, 10);
        Extent elsewhere = new Extent("b", 10 << 20, 10);

        assertThat(Spans.of(List.of(elsewhere, near, far, inside, first), Function.identity()))
                .containsExactly(
                        new Spans.Span<>(new Extent("a", 0, near.end()), List.of(first, inside, near)),
                        new Spans.Span<>(far, List.of(far)),
                        new Spans.Span<>(elsewhere, List.of(elsewhere)));
    }

    @Test
    void aRangeInsideAnotherDoesNotShortenIt() {
        Extent outer = new Extent("a", 0, 100);
        assertThat(Spans.of(List.of(outer, new Extent("a", 10, 5)), Function.identity()))
                .extracting(Spans.Span::extent)
                .containsExactly(outer);
    }
}
