# Some older answers did not say that they were old

**Found by** an independent record of clients' requests, under `search.default_max_staleness` with the store refusing packs.

**How it showed.** `_explain`, `_termvectors` and `_rank_eval` answered from a document that had been replaced 15 s before, with no `staleness_millis`.

**Cause.** They run as searches, and built their answers from the hits alone. So did `_mtermvectors`, `_validate/query` and the 404 of `_explain`, which were not checked again as they left, either. A `HEAD` and `_source` had nowhere to say it.

**Fix.** `AnswerAge` gives a response that is made from searches their age and their last check. Gets also state it in the header `Staleness-Millis`.

**Cost.** An `_mtermvectors` that runs for over 10 s on a changing index gets a 503, as a search does.

**Test.** `OverdueReadsIT` tries every route that reads documents, and fails for one that it does not know.
