# Deleting an index in the follower's region stopped every follower

**Found by** reading the mirror for changes that the catalog would refuse, and then shown on two clusters.

**How it showed.** A local index had the name of one of the leader's aliases, so the follower went without that alias. Once the local index was deleted, the follower's searches got 503.

**Cause.** `Region.guard` refuses a change of a follower's aliases unless its region changes too, which it does when the mirror notes a newer catalog of the leader. Here the mirror had an alias to add, and the leader's catalog was the one already noted. So it was refused until the leader changed something.

**Fix.** The mirror's changes say that they are its own, in their `ChangeTerms`, and may change a follower's aliases. They still pass [the catalog's rules](../catalog-rules.md).

**Cost.** None.

**Test.** `CatalogRulesTest.onlyTheMirrorGivesAFollowerAnAliasWithNothingNewFromItsLeader`.
