# A job's script query took hidden fields for missing

**Found by** an independent test of the fixes to answers.

**How it showed.** A backfill by `params._source.cost == null` overwrote every hidden cost.

**Cause.** [An earlier fix](hidden-source-shows.md) filtered the source for every search script, whoever asked.

**Fix.** A job's query and a search with `hidden_source` are compiled against `Schema.hidingNothing`.

**Cost.** A shallow copy of the schema for each such compilation.

**Test.** `MatchChooserTest` and `HiddenSourceTest`.
