package io.sluice.search.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.search.hit.Hit;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScrollPositionTest {
    private static Hit hit(int doc) {
        return new Hit(0, doc, 1, List.of(), null, Hit.NOT_FETCHED);
    }

    /** A known issue: the old id should get a 404. The client that has the latest one misses nothing. */
    @Test
    void anIdOfOneWholeRoundAgoPassesForTheLatest() {
        var position = new ScrollPosition(hit(1));
        long latest = 1;
        for (int page = 2; page <= 4_097; page++) {
            position.madeAfter(latest, hit(page));
            latest = ScrollPosition.after(latest);
        }
        long ofSecondPage = ScrollPosition.after(1);
        assertThat(position.endOf(ofSecondPage).doc()).isEqualTo(4_097);
        position.madeAfter(ofSecondPage, hit(4_098));
        assertThat(position.endOf(latest).doc()).isEqualTo(4_097);
    }
}
