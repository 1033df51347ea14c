# A node that knew it was absent acknowledged changes

**Found by** an independent test of the core.

**How it showed.** One of two nodes was down. The other was cut off, and the first came back and became the controller. The cut-off node acknowledged changes, and the only live member used the old catalog for up to 10 s.

**Cause.** It told the nodes that were alive in its last layout, and took the others for absent, though it had read in the roll that this layout was out of date.

**Fix.** A node acknowledges only while a controller probes it, or a roll that it read in the last 1.5 s is no newer than its layout. One that is not vouched for always waits out that lease first, so the roll is one from after the change.

**Cost.** With no controller, every change but a plain creation takes 1.5 s.

**Test.** `SuccessionTest.aNodeOutOfReachOfTheOthersAcknowledgesNothingAndLeavesThemTheOffice` and `FootingTest`.
