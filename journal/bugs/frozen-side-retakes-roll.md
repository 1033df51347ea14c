# A frozen side that had been dropped took the roll back

**Found by** an independent test of [the fix for a dropped side](dropped-side-returns.md).

**How it showed.** The controller and one more of three nodes were paused and cut off until the third had dropped them. For about 1.3 s after they woke, they used an alias whose swap the third had acknowledged.

**Cause.** A roll counted as the controller's own if it had any process that the controller heard. One that was paused had not yet noticed that it no longer heard the third node.

**Fix.** A roll of a later epoch is its own only if it has the controller's own process. A node that has read that it is dropped also no longer believes a controller that vouches for it.

**Cost.** None.

**Test.** `SuccessionTest.aControllerThatWakesUndoesNoOrderOfItsSuccessor`.
