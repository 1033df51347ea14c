package io.sluice.search.lucene;

import io.sluice.index.reader.ChangeLog;
import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.best.KeptFinalists;
import io.sluice.search.best.KeptWalks;
import io.sluice.search.term.KeptTerms;
import io.sluice.search.total.KeptListings;
import io.sluice.search.total.KeptTotals;
import java.util.function.Function;

/** What searches for hits leave for the next. */
record Kept(KeptTerms terms, KeptFinalists finalists, KeptWalks walks, KeptTotals totals, KeptListings listings) {
    static Kept within(MemoryLedger memory, Function<LiveSegment, ChangeLog> logs) {
        return new Kept(
                new KeptTerms(memory),
                new KeptFinalists(memory),
                new KeptWalks(memory),
                new KeptTotals(memory),
                new KeptListings(memory, logs));
    }
}
