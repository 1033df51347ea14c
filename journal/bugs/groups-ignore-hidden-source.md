# Collapsed groups ignored `hidden_source`

**Found by** an independent test of hidden fields.

**How it showed.** With `hidden_source` and a script query on a hidden field, a collapsed hit had an empty group. Under other queries the groups lacked the hidden fields.

**Cause.** Each group is a search with a body of its own. The flag chooses what scripts see, and was not copied there.

**Fix.** It is copied.

**Cost.** None.

**Test.** `HiddenSourceTest.collapsedGroupsAreSearchedAsTheirHitsWere`.
