package io.sluice.search.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.search.hit.Hit;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScrollPositionTest {
    private static Hit hit(int doc) {
        return new Hit(0, doc, 1, List.of(), null, Hit.NOT_FETCHED);
    }

    @Test
    void onlyTheLatestTwoIdsAreGoodHoweverLongTheScroll() {
        var position = new ScrollPosition(hit(1));
        int pages = 10_000;
        for (int page = 1; page < pages; page++) position.madeAfter(page, hit(page + 1));
        for (long page = 1; page < pages - 1; page++) {
            long old = page;
            assertThatThrownBy(() -> position.endOf(old)).hasMessageContaining("has been used already");
        }
        assertThat(position.endOf(pages - 1).doc()).isEqualTo(pages - 1);
        assertThat(position.endOf(pages).doc()).isEqualTo(pages);
    }
}
