package io.sluice.search.lucene;

import io.sluice.memory.MemoryLedger;
import io.sluice.search.best.TopHitsCache;
import io.sluice.search.match.MatchListCache;
import io.sluice.search.term.TermCache;

/** What searches for hits leave for the next. */
record HitCaches(TermCache terms, TopHitsCache finalists, MatchListCache listings) {
    static HitCaches within(MemoryLedger memory) {
        return new HitCaches(new TermCache(memory), new TopHitsCache(memory), new MatchListCache(memory));
    }
}
