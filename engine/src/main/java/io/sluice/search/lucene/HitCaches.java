package io.sluice.search.lucene;

import io.sluice.memory.MemoryLedger;
import io.sluice.search.best.TopHitsCache;
import io.sluice.search.kept.KeptAnswers;
import io.sluice.search.term.TermCache;

/** What searches leave for the next. */
record HitCaches(TermCache terms, TopHitsCache finalists, KeptAnswers answers) {
    static HitCaches within(MemoryLedger memory) {
        return new HitCaches(new TermCache(memory), new TopHitsCache(memory), new KeptAnswers(memory));
    }
}
