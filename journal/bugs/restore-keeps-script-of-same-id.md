# A restore left a script and a search template under one id

**Found by** an independent test of the operator's tools.

**How it showed.** `GET` showed the one that should have been replaced, and after a `DELETE` the other appeared.

**Cause.** The two kinds are stored apart. Only the endpoints removed the other kind, and neither a restore nor a follower did.

**Fix.** Both now replace the other kind, and [one list of rules](../catalog-rules.md) refuses a shared id. From a snapshot that has both, the template is restored, since that is what users saw.

**Cost.** None.

**Test.** `CatalogRulesTest.aRestoredScriptOrSearchTemplateReplacesTheOtherKind`, and `MirrorTest.theLeadersScriptReplacesASearchTemplateOfItsId`.
