package io.sluice.query.clause;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.compare.Dice;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.junit.jupiter.api.Test;

class TermListTest {
    private final Dice dice = new Dice(1);

    private BytesRef term(String beginning, int most) {
        return new BytesRef(beginning
                + String.join("", dice.some(0, most, () -> dice.pick("\0", "a", "b", "é", "aaaaaaa"))));
    }

    @Test
    void termsInAnyOrderAreFoundInTheirOwn() {
        for (int round = 0; round < 200; round++) {
            String shared = dice.pick("", "", "sku-2027-");
            List<BytesRef> given = dice.some(0, dice.pick(3, 50, 5_000), () -> term(shared, 8));
            List<BytesRef> sorted = List.copyOf(new TreeSet<>(given));
            TermList list = TermList.ofDistinct(given);
            assertThat(IntStream.range(0, list.size()).mapToObj(list::term).toList())
                    .isEqualTo(sorted);
            for (int i = 0; i < 10; i++) check(list, sorted, term(dice.pick("", shared), 3));
        }
    }

    private void check(TermList list, List<BytesRef> sorted, BytesRef sought) {
        int before =
                (int) sorted.stream().filter(term -> term.compareTo(sought) < 0).count();
        long within = sorted.stream()
                .filter(term -> StringHelper.startsWith(term, sought))
                .count();
        assertThat(list.startOf(sought)).isEqualTo(before);
        assertThat(list.endOf(sought)).isEqualTo(before + within);
        assertThat(list.find(sought, dice.between(0, before))).isEqualTo(sorted.contains(sought) ? before : ~before);
    }
}
