# A nested `knn` returned hits that its filter excludes

**Found by** an independent test of searches.

**How it showed.** With a script or a `more_like_this` in the filter, `must_not` excluded nothing and `filter` excluded everything.

**Cause.** `KnnFilter` learns a clause's level from the fields that it reports to a visitor, and these reported none. Nor did `match_phrase_prefix`, or the functions of a `function_score` with a `min_score`.

**Fix.** Each now reports its fields. A script or a function that names the object's fields is compiled for the object. One clause that names both levels gets the 400 of other mixed clauses. A script that puts a name together from pieces is still taken to be about the document.

**Cost.** A `more_like_this` in such a filter needs `fields` if the default ones lie on both levels.

**Test.** `KnnSearchTest.everyKindOfClauseInAFilterIsAboutTheLevelWhoseFieldsItNames`.
