package io.sluice.search.lucene;

import io.sluice.memory.MemoryLedger;
import io.sluice.search.best.KeptFinalists;
import io.sluice.search.best.KeptWalks;
import io.sluice.search.term.KeptTerms;
import io.sluice.search.total.KeptTotals;

/** What searches for hits leave for the next. */
record Kept(KeptTerms terms, KeptFinalists finalists, KeptWalks walks, KeptTotals totals) {
    static Kept within(MemoryLedger memory) {
        return new Kept(
                new KeptTerms(memory), new KeptFinalists(memory), new KeptWalks(memory), new KeptTotals(memory));
    }
}
