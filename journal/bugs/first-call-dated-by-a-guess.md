# A node's first write to another could be applied after it had been given up

**Found by** a review of [the fix for a held write](write-held-on-a-link.md), whose test had lost its cases of clocks that differ.

**How it showed.** In a unit test only. The sender's clock was 20 or 33 s ahead, and its first call to the primary was held for 33 s. The write was applied.
And a call that was turned away for its date was sent again though its write had gone to another node meanwhile.

**Cause.** Until a node had replied once, the sender took its own wall clock for that node's. The repeat reused the first call's contents and timeout.

**Fix.** The sender first asks for the time, with a call that carries no request. After that, or after a misdated call, it sends only the attempts that are still their requests' latest, with the time that they have left.

**Cost.** One more round trip for a node's first requests to each other node.

**Test.** `WriteRouterTest`: `aCallThatIsHeldUpUntilItsSenderHasGivenUpIsNotApplied`, which now moves the primary's clock and has those cases again, and `aMisdatedCallIsNotRepeatedOnceItsWriteHasGoneToAnotherNode`.
