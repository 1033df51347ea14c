package io.sluice.bench.verify;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.bench.traffic.Write;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private static final int ITEM = 3;
    private static final int SECOND_HAND = 9;

    private final Ledger ledger = new Ledger();

    @Test
    void overlappingWritesAreOrderedByTheirSequenceNumbers() throws WrongAnswer {
        Write first = Write.of(ITEM, 1, 1, Write.Kind.PRICE);
        Write second = Write.of(ITEM, 1, 2, Write.Kind.WHOLE);
        ledger.acknowledged(first, 11);
        ledger.acknowledged(second, 10);

        ledger.check(ITEM, shown(second.revision(), first.revision(), second.revision()));
        assertThatThrownBy(() -> ledger.check(ITEM, shown(second))).hasMessageContaining("lost an acknowledged PRICE");
        assertThatThrownBy(() -> ledger.check(ITEM, null)).hasMessageContaining("missing");
    }

    @Test
    void aWriteWithNoAnswerMayShowButExcusesNoLoss() throws WrongAnswer {
        Write acknowledged = Write.of(ITEM, 1, 1, Write.Kind.STOCK);
        Write unknown = Write.of(ITEM, 1, 2, Write.Kind.WHOLE);
        ledger.acknowledged(acknowledged, 5);
        ledger.outcomeUnknown(unknown);

        ledger.check(ITEM, shown(0, 0, acknowledged.revision()));
        ledger.check(ITEM, shown(unknown));
        assertThatThrownBy(() -> ledger.check(ITEM, shown(0, 0, 0))).hasMessageContaining("lost an acknowledged STOCK");
    }

    @Test
    void aDeletedItemStaysGoneAndACreatedOneStays() throws WrongAnswer {
        ledger.acknowledged(Write.of(SECOND_HAND, 1, 1, Write.Kind.DELETE), 5);
        ledger.check(SECOND_HAND, null);
        assertThatThrownBy(() -> ledger.check(SECOND_HAND, shown(0, 0, 0))).hasMessageContaining("DELETE");

        ledger.acknowledged(Write.of(SECOND_HAND, 1, 2, Write.Kind.WHOLE), 6);
        assertThatThrownBy(() -> ledger.check(SECOND_HAND, null)).hasMessageContaining("missing");
    }

    private static CheckedAnswer.Source shown(Write whole) {
        return shown(whole.revision(), whole.revision(), whole.revision());
    }

    private static CheckedAnswer.Source shown(long edition, long price, long stock) {
        return new CheckedAnswer.Source(null, null, null, null, 0, 0, edition, price, stock, 0);
    }
}
