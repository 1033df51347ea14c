# A set of synonyms that an index template named could be deleted

**Found by** a review of the causes of earlier bugs.

**How it showed.** After the deletion every first write that matched the template got a 400.

**Cause.** The deletion looked only at indices, and a template could name any set.

**Fix.** Templates count in [one list of rules](../catalog-rules.md). A follower keeps what its own templates name, and takes again what it had deleted once the leader names it.

**Cost.** A set must now be stored before a template that names it.

**Test.** `CatalogRulesIT.aSetStaysWhileATemplateNamesIt`, `CatalogRulesTest` and `MirrorTest`.
