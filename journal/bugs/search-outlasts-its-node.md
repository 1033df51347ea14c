# A search that ended after its node had stopped kept a view open

**Found by** a run of all tests in a fresh clone. `SpreadSearchTest`'s closing check still found a view open after 90 s.

**The worry** was a leak on a running node, which would pin a checkpoint's files for good. It was not that.

| Try | Result |
|---|---|
| 15,000 searches of 36 shards with a fetch round, and then 5 s for the holds to expire | No view open |
| 3,290 stops of all nodes, each straight after one of that test's cases | No view open, so the window is narrow |
| The same, with a pause of up to 120 ms at one in 150 of four steps in a search | 41 of 663 stops left views open. A second sweep closed them all, each time |

A view that a second sweep closes is in `HeldViews`, and got there after the first. A lost reference would have stayed open.

**Cause.** A search whose hits are fetched later holds its views for 3 s from the instant at which it has found them. Nobody waits for a practice call or for a hedge that lost, so one can end after `SearchService.close` has made its last sweep. Nothing swept after that. A scroll that was opened at that moment did the same.

On a real node the process ends next. But the warm-up's scratch node closes its search service in a process that lives on, where this could keep the scratch shard's files open.

**Wrong guesses.** A job that is cleaned up twice, or never, when it is refused or evicted; and a shared search that is left without a waiter. Reading found none of them, and the pauses showed none.

**Fix.** `HeldViews` is closed, and then keeps nothing. The closing check is unchanged.

**Cost.** None.

**Test.** `HeldViewsTest.aSearchThatOutlastsItsNodeLeavesNoViewOpen`, which fails without the fix.

That run also printed 145,000 lines, nearly all of them logs of tests that passed. `bin/test` now sends those to files, and ends with each failure and the last lines of its log.
