# A key cloned an index that it could not read

**Found by** an independent test of keys and the audit log.

**How it showed.** It sent the headers of a clone, made the source's name an alias of another team's index, and then sent the body. Rewinds and rebuilds did the same.

**Cause.** The names were checked when the headers came, and looked up later in a newer catalog.

**Fix.** Every lookup takes a scope, and checks it in the catalog that answers. See [checking effects](../checking-effects.md).

**Cost.** For a key, one more match of its patterns for each name in a request.

**Test.** `AccessIT.noRouteFollowsAnAliasThatIsMadeAfterItsHeaders`, and `ArchitectureTest.onlyTheseReachIndicesBeyondTheirSendersScope`.
