# A point in time's pages repeated hits after an alias moved

**Found by** an independent test of points in time.

**How it showed.** A point in time was paged by score, with an alias in `indices_boost`. A switch moved the alias, the held index lost its boost, and hits came again. A `term` on `_index` with that alias went from all hits to none.

**Cause.** [The point in time kept its opening's aliases](point-in-time-likes-live-document.md), but only liked documents asked for them.

**Fix.** A search that names `_index` or has boosts gets them all from the view's home, and looks its names up in those.

**Cost.** The names travel with each page of such a search. A home of 0.4.0 sends none, so the present ones apply there.

**Test.** `OneViewTest.aPointInTimeKeepsTheAliasesThatItsSearchesName`.
