package io.sluice.search.lucene;

import io.sluice.search.best.KeptFinalists;
import io.sluice.search.best.KeptWalks;
import io.sluice.search.term.KeptTerms;
import io.sluice.search.total.KeptTotals;

/** What searches for hits leave for the next. */
record Kept(KeptTerms terms, KeptFinalists finalists, KeptWalks walks, KeptTotals totals) {
    static Kept within(MemoryShares memory) {
        long hits = memory.hits();
        return new Kept(
                new KeptTerms(memory.terms()),
                new KeptFinalists(hits / 8 * 3),
                new KeptWalks(hits / 8),
                new KeptTotals(hits / 2));
    }
}
