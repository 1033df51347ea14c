# The successors of deleted tests

Nine test classes went with [the coordinator](membership.md), and six with other code. Nobody had compared their cases with what was
left. Many of their faults can still happen, and only `ElectionFaultsTest` covered those. It runs eight seeds in a build, and
some real bugs showed only after 400. So `SuccessionTest` now stages each such fault. Its cases found no bug.

## Membership

| Deleted | Its faults | Test now |
|---|---|---|
| MembershipTest | A second process with a node's name | `ElectionTest.aSecondProcessWithALiveNameEndsAndOneWithADeadNameJoins` |
| | A node of an earlier release at an upgrade | `FormatGateTest`, `EarlyFormatGateTest` |
| AgentTest | An absence that begins and ends in one probe | `SubordinateTest` |
| FailureDetectorTest | Refusals, silence and slow witnesses | `VerdictsTest` |
| | The controller's own pause | `SuccessionTest` |
| NewControllerTest | A node is lost with the controller, or a partition gives two controllers | `ElectionTest`, `SignsOfLifeTest` |
| | A slow controller convicts live nodes, or a successor misses a node's return | `SuccessionTest` |
| OrdersTest | An order is held up, or its controller is killed | `ElectionTest`, `OrdersIT` |
| | An order meets a hand-over or a paused node, is overtaken, or arrives a whole term late | `SuccessionTest` |
| ReadmissionTest, StandingTest | A node that is joining, cut off or dropped acknowledges changes, stays ready or cannot return | `SuccessionTest`, `FootingTest`, `MembersIT` |
| | A replaced process serves beside its twin | `ElectionTest`, `NamedCopiesTest`, `NodeStandingTest` |
| RollCallTest | A second cluster on the bucket | `SecondClusterIT` |
| | A clone in an outage of the store, a woken controller, or one failing key of the roll | `SuccessionTest`, `StoredRollTest` |
| MovedNodeTest, and a case of `OrdersIT` | Clusters on two copies of a bucket call each other | `SameBucketTest`, `BucketCopyIT` |

Some cases have no successor. Sessions, campaigns and the coordinator's own faults are gone, and so are the settings that
FailureTimersTest checked. An order whose client has left [may now be dropped](../CHANGELOG.md#040).

The slow controller is staged with six nodes, where the old test had 300.

## The rest

| Deleted | Test now |
|---|---|
| FractionsTest | `MisreadingsTest` has all four cases |
| LaneTest, IdleCoresTest | `SearchThreadsTest`, and for a short queue `SearchSchedulerTest.nothingIsRefusedOnABusyNodeOrInAShortBurst` |
| MemorySharesTest | Caches have no fixed shares any more. `MemoryLedgerTest` bounds their sum |
| MergedTermsTest | None. It is in [the patch](patches/merged-terms.patch) with the code that it tested |

## Do the new cases bite?

We took out seven guards: against a brief absence, the controller's pause, a stall of all nodes, an order of an earlier term,
giving up an overtaken order, half a reroute, and acknowledging alone. At first no case failed without the first three. It seems that the
node heard of its absence by a later probe, no probe was on its way during the pause, and no stall lasted 2 s. Now a case fails for each.
