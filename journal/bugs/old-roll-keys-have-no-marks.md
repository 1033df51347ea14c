# A lost roll key of 0.5.0 let a second controller take office

**Found by** an independent test of the open leads. [The fix that brought the marks](lost-roll-key-passes-for-new.md) had left this open.

**How it showed.** One key had failed since a cluster of 0.5.0 began. After the upgrade the store lost a second, and the third began to fail. A new node found no roll, and for some seconds there were two controllers.

**Cause.** Only the node that creates a key stored its mark, so keys of earlier releases never got one.

**Fix.** Each starting node gives a mark to every key that has voted and has none. It is a blank vote, which no creator stores, so a key that is created again is rebuilt. The last node of an upgrade starts after the last old process has ended, and so sees every key that those created. `model/roll-creation.pml` fails without it.

We weighed doing this in each first read of a key. That would have put three more requests on the way to every election after a start.

**Cost.** Three reads at each start, in the background.

**Test.** `BucketOpenerTest.aStartMarksTheKeysOfTheRollThatAnEarlierReleaseCreated`.
