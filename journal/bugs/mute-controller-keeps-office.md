# A controller that could not call out counted every node out, and kept its office

**Found by** an independent test of the core.

**How it showed.** Connections that the controller opened went silent, while those to it worked. Three healthy nodes of four failed `/_ready` and took no writes for as long as the cut lasted.

**Cause.** A node that gets no probes asks to join, and took any answer for a controller at work. So the 2 s of silence before an election never passed.

**Fix.** The answer says whether at least half the members answer the controller's probes, and counts only then. Ignoring every answer would have had a thousand starting nodes mark the roll. The same fault on an invited heir gave it the office, so an heir now bids only once another node has answered its call.

**Cost.** A planned change of controller takes one more round trip and up to 50 ms.

**Test.** `SignsOfLifeTest.aControllerThatCannotCallOutIsReplacedForGood` and `aNodeThatCannotCallOutDoesNotFollowAnInvitation`. The simulator's one-way faults had dropped replies too, so no seed could show this.
