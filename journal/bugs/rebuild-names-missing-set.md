# A rebuild or rewind made an index whose set of synonyms did not exist

**Found by** independent tests of the operator's tools and of relevance.

**How it showed.** A rebuild with a slip in a set's name, and its switch, both got 200. Then every search of the alias got a 404, under green health, and the next snapshot could not be restored. A rewind to a time when the index named a set that had since been deleted did the same.

**Cause.** The check was in `Narrowing`, which only endpoints wrapped around their changes. Jobs stored theirs without it.

**Fix.** It is in [one list of rules](../catalog-rules.md) that every change passes. A rebuild or clone is refused before it starts, and a rewind before its index exists. The error names the set.

**Cost.** To rewind to such an instant, store a set of that name first. Keeping every set that a history names would have meant reading each old definition at every deletion.

**Test.** `CatalogRulesTest`, and `CatalogRulesIT.aRebuildCannotNameAMissingSet`.
