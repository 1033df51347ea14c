package io.sluice.search.lucene;

import io.sluice.memory.MemoryLedger;
import io.sluice.search.best.SortWalkCache;
import io.sluice.search.best.TopHitsCache;
import io.sluice.search.term.TermCache;
import io.sluice.search.total.MatchListCache;
import io.sluice.search.total.TotalCache;

/** What searches for hits leave for the next. */
record HitCaches(
        TermCache terms, TopHitsCache finalists, SortWalkCache walks, TotalCache totals, MatchListCache listings) {
    static HitCaches within(MemoryLedger memory) {
        return new HitCaches(
                new TermCache(memory),
                new TopHitsCache(memory),
                new SortWalkCache(memory),
                new TotalCache(memory),
                new MatchListCache(memory));
    }
}
