# Checks were weaker than their promises

**Found by** an independent review of the tests. None of the bugs that independent tests found in 0.2.0 had been found by `sluice check`.

**Cause.** Rules had been eased after failures and not tightened when the product was. The load lacked the requests behind the worst bugs.

**Fix.** [The manual](../../docs/testing/checking.md) has each rule.

| Rule | Was | Is |
|---|---|---|
| `documented_status` | Any 5xx passed | Only a 503 of a listed type, for every request and item |
| `stalled_primary_refuses` | 13 s with no publication at all | The oldest unpublished write, 11.1 s |
| `bucket_is_clean` | Twenty grace periods | Ten |
| An acknowledged change to the catalog | Bound other nodes after 30 s | Binds them at once |
| The 3 s of healthy replicas | Not judged | `healthy_copy_keeps_up`, and `calm_fails_nothing` |
| The compiler | The quick one | As in production |

Three runs against the servers of 0.2.0, of two or three minutes each, with a few of the faults:

| Bug | Rules that it broke | In runs |
|---|---|---|
| [A scroll skips a page](scroll-skips-page.md) | `page_is_repeated`, `whole_answer`, `exact_state` | 3 of 3 |
| [A deletion by query grows](delete-by-query-grows.md) | `deletes_its_matches` | 3 of 3 |
| [A get by an alias gets a 404](alias-loses-index-404.md) | `one_generation` | 3 of 3 |
| [Writes after a close](writes-after-a-close.md) | `nothing_passes_a_barrier` | 2 of the 2 with the store's record |
| [A replaced node serves](replaced-node.md) | `refresh_is_visible`, `never_backward` | 1 of the 2 with that fault |
| [A joining node acknowledges](acknowledged-before-joining.md) | `blocked_takes_no_write`, `indexed_by_its_own_rules` | The 1 in which changes went to nodes that were not ready |

No bug of 0.2.0 broke `documented_status`, `stalled_primary_refuses` or the rules for a healthy cluster in these runs, so only made-up histories show that they can fail.
The new code passed seeds 1 to 5, of five minutes each, at the default rate on six cores. Those were overloaded for 81 to 159 s of each run. The stalest healthy answer was 168 ms behind.

**Wrong guesses.**
- A random node seldom is the joining one, so the first two runs missed that bug. Stories now prefer a node that is not ready.
- Ten grace periods failed twice on 0.2.0. In the run that we examined, a scroll's node had been killed at the end, and its shards hold such a view for 30 s past its keep-alive.
  The check now waits that out, and opens no view near the end.
- `never_backward` failed for a replaced process that was asked with `max_staleness=20s`. That is another copy under the same name, and the search had accepted its age.

**The fault tests.**

| Test | Now |
|---|---|
| `GrowthTest` | Eight seeds for each wave. The 3 s hold on all. The target of 1.3 s is missed in 3 to 5 of the 16, by up to 60 ms, which is an expected failure. 1.5 s still fails the build |
| `BusyClusterTest` | Loses a zone at 12, 24, 48, 96 and 300 nodes. The last two refuse 19% and 17% of whole-catalog searches, as [on machines](../lost-zone.md), which is an expected failure |
| `ControllerDrill` | Has TLS to its coordinator again, which now has a process of its own, and fails if a live node is taken for dead. None was, of 300 on six cores, nor of the 198 that connected again at once after a restart of the coordinator. It is run by hand |
| `PausedPrimaryIT` | A 503 passes only if the pause itself took over 25 s of the write's 30, and it must say truly what became of the write |
| `LaggingReplicaIT` | A new case makes the suspected cause of its old failure on purpose: a replica that keeps up through packs holds a merge back for over a minute, and serves meanwhile. So the changed set-up hid no fault of that kind |
| `BadDiskIT` | The three kinds of damage meet in one restart again, beside an intact segment. Unequal sizes keep them from being merged |
| `FullDiskIT`, the MinIO tests | A missing tool fails `bin/test` |

`FailedPrimaryTest` gained a wait for the failure to be reported. Without it the test raced with the forfeit, and failed on 10 of 40 seeds on 0.2.0 and 7 of 40 now. With it, it passes on all 40.

**Cost.** A run of `check` takes about six cores, not four. The tests take about three minutes more of one fork's time.

**Test.** `JudgeTest` and `IndexChangesTest` have a violating history for each new or changed rule, but for the length of the wait for cleanup.
