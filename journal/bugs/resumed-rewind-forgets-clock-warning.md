# A rewind lost its `clock_went_back` when its node died

**Found by** an independent test of the operator's tools.

**How it showed.** The node was killed while the new index loaded. The task then ended well, with no sign that the index lacked 20 acknowledged writes.

**Cause.** The list of shards was only in the runner's memory, and a successor that finds the index does not plan again.

**Fix.** The list is saved in the job's checkpoint before the index can enter the catalog, under the uuid of that try. Every runner reads it from there.

**Cost.** One more write to the store, only if a clock went back. The checkpoint keeps its form, a list of texts.

**Test.** `TriesTest`, and `HistoryFaultsTest`, which asserts that the list comes before the index.
