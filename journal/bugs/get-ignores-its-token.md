# Below feature level 3, a get with `realtime=false` ignored its token

**Found by** an independent test of upgrades.

**How it showed.** A get with the token of an acknowledged write gave the old price, or a 404 for a new document.

**Cause.** At that level the primary answers from its last refresh, and only the token's version of the catalog was used.

**Fix.** The node first asks the primary to say when the token's write is visible, which every release understands. A refresh that is over 2 s off is brought forward.

**Cost.** One more call, and a wait for every copy, so a silent replica can hold such a get for 10 s. Gets with no token, and all from level 3, are as before.

**Test.** `DispatcherTest.aPrimaryIsAskedForItsLastRefreshOnlyOnceThatHasTheTokensWrite`.
