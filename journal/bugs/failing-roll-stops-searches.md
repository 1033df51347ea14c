# One failing key stopped every search after a change of controller

**Found by** an independent test of [the roll's lease](paused-cluster-wakes.md), which had caused it.

**How it showed.** The store failed every request for `members`. The controller's node was then restarted, or the store had an outage of 10 s. From then on every copy refused.

**Cause.** Reads of the catalog could prolong a lease, but not begin one.

**Fix.** They stand in for the roll on any controller whose node has run without a pause since its cluster last held it. The roll must fail between two reads of the catalog that succeed, or a store that has just returned would pass for that fault.

That left a controller that was paused for 8 s while the key failed, which cannot know whether another cluster has started. The roll has since got [three keys](roll-has-one-key.md), and the catalog [no longer stands in](roll-fails-on-one-side.md).

**Test.** `SuccessionTest.oneFailingKeyStopsNoElectionNoRestartAndNoSearch`.
